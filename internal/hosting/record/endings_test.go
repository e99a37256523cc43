package record

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
)

func TestAnEndingThatNamesAWholeKeyStillOpens(t *testing.T) {
	key := firstKey.Public().Signing
	var e Ending
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"key": "%x", "at": %q}`, key[:], noon.Format(time.RFC3339)), &e))
	require.Equal(t, keys.SigningPrints(key), e.Keys)
	require.True(t, e.At.Equal(noon))
}

// eb9f02d revoked the key days before those lines and kept no time, so the upgrade's is all that is known.
func TestAKeyThatAnEarlierReleaseRevokedVouchesForNoLaterDay(t *testing.T) {
	const symptom = "a revoked key vouches for it"
	bugtest.Open(t, symptom)
	upgraded := Ending{keys.SigningPrints(firstKey.Public().Signing), noon.Add(day)}
	f, told := lapsed(t, firstKey), Keys{Revoked: keys.Revoked{}, Endings: []Ending{upgraded}}
	told.Revoked.Add(firstKey.Public())
	require.NoError(t, f.settings.KeepContext(noon.Add(-3*day), told))
	stay, err := (&Searcher{Told: &told}).Query([]string{f.settings.Dir}, relay, noon)
	require.NoError(t, err)
	require.True(t, stay.Unsigned || stay.Doubt != "", symptom)
}
