// Package filestest holds formats to their kept samples.
package filestest

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// KeepsJSON reads a sample into a value and requires that writing the value gives every key of
// the sample again. A format may gain keys.
func KeepsJSON(t *testing.T, path string, value any) {
	t.Helper()
	sample, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(sample, value))
	written, err := json.Marshal(value)
	require.NoError(t, err)
	var was, is any
	require.NoError(t, json.Unmarshal(sample, &was))
	require.NoError(t, json.Unmarshal(written, &is))
	keeps(t, path, was, is)
}

func keeps(t *testing.T, place string, was, is any) {
	require.IsType(t, was, is, place)
	switch was := was.(type) {
	case map[string]any:
		for key := range was {
			keeps(t, place+": "+key, was[key], is.(map[string]any)[key])
		}
	case []any:
		require.Len(t, is, len(was), place)
		for i := range was {
			keeps(t, place, was[i], is.([]any)[i])
		}
	default:
		require.Equal(t, was, is, place)
	}
}
