package record

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestASwitchsNodeCanPassARemarkOnButMakeNone(t *testing.T) {
	api, agent, tie := node.Operator(0), node.Agent(0, 1), node.Site(3)
	peers, rings := keys.Directory{}, map[node.ID]*keys.Ring{}
	for i, id := range []node.ID{api, agent, tie} {
		own := keys.FromSeed(id, [32]byte{byte(i)})
		peers[id], rings[id] = own.Public(), keys.NewRing(own, peers, nil)
	}
	act := node.Act{Did: "transfer", To: tie, Deed: node.Deed{By: "user:Sam", At: noon}}
	seal := func(by, as node.ID) []byte { return SealRemark(rings[by], as, []node.ID{node.Agent(0, 0), agent}, act) }

	by, opened, genuine := OpenRemark(rings[agent], tie, seal(api, api))
	require.Equal(t, []any{api, act, true}, []any{by, opened, genuine})

	for what, question := range map[string][]byte{
		"another name":        bytes.Replace(seal(api, api), []byte("Sam"), []byte("Ada"), 1),
		"its own, as the API": seal(tie, api),
		"its own, as itself":  seal(tie, tie),
		"no seal":             Remark(act),
	} {
		_, _, genuine = OpenRemark(rings[agent], tie, question)
		require.False(t, genuine, what)
	}
	_, _, genuine = OpenRemark(rings[agent], node.Site(4), seal(api, api))
	require.False(t, genuine, "another switch's")
}
