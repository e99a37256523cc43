package sim

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// rememberedSignatures covers the epochs that one substation can have in flight.
const rememberedSignatures = 1024

// keyring holds one station's keys, all derived from the seed. Signatures are real unless
// the run is Quick. Shared secrets skip the key exchange, whose outcome is all that nodes see.
type keyring struct {
	run      *run
	signers  map[node.ID]*keys.Ring
	public   map[node.ID]keys.Point
	verifier *keys.Verifier
}

func (r *run) newKeyring(at *timeline.Station) *keyring {
	k := &keyring{run: r, signers: map[node.ID]*keys.Ring{}, public: map[node.ID]keys.Point{}}
	if !r.Quick {
		k.verifier = keys.NewVerifier(rememberedSignatures)
	}
	for _, id := range at.Nodes() {
		switch {
		case id.Role() != node.RoleAgent:
		case r.Quick:
			k.public[id] = r.secret(id, id)
		default:
			private := keys.FromSeed(id, r.secret(id, id))
			k.signers[id], k.public[id] = keys.NewRing(private, nil, k.verifier), private.Public().Signing
		}
	}
	return k
}

func (r *run) secret(a, b node.ID) [32]byte {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], uint64(r.dice))
	binary.BigEndian.PutUint64(input[8:], uint64(min(a, b))<<32|uint64(max(a, b)))
	return sha256.Sum256(input[:])
}

// quickSignature binds a message to a key as a signature does, though anyone could forge it.
func quickSignature(key [32]byte, message []byte) (signature node.Signature) {
	sum := sha256.Sum256(message)
	copy(signature[copy(signature[:], key[:]):], sum[:])
	return signature
}

// nodeKeys is one node's view of the keyring.
type nodeKeys struct {
	*keyring
	own node.ID
}

func (k nodeKeys) Shared(peer node.ID) ([32]byte, bool) { return k.run.secret(k.own, peer), true }

func (k nodeKeys) Sign(message []byte) node.Signature {
	if k.run.Quick {
		return quickSignature(k.public[k.own], message)
	}
	return k.signers[k.own].Sign(message)
}

func (k nodeKeys) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	key, known := k.public[agent]
	if k.run.Quick {
		return known && quickSignature(key, message) == signature
	}
	return known && k.verifier.Verify(key, message, signature)
}
