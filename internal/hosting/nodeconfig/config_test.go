package nodeconfig

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestEachNodeKnowsOnlyItsPeersAndIsKnownToThem(t *testing.T) {
	p := &plan.Plan{Sites: []plan.Site{{Zones: []int{0, 1}}, {Index: 1, Zones: []int{1}}}}
	p.Zones = []*plan.Zone{
		{Agents: 3, Relays: make([]plan.Relay, 2), Sites: p.Sites[:1]},
		{Index: 1, Agents: 5, Relays: make([]plan.Relay, 1), Sites: p.Sites},
	}
	peers := map[node.ID][]node.ID{}
	for _, id := range Nodes(p) {
		for _, peer := range Configure(p, id, "", func(other node.ID) Peer { return Peer{Public: keys.Public{ID: other}} }).Peers {
			peers[id] = append(peers[id], peer.ID)
		}
	}
	for id, others := range peers {
		for _, other := range others {
			require.Contains(t, peers[other], id)
		}
	}
	for id, count := range map[node.ID]int{node.Agent(0, 0): 2 + 2 + 1, node.Relay(1, 0): 5, node.Site(0): 8, node.Site(1): 5} {
		require.Len(t, peers[id], count, id)
	}
}

const sampleConfig = `{"version":1,"node":"r0.1","plan":"ab","listen":"127.0.0.1:7001","key":"r0.1.key",
"peers":[{"node":"a0.0","exchange":"0900000000000000000000000000000000000000000000000000000000000000","address":"127.0.0.1:7002"}],
"relay":{"agents":3,"default":6,"hold_ns":4900000000,"stagger_ns":0}}`

// **A node's configuration** has a key `version`.
func TestStoredConfiguration(t *testing.T) {
	path := filepath.Join(t.TempDir(), "r0.1.json")
	load := func(old, replacement string) (*Config, error) {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(sampleConfig, old, replacement, 1)), 0o600))
		return Load(path)
	}
	c, err := load("", "")
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "r0.1.key"), c.Key)
	require.Equal(t, keys.Public{ID: node.Agent(0, 0), Exchange: keys.Point{9}}, c.Peers[0].Public)
	require.EqualValues(t, 6, c.Relay.Default)

	for cause, edit := range map[string][2]string{
		"version is 2":          {`"version":1`, `"version":2`},
		`unknown key "control"`: {`"plan"`, `"control":"unordered","plan"`},
		"needs data":            {`"r0.1"`, `"a0.1"`},
		"64 hex digits":         {`"09`, `"9`},
	} {
		_, err := load(edit[0], edit[1])
		require.ErrorContains(t, err, cause)
		require.ErrorContains(t, err, path)
	}
}
