package keys

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Verifier checks signatures and remembers the good ones, because all of a zone's relays check
// the same certificate. The nodes of one process may share it, from any goroutine.
type Verifier struct {
	mu           sync.Mutex
	capacity     int
	newer, older map[node.Digest]struct{}
}

// NewVerifier returns a verifier that remembers at least the last capacity good signatures,
// and at most twice as many.
func NewVerifier(capacity int) *Verifier {
	return &Verifier{capacity: capacity, newer: map[node.Digest]struct{}{}, older: map[node.Digest]struct{}{}}
}

// Grow raises the verifier's capacity, unless it has that much already.
func (v *Verifier) Grow(capacity int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.capacity = max(v.capacity, capacity)
}

// Verify reports whether signature is key's signature on message.
func (v *Verifier) Verify(key Point, message []byte, signature node.Signature) bool {
	id := fingerprint(key, message, signature)
	if v.knows(id) {
		return true
	}
	good := ed25519.Verify(key[:], message, signature[:])
	if good {
		v.remember(id)
	}
	return good
}

func (v *Verifier) knows(id node.Digest) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, newer := v.newer[id]
	_, older := v.older[id]
	return newer || older
}

func (v *Verifier) remember(id node.Digest) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.newer) >= v.capacity {
		v.newer, v.older = v.older, v.newer
		clear(v.newer)
	}
	v.newer[id] = struct{}{}
}

func fingerprint(key Point, message []byte, signature node.Signature) node.Digest {
	all := append(make([]byte, 0, 512), key[:]...)
	return sha256.Sum256(append(append(all, signature[:]...), message...))
}
