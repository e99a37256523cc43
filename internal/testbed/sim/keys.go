package sim

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// rememberedSignatures covers the epochs that one substation can have in flight.
const rememberedSignatures = 1024

// keyName is one of a node's keys, as world.Keys numbers them.
type keyName struct {
	id     node.ID
	number int
}

// keyring holds one station's keys, all derived from the seed. Signatures are real unless
// the run is Quick. Shared secrets skip the key exchange, whose outcome is all that nodes see.
type keyring struct {
	run      *run
	signers  map[keyName]*keys.Ring
	public   map[keyName]keys.Point
	verifier *keys.Verifier
}

// HMACs and Ed25519 signatures are real, with keys from the seed and no key exchange. A sweep of many seeds replaces Ed25519 by
// a hash. The replay of one does not.
//
//reference:testbed Virtual time
func (r *run) newKeyring(at *timeline.Station) *keyring {
	k := &keyring{run: r, signers: map[keyName]*keys.Ring{}, public: map[keyName]keys.Point{}}
	if !r.Quick {
		k.verifier = keys.NewVerifier(rememberedSignatures)
	}
	for _, id := range at.Nodes() {
		for number := range 1 + len(r.timeline.Scenario.Operation.All()) {
			switch name := (keyName{id, number}); {
			case id.Role() != node.RoleAgent:
			case r.Quick:
				k.public[name] = r.secret(name, name)
			default:
				private := keys.FromSeed(id, r.secret(name, name))
				k.signers[name], k.public[name] = keys.NewRing(private, nil, k.verifier), private.Public().Signing
			}
		}
	}
	return k
}

func (r *run) secret(a, b keyName) [32]byte {
	if a.id > b.id {
		a, b = b, a
	}
	input := make([]byte, 16, 18)
	binary.BigEndian.PutUint64(input, uint64(r.dice))
	binary.BigEndian.PutUint64(input[8:], uint64(a.id)<<32|uint64(b.id))
	return sha256.Sum256(append(input, byte(a.number), byte(b.number)))
}

// quickSignature binds a message to a key as a signature does, though anyone could forge it.
func quickSignature(key [32]byte, message []byte) (signature node.Signature) {
	sum := sha256.Sum256(message)
	copy(signature[copy(signature[:], key[:]):], sum[:])
	return signature
}

// nodeKeys is one node's view of the keyring. It is node.Rotating.
type nodeKeys struct {
	*keyring
	world.Keys
	own        node.ID
	generation uint64
}

func (k *nodeKeys) inUse(id node.ID) keyName { return keyName{id, k.InUse[id]} }

func (k *nodeKeys) also(id node.ID) (keyName, bool) {
	number, ok := k.Also[id]
	return keyName{id, number}, ok
}

func (k *nodeKeys) Generation() uint64 { return k.generation }

func (k *nodeKeys) Shared(peer node.ID) ([32]byte, bool) {
	return k.run.secret(k.inUse(k.own), k.inUse(peer)), true
}

func (k *nodeKeys) AlsoShared(peer node.ID) (secret [32]byte, ok bool) {
	name, ok := k.also(peer)
	if ok {
		secret = k.run.secret(k.inUse(k.own), name)
	}
	return secret, ok
}

func (k *nodeKeys) Sign(message []byte) node.Signature {
	if k.run.Quick {
		return quickSignature(k.public[k.inUse(k.own)], message)
	}
	return k.signers[k.inUse(k.own)].Sign(message)
}

func (k *nodeKeys) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	second, overlap := k.also(agent)
	return k.signed(k.inUse(agent), message, signature) || overlap && k.signed(second, message, signature)
}

func (k *keyring) signed(by keyName, message []byte, signature node.Signature) bool {
	key, known := k.public[by]
	if k.run.Quick {
		return known && quickSignature(key, message) == signature
	}
	return known && k.verifier.Verify(key, message, signature)
}
