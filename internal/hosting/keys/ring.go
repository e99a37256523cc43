package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Directory holds public keys. Rings only read it, so many may share one.
type Directory map[node.ID]Public

// Ring is one node's node.Keys. Like the node, it belongs to one goroutine.
type Ring struct {
	own      Private
	peers    Directory
	verifier *Verifier
	exchange *ecdh.PrivateKey
	signing  ed25519.PrivateKey
	shared   map[node.ID][32]byte
}

// NewRing returns the keys of a node that knows these peers. It derives nothing until asked.
func NewRing(own Private, peers Directory, verifier *Verifier) *Ring {
	return &Ring{own: own, peers: peers, verifier: verifier, shared: map[node.ID][32]byte{}}
}

// secretsPerPause take about half a millisecond to derive.
const secretsPerPause = 8

// Warm derives every peer's secret, so that no message has to wait for one. It calls pause now and then.
func (r *Ring) Warm(pause func()) {
	derived := 0
	for peer := range r.peers {
		r.Shared(peer)
		derived++
		if derived%secretsPerPause == 0 {
			pause()
		}
	}
}

// Shared returns the secret that this node shares with a peer, or false for a stranger.
func (r *Ring) Shared(peer node.ID) ([32]byte, bool) {
	if secret, ok := r.shared[peer]; ok {
		return secret, true
	}
	public, ok := r.peers[peer]
	if !ok || peer == r.own.ID {
		return [32]byte{}, false
	}
	if r.exchange == nil {
		r.exchange = r.own.exchange()
	}
	point, err := r.exchange.ECDH(must(ecdh.X25519().NewPublicKey(public.Exchange[:])))
	if err != nil {
		// A point of low order, whose secret anyone could compute.
		return [32]byte{}, false
	}
	secret := [32]byte(derive(point, "link "+min(peer, r.own.ID).String()+" "+max(peer, r.own.ID).String()))
	r.shared[peer] = secret
	return secret, true
}

// Sign signs with this agent's key.
func (r *Ring) Sign(message []byte) node.Signature {
	signature := node.Signature(ed25519.Sign(r.signingKey(), message))
	r.verifier.remember(fingerprint(r.ownSigning(), message, signature))
	return signature
}

// Verify checks an agent's signature.
func (r *Ring) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	if agent.Role() != node.RoleAgent {
		return false
	}
	if agent == r.own.ID {
		return r.verifier.Verify(r.ownSigning(), message, signature)
	}
	// The zero key has low order: anyone could sign for it.
	key := r.peers[agent].Signing
	return key != Point{} && r.verifier.Verify(key, message, signature)
}

func (r *Ring) signingKey() ed25519.PrivateKey {
	if r.signing == nil {
		r.signing = r.own.signing()
	}
	return r.signing
}

func (r *Ring) ownSigning() Point { return Point(r.signingKey()[ed25519.SeedSize:]) }

// Operators counts the peers that are APIs.
func (r *Ring) Operators() (count int) {
	for peer := range r.peers {
		if peer.Role() == node.RoleOperator {
			count++
		}
	}
	return count
}
