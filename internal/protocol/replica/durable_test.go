package replica

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// versionOne is an agent's state as version 1 stores it. Every later release must open it.
const versionOne = "01" + "0502" + "0904" + // version; term and vote; snapshot index and term
	"01" + "07024d0301900302" + "00" + "010103" + "020006" + "020106" + // one site, one hold, floors, groups
	"02" + "0500" + "0508" + "00000200000201" + "02" // the entry that starts term 5, and one epoch

func TestOpensVersionOne(t *testing.T) {
	blob, err := hex.DecodeString(versionOne)
	require.NoError(t, err)
	d, ok := decodeDurable(blob)
	require.True(t, ok)
	require.Equal(t, node.Change{
		Site: 7, Incarnation: 2, Boot: 77, Seq: 3, Status: plan.Status{Connected: true, Output: 400}, Wish: 2,
	}, d.state.Site(7))
	require.Equal(t, []wire.Hold{{Subject: wire.OneRelay, Index: 3}}, d.state.Holds)

	r := Replica{log: newLog(d, 3)}
	require.Equal(t, uint64(11), r.log.last())
	require.Equal(t, []plan.Group{1, 2}, r.Head().Groups)
	require.Equal(t, blob, codec.Append(nil, r.log.durable()))
}

func FuzzStoredState(f *testing.F) {
	blob, _ := hex.DecodeString(versionOne)
	f.Add(blob)
	f.Fuzz(func(t *testing.T, blob []byte) {
		if d, ok := decodeDurable(blob); ok {
			require.Equal(t, d.lastIndex(), newLog(d, 3).durable().lastIndex())
		}
	})
}
