package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestNoNameFromBeforePeopleHadTokensPassesForACheckedOne(t *testing.T) {
	present := codec.Append(nil, &Entry{Notes: Book{{Author: wire.Author{By: "user:ada"}, Lifter: wire.Author{By: "Bo"}, Placed: 1, Lifted: 2}}})
	third := append([]byte{3}, present[2:]...) // it had no Absent
	for name, text := range map[string][]byte{"user:ada": present, "shared token: user:ada": third} {
		var e Entry
		require.NoError(t, codec.Decode(text, &e))
		require.Equal(t, []string{name, "Bo"}, []string{e.Notes[0].By, e.Notes[0].Lifter.By})
	}
}
