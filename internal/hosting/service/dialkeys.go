package service

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A node that has been moved may still run on its old machine. With fixed addresses nothing is sent there any more,
// but one that dials out would be followed. So its secrets depend on its machine's name, and the old ones fit no peer.

// diallersOf names, for each peer, the machine that dials out to the other, if either does.
func diallersOf(c *nodeconfig.Config) map[node.ID]string {
	machines := map[node.ID]string{}
	for _, peer := range c.Peers {
		if machine := cmp.Or(c.DialsFrom, peer.DialsFrom); machine != "" {
			machines[peer.ID] = machine
		}
	}
	return machines
}

func (k *keyring) Shared(peer node.ID) ([32]byte, bool) {
	secret, known := k.Ring.Shared(peer)
	return k.onMachine(peer, secret), known
}

func (k *keyring) AlsoShared(peer node.ID) ([32]byte, bool) {
	secret, known := k.also.Shared(peer)
	return k.onMachine(peer, secret), known
}

func (k *keyring) onMachine(peer node.ID, secret [32]byte) [32]byte {
	machine, dials := k.diallers[peer]
	if !dials {
		return secret
	}
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte("epochrelay dials from " + machine))
	return [32]byte(mac.Sum(nil))
}
