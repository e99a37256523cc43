package record

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var leading, following = node.Agent(4, 0), node.Agent(4, 1)

// copyRound plays one round, in which every reply comes twice, and the rest are lost after some.
func copyRound(t *testing.T, from *leader, to *Copier, at time.Duration, replies int) {
	note, err := to.Ask(leading, noon.Add(at))
	for ; note != nil && replies > 0; replies-- {
		require.NoError(t, err)
		reply, err := NewCopier(from.settings).Hear(following, note)
		if require.NoError(t, err); reply == nil {
			return
		}
		require.Less(t, len(reply), 1200)
		note, err = to.Hear(leading, reply)
		require.NoError(t, err)
		_, err = to.Hear(leading, reply)
		require.NoError(t, err)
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
	group, copier := switching(l, midnight-10*time.Second), NewCopier(follower.settings)
	doubts := map[bool]int{}
	for round := range 10 {
		copyRound(t, l, copier, midnight, 2)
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

func TestTheTermsOfALostDiskOutliveIt(t *testing.T) {
	before, after, follower := elect(t, 1, 0), elect(t, 2, time.Hour), elect(t, 0, 0)
	copier := NewCopier(follower.settings)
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
	kept, err := os.ReadDir(copier.folder(leading))
	require.NoError(t, err)
	require.Len(t, kept, 3, "the first day went, with what was set aside")
}

func TestANoteNamesOnlyADay(t *testing.T) {
	dir := t.TempDir()
	_, err := NewCopier(Settings{Dir: filepath.Join(dir, Folder)}).Hear(leading, []byte(`{"Version":1,"Reply":true,"File":"../../../state.0","Text":"AA=="}`))
	require.ErrorContains(t, err, "not in this build's format")
	require.NoFileExists(t, filepath.Join(dir, "state.0"))
}
