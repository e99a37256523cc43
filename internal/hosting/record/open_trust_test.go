package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
)

// eb9f02d listed a revoked key, and kept no time for that.
func TestAKeyThatAnEarlierReleaseRevokedVouchesForNoLaterDay(t *testing.T) {
	const symptom = "a revoked key vouches for it"
	bugtest.Open(t, symptom)
	f, told := lapsed(t, firstKey), Keys{Revoked: keys.Revoked{}}
	told.Revoked.Add(firstKey.Public())
	require.NoError(t, f.settings.KeepContext(noon.Add(-3*day), told))
	stay, err := (&Searcher{Told: &told}).Query([]string{f.settings.Dir}, relay, noon)
	require.NoError(t, err)
	require.True(t, stay.Unsigned || stay.Doubt != "", symptom)
}
