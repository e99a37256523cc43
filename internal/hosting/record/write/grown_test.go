package write

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/copier"
)

// A leader tells the other agents when its record has grown, and repeats that every 2 s until they ask for it.
func TestARecordThatSaysWhenItHasGrownIsAskedOnlyThen(t *testing.T) {
	l, follower := elect(t, 1, 0), elect(t, 0, 0)
	server, keeper := copierOf(l, leading), copierOf(follower, following)
	day := noon.Format(record.FileLayout)
	// exchange carries out all that is due at a time, and counts the pieces of the leader's record that were asked for.
	exchange := func(at time.Duration, lost bool) (questions int) {
		now := noon.Add(at)
		toKeeper, err := server.Step(now)
		require.NoError(t, err)
		pass := func(notes []copier.Note, to *copier.Copier, back func([]copier.Note)) {
			for _, n := range notes {
				replies, err := to.Hear(now, leading+following-n.To, n.Text)
				require.NoError(t, err)
				back(replies)
			}
		}
		var ask, tell func([]copier.Note)
		ask = func(notes []copier.Note) { questions += len(notes); pass(notes, server, tell) }
		tell = func(notes []copier.Note) { pass(notes, keeper, ask) }
		if !lost {
			tell(toKeeper)
		}
		toServer, err := keeper.Step(now)
		require.NoError(t, err)
		ask(toServer)
		return questions
	}
	isWhole := func() bool {
		original, err := os.ReadFile(filepath.Join(l.settings.Dir, day))
		require.NoError(t, err)
		copied, _ := os.ReadFile(filepath.Join(follower.settings.CopiesOf(leading), day))
		return string(copied) == string(original)
	}
	server.Follow(noon, 1)
	keeper.Follow(noon, 1)
	var questions int
	const marks, settling = 30, 6
	for mark := range marks {
		at := time.Duration(mark) * record.MarkEvery
		l.flush(at)
		server.Grown(noon.Add(at))
		lost := mark == marks-1
		for step := time.Duration(0); step < record.MarkEvery; step += time.Second {
			asked := exchange(at+step, lost && step == 0)
			if mark >= settling {
				questions += asked
				require.Equal(t, !lost || step >= copier.CopyEvery, isWhole(), "%v", at+step)
			}
		}
	}
	const aboutCopies = 14 // each agent looks at the other's copies about once a minute
	require.InDelta(t, marks-settling, questions, aboutCopies)
}
