package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// eb9f02d wrote an earlier release's notes again, in version 4 and with their names as they were.
func TestAnUncheckedNameThatTheLastReleaseRewroteIsNoPersons(t *testing.T) {
	const symptom = "it passes for a checked name"
	bugtest.Open(t, symptom)
	rewritten := codec.Append(nil, &Entry{Notes: Book{{Author: wire.Author{By: "user:ada"}, Placed: 1}}})
	require.EqualValues(t, 4, rewritten[0])
	var e Entry
	require.NoError(t, codec.Decode(rewritten, &e))
	require.False(t, e.Notes[0].IsPerson(), symptom)
}
