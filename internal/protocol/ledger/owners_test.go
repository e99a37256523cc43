package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// eb9f02d wrote an earlier release's notes again, in version 4 and with their names as they were. Such a note has the same
// bytes as a person's own, so to disclaim it would take every checked name, and every hold, from its owner.
func TestANameInVersionFourStaysItsOwners(t *testing.T) {
	ada, bob := wire.Author{By: "user:ada"}, wire.Author{By: "user:bob"}
	stored := codec.Append(nil, &Entry{Notes: Book{{Author: ada, Placed: 1}}})
	require.EqualValues(t, 4, stored[0])
	var e Entry
	require.NoError(t, codec.Decode(stored, &e))
	require.Equal(t, []bool{true, false}, []bool{MayEnd(e.Notes[0], ada, false), MayEnd(e.Notes[0], bob, false)})
}
