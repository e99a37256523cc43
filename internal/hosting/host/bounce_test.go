package host

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// addFellow starts a second agent of the zone at an address.
func (f *field) addFellow(t *testing.T, at netip.AddrPort) *Node {
	n, _ := startProbe(t, f.Loop, node.Agent(0, 1), at)
	require.NoError(t, n.SetPeer(f.agent.id, f.here))
	require.NoError(t, f.agent.SetPeer(n.id, at))
	return n
}

func TestADatagramForAnAgentThatHasEndedBounces(t *testing.T) {
	for name, neighbours := range map[string]int{"its port has closed": 0, "its port serves others": 1} {
		f := newField(t, neighbours)
		fellow := f.addFellow(t, f.there)
		fellow.Close()
		f.agent.Send(fellow.id, []byte("a\x00\x00\x00, and the rest of a brief datagram"))
		heard := f.agent.machine.(*probe)
		await(t, f.Loop, heard, 1)
		require.Equal(t, []string{string(link.Bounce(fellow.id))}, heard.received, name)
	}
}

func TestRefusalsCostNoDatagramForTheLiving(t *testing.T) {
	const count = 200
	f := newField(t, 1)
	fellow := f.addFellow(t, netip.AddrPortFrom(f.there.Addr(), 7001))
	fellow.Close()
	f.agent.Unsent = func(e node.Event) { t.Error(e) }
	for range count {
		f.agent.Send(fellow.id, []byte("dead"))
		f.agent.Send(f.relays[0].id, []byte("alive"))
	}
	await(t, f.Loop, f.probes[0], count)
	require.Len(t, f.probes[0].received, count)
}
