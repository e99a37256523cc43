package write

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
)

func TestAnEndingThatNamesAWholeKeyStillOpens(t *testing.T) {
	key := firstKey.Public().Signing
	var e record.Ending
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"key": "%x", "at": %q}`, key[:], noon.Format(time.RFC3339)), &e))
	require.Equal(t, keys.SigningPrints(key), e.Keys)
	require.True(t, e.At.Equal(noon))
}

func TestAKeyThatWasRevokedWithNoDateVouchesForNoDay(t *testing.T) {
	undated := record.Ending{Keys: keys.SigningPrints(firstKey.Public().Signing)}
	f, told := lapsed(t, firstKey), record.Keys{Revoked: keys.Revoked{}, Endings: []record.Ending{undated}}
	told.Revoked.Add(firstKey.Public())
	require.NoError(t, f.settings.KeepContext(noon.Add(-3*day), told))
	stay, err := (&query.Searcher{Told: &told}).Query([]string{f.settings.Dir}, relay, noon)
	require.NoError(t, err)
	require.True(t, stay.Unsigned)
	stay, err = query.Query([]string{f.settings.Dir}, relay, noon)
	require.NoError(t, err)
	require.True(t, stay.Unsigned, "with no agent")
	h := query.NewHistory(noon, noon.Add(time.Second))
	h.Hear(leading, func(question []byte) []byte {
		answer, err := query.Testify(f.settings, question, told, noPause)
		require.NoError(t, err)
		return answer
	})
	require.NotEmpty(t, h.Periods()[0].Doubt)
}
