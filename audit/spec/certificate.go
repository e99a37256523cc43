package spec

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
)

// Certificate is what a zone's agents sign for an epoch.
type Certificate struct {
	Epoch, Term uint64
	Leader      int
	Entry       string
	Groups      []int
	Signatures  []Signature
}

// Signature is one agent's.
type Signature struct {
	Agent  int
	Base64 []byte
}

// Keys gives the public keys, in hex, that each agent has had.
type Keys map[string][]string

// Verify reports whether a majority of distinct agents signed.
func (c *Certificate) Verify(p *Plan, zone int, keys Keys) bool {
	return c.SignedUnder(p, zone, keys) || p.Former != nil && c.Verify(p.Former, zone, keys)
}

// SignedUnder is Verify for one plan alone.
func (c *Certificate) SignedUnder(p *Plan, zone int, keys Keys) bool {
	message := append([]byte("epochrelay epoch v1\n"), unhex(p.Digest)...)
	for _, number := range []uint64{uint64(zone), c.Epoch, c.Term, uint64(c.Leader)} {
		message = binary.BigEndian.AppendUint64(message, number)
	}
	message = append(message, unhex(c.Entry)...)
	for _, group := range c.Groups {
		message = append(message, byte(group))
	}
	signed := map[int]bool{}
	for _, s := range c.Signatures {
		if slices.ContainsFunc(keys[fmt.Sprintf("a%d.%d", zone, s.Agent)], func(text string) bool {
			key := unhex(text)
			return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, message, s.Base64)
		}) {
			signed[s.Agent] = true
		}
	}
	return 2*len(signed) > p.Zones[zone].Agents && len(c.Groups) == len(p.Zones[zone].Relays)
}

// Content is equal for two certificates that say the same.
func (c *Certificate) Content() string { return fmt.Sprint(c.Term, c.Leader, c.Entry, c.Groups) }

// unhex may cut bad text short, and then no signature verifies.
func unhex(text string) []byte {
	b, _ := hex.DecodeString(text)
	return b
}
