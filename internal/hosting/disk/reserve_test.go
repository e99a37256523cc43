package disk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A slot cannot grow on a full disk.
func TestEveryStateThatAZoneAdmitsFitsItsSlots(t *testing.T) {
	bugtest.Open(t, "the slot must grow")
	var state ledger.Entry
	for site := range 2 * ledger.MostHolds {
		hold := wire.Note{Hold: wire.Hold{Subject: wire.OneSite, Index: site}, Author: wire.Author{Reason: strings.Repeat("火", 200)}}
		if note, outcome := state.Notes.Place(hold); outcome == wire.Taken {
			state.Notes = append(state.Notes, note)
		}
	}
	require.LessOrEqual(t, len(Encode(1, codec.Append(nil, &state))), reserved, "the slot must grow")
}
