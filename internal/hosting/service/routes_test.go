package service

import (
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// openEnd opens an agent or its relay, which it takes to dial out from a machine.
func openEnd(t *testing.T, id node.ID, machine, stored string) *Node {
	c := configured(t, id, "", t.TempDir(), byte(id.Role()))
	c.Peers = []nodeconfig.Peer{{Public: keys.FromSeed(node.Relay(0, 0), [32]byte{'r'}).Public(), DialsFrom: machine}}
	if id.Role() == node.RoleRelay {
		c.DialsFrom, c.Peers = machine, []nodeconfig.Peer{{Public: keys.FromSeed(node.Agent(0, 0), [32]byte{'a'}).Public(), Address: "127.0.0.1:1"}}
	}
	require.NoError(t, os.WriteFile(routesFile(c), []byte(stored), 0o600))
	p, err := NewProcess()
	require.NoError(t, err)
	t.Cleanup(p.Close)
	n, err := Open(p, c, nil)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}

// **An agent's or an API's `routes-NODE.json`** has a key `version`.
const firstRoutes = `{"version": 1, "peers": {"r0.0": {"dials_from": "pole", "address": "127.0.0.9:4000"}}}`

// Agents and APIs keep the addresses of nodes that dial out in `routes-NODE.json`, so that they need not wait for a knock after
// a restart. The file can be removed.
func TestAStoredRouteCountsOnlyForTheMachineThatWasFoundThere(t *testing.T) {
	agent := node.Agent(0, 0)
	found := map[node.ID]route{node.Relay(0, 0): {"pole", netip.MustParseAddrPort("127.0.0.9:4000")}}
	n := openEnd(t, agent, "pole", firstRoutes)
	require.NoError(t, Reload(n, n.Config))
	require.Equal(t, found, n.routes.found)
	require.Empty(t, openEnd(t, agent, "another-pole", firstRoutes).routes.found)
	require.Empty(t, openEnd(t, agent, "pole", firstRoutes[:50]).routes.found)
}

// A node's secrets depend on the name of the machine that it dials from, so one that is left running on its old machine is cut
// off. If a new computer keeps the name, stop the old one or revoke its keys. Otherwise its peers follow each in turn.
func TestANodeThatIsLeftOnItsOldMachineSharesNoSecret(t *testing.T) {
	agent, relay := node.Agent(0, 0), node.Relay(0, 0)
	want, known := openEnd(t, agent, "new", firstRoutes).Setup.Keys.Shared(relay)
	require.True(t, known)
	for _, machine := range []string{"new", "old", ""} {
		secret, _ := openEnd(t, relay, machine, firstRoutes).Setup.Keys.Shared(agent)
		require.Equal(t, machine == "new", secret == want, machine)
	}
}
