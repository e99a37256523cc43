// Package record keeps which relay was on which group, when, and under which certificate, long
// after the log has been compacted. Each agent writes what it learns while it leads, off the
// switching path, and the zone's other agents copy it. A query reads the folders of them all.
package record

import (
	"encoding/hex"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	version = 1
	// Folder is the record's place in an agent's data folder.
	Folder = "record"
	// DefaultDays is how many days of record an agent keeps, unless it is told otherwise.
	DefaultDays = 90
	// Each UTC day has a file of JSON Lines, which stands on its own.
	fileLayout = "2006-01-02.jsonl"
)

// entry is a line. At most one of its pointers is set; with none, it says that the agent still led.
type entry struct {
	// At is by the leader's wall clock.
	At   time.Time `json:"at"`
	Term uint64    `json:"term"`

	Header    *header      `json:"header,omitzero"`
	Certified *Certificate `json:"certified,omitzero"`
	Confirmed *confirmed   `json:"confirmed,omitzero"`
	// LostSince says that the entries from then until At could not be written.
	LostSince *time.Time `json:"lost_since,omitzero"`
}

// header comes first in a file, and after each break in writing.
type header struct {
	Version int `json:"version"`
	Zone    int `json:"zone"`
}

// confirmed is a relay's own word that it was on a group from Since until the entry's time.
type confirmed struct {
	Relay int        `json:"relay"`
	Group plan.Group `json:"group"`
	Epoch uint64     `json:"epoch"`
	Since time.Time  `json:"since"`
}

// Certificate is a node.Certificate as the record holds it, with digests and signatures in hex.
type Certificate struct {
	Plan   string `json:"plan"`
	Epoch  uint64 `json:"epoch"`
	Term   uint64 `json:"term"`
	Leader int    `json:"leader"`
	Entry  string `json:"entry"`
	Groups []int  `json:"groups"`
	// Signatures are by the agent's index.
	Signatures map[int]string `json:"signatures"`
	// Pinned lists the relays that were given their default because they were silent, slow or held.
	Pinned []int `json:"pinned,omitempty"`
	// Held lists the relays and sites that an operator held; ZoneHeld is a hold on the whole zone.
	Held     []node.ID `json:"held,omitempty"`
	ZoneHeld bool      `json:"zone_held,omitempty"`
}

// CertificateOf puts an epoch into the record's form.
func CertificateOf(e *node.Certified, planDigest string) *Certificate {
	from := &e.Certificate
	c := &Certificate{
		Plan: planDigest, Epoch: from.Epoch, Term: from.Term, Leader: from.Leader, Entry: hex.EncodeToString(from.Entry[:]),
		Groups: make([]int, len(from.Groups)), Signatures: map[int]string{}, Pinned: e.Pinned,
		Held: e.Held, ZoneHeld: e.ZoneHeld,
	}
	for i, group := range from.Groups {
		c.Groups[i] = int(group)
	}
	for _, s := range from.Signatures {
		c.Signatures[s.Agent] = hex.EncodeToString(s.Signature[:])
	}
	return c
}
