package replica

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// versionOne is an agent's state as version 1 stores it. Every later release must open it.
const versionOne = "01" + "0502" + "0904" + // version; term and vote; snapshot index and term
	"01" + "07024d0301900302" + "00" + "010103" + "020006" + "020106" + // one site, one hold, floors, groups
	"02" + "0500" + "0508" + "00000200000201" + "02" // the entry that starts term 5, and one epoch

// **An agent's state** has its version in its header.
func TestOpensVersionOne(t *testing.T) {
	blob, err := hex.DecodeString(versionOne)
	require.NoError(t, err)
	d, err := durable.Decode(blob)
	require.NoError(t, err)
	require.Equal(t, node.Change{
		Site: 7, Incarnation: 2, Boot: 77, Seq: 3, Status: plan.Status{Connected: true, Output: 400}, Wish: 2,
	}, d.State.Site(7))
	require.Equal(t, []wire.Hold{{Subject: wire.OneRelay, Index: 3}}, d.State.Holds)

	r := Replica{log: newLog(d, 3)}
	require.Equal(t, uint64(11), r.log.last())
	require.Equal(t, []plan.Group{1, 2}, r.Head().Groups)
	require.False(t, d.IsBlank())
	require.Equal(t, fourthEntries, hex.EncodeToString(codec.Append(nil, r.log.durable())))
}

// versionTwo is the same state as version 2 stores it. Each entry gains a version, passes, an order, a base, modes and notes.
const versionTwo = "02" + "0502" + "0904" +
	"02" + "01" + "07024d0301900302" + "00" + "010103" + "020006" + "020106" + "00" + "0000" + "00" + inNormal + "00" +
	"02" + "0500" + "0514" + "02" + "00000200000201" + "02" + "00" + "0000" + "00" + inNormal + "00"

// thirdEntries is that again, with its entries in their third encoding, which has lists of orders, releases and switches.
const thirdEntries = "02" + "0502" + "0904" +
	"03" + "01" + "07024d0301900302" + "00" + "010103" + "020006" + "020106" + "00" + "00" + inNormal + "00000000" +
	"02" + "0500" + "0515" + "03" + "00000200000201" + "02" + "00" + "00" + inNormal + "00000000"

// fourthEntries has them in their fourth, which first names the agent that is out.
const fourthEntries = "02" + "0502" + "0904" +
	"0400" + "01" + "07024d0301900302" + "00" + "010103" + "020006" + "020106" + "00" + "00" + inNormal + "00000000" +
	"02" + "0500" + "0516" + "0400" + "00000200000201" + "02" + "00" + "00" + inNormal + "00000000"

func TestOpensEntriesOfTheThirdEncoding(t *testing.T) {
	var heads []*ledger.Entry
	for _, text := range []string{thirdEntries, fourthEntries} {
		blob, err := hex.DecodeString(text)
		require.NoError(t, err)
		d, err := durable.Decode(blob)
		require.NoError(t, err)
		require.Zero(t, newLog(d, 3).absent)
		heads = append(heads, d.Head())
	}
	require.Equal(t, heads[1], heads[0])
}

const inNormal = "00" + "0000000000"

func TestOpensVersionTwo(t *testing.T) {
	blob, err := hex.DecodeString(strings.Replace(versionTwo, "020106"+"00"+"0000"+"00", "020106"+"01016300"+"0809"+"07", 1))
	require.NoError(t, err)
	d, err := durable.Decode(blob)
	require.NoError(t, err)
	head := d.Head()
	require.Equal(t, []any{wire.Pass{Relay: 1, Digest: 99}, ledger.Order{Boot: 8, Number: 9}, uint64(7)}, []any{head.Pass(1), ledger.LastOrder(head.Orders, 8), head.Began})
	again, err := durable.Decode(codec.Append(nil, d))
	require.NoError(t, err)
	require.Equal(t, []any{d.Term, d.Vote, d.Index, d.LogTerm, d.Entries}, []any{again.Term, again.Vote, again.Index, again.LogTerm, again.Entries})
	require.Equal(t, codec.Append(nil, head), codec.Append(nil, again.Head()))
}

func TestAStateThatCannotBeReadIsNeverAnEmptyDisk(t *testing.T) {
	for text, cause := range map[string]string{
		"04" + versionTwo[2:]: "version 4",
		"03" + versionTwo[2:]: "not one that this build can read",
		"8002":                "version 256",
		"00" + versionTwo[2:]: "not one that this build can read",
		versionTwo + "00":     "not one that this build can read",
		versionOne[:20]:       "not one that this build can read",
		strings.Replace(versionTwo, "051402", "051404", 1): "not one that this build can read",
	} {
		blob, err := hex.DecodeString(text)
		require.NoError(t, err)
		_, err = Open(0, node.Config{}, nil, nil, 3, nil, blob)
		require.ErrorContains(t, err, cause, text)
	}
}

func FuzzStoredState(f *testing.F) {
	blob, _ := hex.DecodeString(versionOne)
	f.Add(blob)
	f.Fuzz(func(t *testing.T, blob []byte) {
		if d, err := durable.Decode(blob); err == nil {
			require.Equal(t, d.LastIndex(), newLog(d, 3).durable().LastIndex())
		}
	})
}
