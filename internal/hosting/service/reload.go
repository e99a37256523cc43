package service

import (
	"fmt"
	"net/netip"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keyring is a node's keys, which can change while it runs. It is node.Rotating.
type keyring struct {
	*keys.Ring
	// also has the peers' second keys.
	also       *keys.Ring
	verifier   *keys.Verifier
	generation uint64
}

// load takes a configuration's keys and returns its peers' addresses. An error changes nothing.
func (k *keyring) load(c *Config) (map[node.ID]netip.AddrPort, error) {
	key, err := keys.Load(c.Key, c.Node)
	if err != nil {
		return nil, err
	}
	first, second := make(keys.Directory, len(c.Peers)), keys.Directory{}
	addresses := make(map[node.ID]netip.AddrPort, len(c.Peers))
	for _, peer := range c.Peers {
		if first[peer.ID] = peer.Public; peer.Also != nil {
			second[peer.ID] = *peer.Also
		}
		if addresses[peer.ID], err = Resolve(peer.Address); err != nil {
			return nil, fmt.Errorf("%s: peer %s: %w", c.Node, peer.ID, err)
		}
	}
	k.Ring, k.also = keys.NewRing(key, first, k.verifier), keys.NewRing(key, second, k.verifier)
	k.generation++
	k.Warm()
	k.also.Warm()
	return addresses, nil
}

func (k *keyring) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	return k.Ring.Verify(agent, message, signature) || k.also.Verify(agent, message, signature)
}

func (k *keyring) AlsoShared(peer node.ID) ([32]byte, bool) { return k.also.Shared(peer) }

func (k *keyring) Generation() uint64 { return k.generation }

// Reload takes new keys and peers' addresses, on the loop. The machine runs on, and keeps its
// leases and promises. An error changes nothing.
func (n *Node) Reload(c *Config) error {
	if c.Node != n.Config.Node || c.Plan != n.Config.Plan {
		return fmt.Errorf("%s: the configuration is now of another node or plan, which takes a restart", n.Config.Node)
	}
	next := n.keyring
	addresses, err := next.load(c)
	if err == nil {
		err = n.SetPeers(addresses)
	}
	if err == nil {
		n.keyring = next
	}
	return err
}
