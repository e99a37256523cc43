package record

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
)

func TestARevokedKeyVouchesForNoLaterDay(t *testing.T) {
	const symptom = "a revoked key vouches for it"
	bugtest.Open(t, symptom)
	told := Keys{Revoked: keys.Revoked{}}
	told.Revoked.Add(firstKey.Public())
	f := newFeeder(t, firstKey, noon.Add(-2*day), 3, time.Second)
	f.pass(time.Minute)
	f.settings.Planned.Agents = 3
	require.NoError(t, f.settings.KeepContext(f.now, told))

	require.NoError(t, os.Rename(lapsed(t, firstKey).file(noon), f.file(noon)))
	h := NewHistory(noon, noon.Add(time.Second))
	h.Hear(leading, func(question []byte) []byte {
		answer, err := f.settings.Testify(question, told, noPause)
		require.NoError(t, err)
		return answer
	})
	require.NotEmpty(t, h.Periods()[0].Doubt, symptom)
}

func TestTheFirstSearchOfADayChecksOnlyPartOfIt(t *testing.T) {
	const symptom = "its work grows with the file"
	bugtest.Open(t, symptom)
	f := lapsed(t, firstKey)
	pausesAfter := func(longer time.Duration) (pauses int) {
		f.pass(longer)
		_, err := (&Searcher{Pause: func() { pauses++ }}).Query([]string{f.settings.Dir}, relay, noon)
		require.NoError(t, err)
		return pauses
	}
	short := pausesAfter(time.Hour)
	require.LessOrEqual(t, pausesAfter(7*time.Hour), 2*short, symptom)
}
