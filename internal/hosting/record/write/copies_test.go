package write

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/copier"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var leading, following = node.Agent(4, 0), node.Agent(4, 1)

func copierOf(l *leader, self node.ID) *copier.Copier {
	return copier.New(l.settings, self, []node.ID{leading, following})
}

// copyRound plays one round, in which every reply comes twice, and the rest are lost after some.
func copyRound(t *testing.T, from *leader, to *copier.Copier, at time.Duration, replies int) {
	now := noon.Add(at)
	questions, err := to.Step(now)
	for ; len(questions) > 0; questions = questions[1:] {
		require.NoError(t, err)
		answers, err := copierOf(from, leading).Hear(now, following, questions[0].Text)
		require.NoError(t, err)
		for _, reply := range answers[:min(len(answers), replies)] {
			require.Less(t, len(reply.Text), 1100)
			for range 2 {
				next, err := to.Hear(now, leading, reply.Text)
				require.NoError(t, err)
				questions = append(questions, next...)
			}
			replies--
		}
	}
}

// switching moves the relay each second, and returns its group at any of those times.
func switching(l *leader, from time.Duration) func(at time.Duration) plan.Group {
	group := func(at time.Duration) plan.Group { return plan.Group(1 + at/time.Second%5) }
	for at := from; at < from+20*time.Second; at += time.Second {
		l.certify(at-time.Millisecond, uint64(1+at/time.Second), group(at))
		l.confirm(at, 0, uint64(1+at/time.Second), group(at))
		l.flush(at)
	}
	return group
}

func TestACopyIsRightOrInDoubtAndNeverOutvotesItsOriginal(t *testing.T) {
	l, follower := elect(t, 1, 0), elect(t, 0, 0)
	const midnight = 12 * time.Hour
	group, keeper := switching(l, midnight-10*time.Second), copierOf(follower, following)
	doubts := map[bool]int{}
	for round := range 10 {
		copyRound(t, l, keeper, midnight+time.Duration(round)*copier.CopyEvery, 3)
		doubted := false
		for at := midnight - 10*time.Second; at < midnight+10*time.Second; at += time.Second {
			said, _, doubt := ask(t, at, follower)
			require.True(t, said == group(at) || doubt != "", "round %d at %v", round, at)
			doubted = doubted || doubt != ""
			said, _, doubt = ask(t, at, l, follower)
			require.Equal(t, []any{group(at), ""}, []any{said, doubt})
		}
		doubts[doubted]++
	}
	require.Positive(t, doubts[true])
	require.Greater(t, doubts[false], 1, "the copy was completed")
}

// If a copy stops matching its original, as after a lost disk, it is kept with a number after its name.
func TestTheTermsOfALostDiskOutliveIt(t *testing.T) {
	before, after, follower := elect(t, 1, 0), elect(t, 2, time.Hour), elect(t, 0, 0)
	copier := copierOf(follower, following)
	group := switching(before, 0)
	copyRound(t, before, copier, 0, 100)
	switching(after, time.Hour) // the same agent, on the same day, with a new disk
	copyRound(t, after, copier, time.Hour, 100)
	for _, at := range []time.Duration{7 * time.Second, time.Hour + 8*time.Second} {
		said, epoch, doubt := ask(t, at, follower)
		require.Equal(t, []any{group(at), uint64(1 + at/time.Second), ""}, []any{said, epoch, doubt})
	}

	for at := day; at <= 3*day; at += day {
		after.flush(at)
		copyRound(t, after, copier, at, 100)
	}
	kept, err := os.ReadDir(follower.settings.CopiesOf(leading))
	require.NoError(t, err)
	require.Len(t, kept, 3, "the first day went, with what was set aside")
}

// On a busy machine, a copy may wait 6 s more than its usual 2 s. A lost disk loses what was not yet copied.
func TestACopierThatGivesWayAsksOnlyInItsSteps(t *testing.T) {
	l, follower := elect(t, 1, 0), elect(t, 0, 0)
	switching(l, 0)
	copier, day := copierOf(follower, following), noon.Format(record.FileLayout)
	copier.GivesWay = func() bool { return true }
	whole, err := os.ReadFile(filepath.Join(l.settings.Dir, day))
	require.NoError(t, err)
	steps := 0
	copied := func() bool {
		text, _ := os.ReadFile(filepath.Join(follower.settings.CopiesOf(leading), day)) // it is missing at first
		return bytes.Equal(text, whole)
	}
	for ; !copied(); steps++ {
		require.Less(t, steps, 100)
		copyRound(t, l, copier, time.Minute, 100)
	}
	require.Greater(t, steps, 3)
}
