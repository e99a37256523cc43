package keys

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// revokedHeading is the first line of a list of revoked keys. Each other is a node's name and a Print in hex.
const revokedHeading = "epochrelay-revoked-keys-v1"

// Print names a key by the start of its exchange key, or a token by that of its hash. One alone only ever has a key refused, so a collision gains nothing.
type Print [8]byte

// MarshalText writes it in hex.
func (p Print) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText reads it in hex.
func (p *Print) UnmarshalText(text []byte) error { return fillFromHex(p[:], text) }

// Revoked has, for each node, the keys that must never be used again, oldest first.
type Revoked map[node.ID][]Print

// RevokedFileName is the name of the list that stands beside a node's key file.
func RevokedFileName(id node.ID) string { return id.String() + ".revoked" }

// Has reports whether a key is revoked.
func (r Revoked) Has(key Public) bool { return slices.Contains(r[key.ID], Print(key.Exchange[:])) }

// Add revokes a key. An agent's is listed by its signing half too, so that the record which it signed can still be told from a forged one.
func (r Revoked) Add(key Public) {
	r.Join(Revoked{key.ID: {Print(key.Exchange[:])}})
	if key.Signing != (Point{}) {
		r.Join(Revoked{key.ID: SigningPrints(key.Signing)})
	}
}

// HasSigning reports whether an agent once had a key.
func (r Revoked) HasSigning(agent node.ID, key Point) bool {
	return !slices.ContainsFunc(SigningPrints(key), func(p Print) bool { return !slices.Contains(r[agent], p) })
}

// SigningPrints name an agent's signing key. They are two, since a forger could find a key that fits one.
//
// An agent's key has two more lines, with the first 32 digits of its Ed25519 key's SHA-256. By those, the record that it signed
// is still recognised.
//
//reference:security Revoked keys
func SigningPrints(key Point) []Print {
	sum := sha256.Sum256(key[:])
	return []Print{Print(sum[:]), Print(sum[len(Print{}):])}
}

// Join adds another list, and reports whether it had anything new.
func (r Revoked) Join(other Revoked) (grown bool) {
	for id, prints := range other {
		for _, p := range prints {
			if !slices.Contains(r[id], p) {
				r[id], grown = append(r[id], p), true
			}
		}
	}
	return grown
}

// LoadRevoked reads a list. A file that is not there is an empty one. With an error come the lines that could be read.
//
// `site/revoked` lists every revoked or retired key and token. After the line `epochrelay-revoked-keys-v1`, each has a node's
// name and 16 hex digits: the start of the public X25519 key, or of the token's SHA-256. Keys that an earlier version revoked
// are in no list.
//
//reference:security Revoked keys
func LoadRevoked(path string) (Revoked, error) {
	r := Revoked{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	if strings.TrimSpace(lines[0]) != revokedHeading {
		err = fmt.Errorf("%s:1: a list of revoked keys starts with %s", path, revokedHeading)
	}
	for i, line := range lines[1:] {
		var id node.ID
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		if p := new(Print); p.UnmarshalText([]byte(digits)) == nil && id.UnmarshalText([]byte(name)) == nil {
			r.Join(Revoked{id: {*p}})
		} else if err == nil {
			err = fmt.Errorf("%s:%d: it is not a node's name and 16 hex digits", path, i+2)
		}
	}
	return r, err
}

// Save replaces a list.
func (r Revoked) Save(path string) error {
	text := []byte(revokedHeading + "\n")
	for _, id := range slices.Sorted(maps.Keys(r)) {
		for _, p := range r[id] {
			text = fmt.Appendf(text, "%s %x\n", id, p)
		}
	}
	return files.Refresh(path, text, files.Public)
}
