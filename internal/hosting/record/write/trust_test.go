package write

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestARevokedKeyVouchesForNoLaterDay(t *testing.T) {
	f := lapsed(t, firstKey)
	for ago, vouches := range map[time.Duration]bool{time.Hour: true, 2 * day: false} {
		told := record.Keys{Revoked: keys.Revoked{}, Endings: []record.Ending{{Keys: keys.SigningPrints(firstKey.Public().Signing), At: noon.Add(-ago)}}}
		told.Revoked.Add(firstKey.Public())
		h := query.NewHistory(noon, noon.Add(time.Second))
		h.Hear(leading, func(question []byte) []byte {
			answer, err := query.Testify(f.settings, question, told, noPause)
			require.NoError(t, err)
			return answer
		})
		require.Equal(t, vouches, h.Periods()[0].Doubt == "", ago)
		stay, err := (&query.Searcher{Told: &told}).Query([]string{f.settings.Dir}, relay, noon)
		require.NoError(t, err)
		require.Equal(t, vouches, !stay.Unsigned, ago)

		require.NoError(t, f.settings.KeepContext(noon.Add(-3*day), told))
		stay, err = query.Query([]string{f.settings.Dir}, relay, noon)
		require.NoError(t, err)
		require.Equal(t, vouches, !stay.Unsigned, "with no agent, after %v", ago)
	}
}

// churn has the last relay report until the day's file has another passage, and returns the time of that.
func (f *feeder) churn() time.Time {
	for before := 0; before <= f.pen.written && before < 2*record.PassageBytes; f.pass(time.Second) {
		before = f.pen.written
		for range 100 {
			f.Observe(f.now, node.Stayed{Relay: len(f.asked) - 1, Group: 2, Epoch: f.epoch, Since: time.Second, From: time.Second})
		}
	}
	return f.now
}

func TestTheFirstSearchOfADayChecksOnlyPartOfIt(t *testing.T) {
	f := lapsed(t, firstKey)
	pausesFor := func(at time.Time) (pauses int, doubt string) {
		stay, err := (&query.Searcher{Pause: func() { pauses++ }}).Query([]string{f.settings.Dir}, relay, at)
		require.NoError(t, err)
		return pauses, stay.Doubt
	}
	seam := f.churn()
	f.churn()
	late := f.churn().Add(-time.Minute)
	before, _ := pausesFor(noon)
	f.churn()
	f.pass(time.Minute)
	after, _ := pausesFor(noon)
	require.Equal(t, before, after, "its work grows with the file")
	for _, at := range []time.Time{noon, seam.Add(-time.Second), seam, seam.Add(time.Second), late} {
		_, doubt := pausesFor(at)
		require.Empty(t, doubt, at)
	}
	require.Equal(t, []string{"storm"}, achievedIn(periodsIn(t, seam.Add(-time.Minute), f.now.Add(-20*time.Second), f.settings.Dir)))

	text, err := os.ReadFile(f.file(noon))
	require.NoError(t, err)
	third := text[2*record.PassageBytes+record.PassageBytes/8:]
	copy(third[bytes.Index(third, []byte(`"group":2`)):], `"group":1`)
	require.NoError(t, os.WriteFile(f.file(noon), text, 0o600))
	_, doubt := pausesFor(late)
	require.Contains(t, doubt, record.Misfit, "all of a part that is read is checked")
}
