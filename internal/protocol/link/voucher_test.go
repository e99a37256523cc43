package link_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// secrets is node.Rotating: one secret for every peer, and perhaps a second.
type secrets struct {
	node.Keys
	first, second byte
}

func (s secrets) Shared(node.ID) ([32]byte, bool)     { return [32]byte{s.first}, s.first != 0 }
func (s secrets) AlsoShared(node.ID) ([32]byte, bool) { return [32]byte{s.second}, s.second != 0 }
func (secrets) Generation() uint64                    { return 1 }

// While keys rotate, a voucher has one MAC under each secret.
func TestAVoucherHoldsWhileTheEndsShareAnySecret(t *testing.T) {
	agent, relay, claim := node.Agent(0, 1), node.Relay(0, 7), link.Claim{Epoch: 5, Term: 2, Group: 3}
	at := func(id node.ID, first, second byte) *link.Link {
		return link.New(node.Config{ID: id, Keys: secrets{first: first, second: second}})
	}
	for _, c := range []struct {
		agent, relay [2]byte
		holds        bool
	}{
		{[2]byte{1}, [2]byte{1}, true},
		{[2]byte{1, 2}, [2]byte{2}, true},
		{[2]byte{1}, [2]byte{2, 1}, true},
		{[2]byte{1, 2}, [2]byte{3, 2}, true},
		{[2]byte{1}, [2]byte{2}, false},
		{[2]byte{1, 2}, [2]byte{3, 4}, false},
		{[2]byte{}, [2]byte{}, false},
	} {
		voucher := at(agent, c.agent[0], c.agent[1]).Vouch(relay, claim)
		require.Equal(t, c.holds, at(relay, c.relay[0], c.relay[1]).Vouched(agent, claim, voucher), "%+v", c)
	}

	voucher := at(agent, 1, 0).Vouch(relay, claim)
	replanned := link.New(node.Config{ID: relay, Plan: node.Digest{31: 1}, Keys: secrets{first: 1}})
	require.False(t, replanned.Vouched(agent, claim, voucher), "under another plan")
	require.False(t, at(agent, 1, 0).Vouched(relay, claim, voucher), "reflected")
}
