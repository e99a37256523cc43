// Package keys gives each node its own key, and derives from it what the protocol needs: a
// secret for each peer and, for agents, signatures.
package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Private is a node's one secret. It prints as the node's name, and encodes as no more.
type Private struct {
	ID node.ID
	// Behind a function, because fmt prints the unexported fields of a nested struct.
	seed func() [32]byte
}

// Public is what a node's peers know of it.
type Public struct {
	ID node.ID `json:"node"`
	// Exchange is an X25519 key.
	Exchange Point `json:"exchange"`
	// Signing is an Ed25519 key. Only agents have one.
	Signing Point `json:"signing,omitzero"`
}

// Point is a public key, written in hex.
type Point [32]byte

// MarshalText returns the key in hex.
func (p Point) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText reads a key in hex.
func (p *Point) UnmarshalText(text []byte) error { return fillFromHex(p[:], text) }

func fillFromHex(p, text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(p) {
		return fmt.Errorf("a key must be %d hex digits", hex.EncodedLen(len(p)))
	}
	copy(p, raw)
	return nil
}

// Generate makes a new key.
func Generate(id node.ID) Private {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return FromSeed(id, seed)
}

// FromSeed makes the key that a seed stands for.
func FromSeed(id node.ID, seed [32]byte) Private {
	return Private{ID: id, seed: func() [32]byte { return seed }}
}

func (p Private) String() string { return "private key of " + p.ID.String() }

// Public returns the key's public half.
func (p Private) Public() Public {
	public := Public{ID: p.ID, Exchange: Point(p.exchange().PublicKey().Bytes())}
	if p.ID.Role() == node.RoleAgent {
		public.Signing = Point(p.signing().Public().(ed25519.PublicKey))
	}
	return public
}

func (p Private) exchange() *ecdh.PrivateKey {
	seed := p.seed()
	return must(ecdh.X25519().NewPrivateKey(derive(seed[:], "exchange")))
}

func (p Private) signing() ed25519.PrivateKey {
	seed := p.seed()
	return ed25519.NewKeyFromSeed(derive(seed[:], "signing"))
}

// Signer signs with an agent's key, for any goroutine.
type Signer struct {
	ID node.ID
	// Behind a function, as a Private's seed is. It is derived when it is first needed.
	key func() ed25519.PrivateKey
}

// Signer returns the key's.
func (p Private) Signer() *Signer { return &Signer{p.ID, sync.OnceValue(p.signing)} }

// Point is the key that verifies its signatures.
func (s *Signer) Point() Point { return Point(s.key()[ed25519.SeedSize:]) }

// Sign signs a message.
func (s *Signer) Sign(message []byte) node.Signature {
	return node.Signature(ed25519.Sign(s.key(), message))
}

func derive(secret []byte, purpose string) []byte {
	return must(hkdf.Key(sha256.New, secret, nil, "epochrelay v1 "+purpose, 32))
}

// must is for calls that fail only on a wrong length, where the length is a constant.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
