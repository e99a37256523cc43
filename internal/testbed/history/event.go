package history

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Certificate is the rest of a Certified or Completed record.
type Certificate struct {
	// Leader is the leader's place among the zone's agents.
	Leader int `json:"leader"`
	// Groups has one for each relay.
	Groups []int `json:"groups"`
	// Signatures lists each signer as `agent`, with its Ed25519 signature as `base64`.
	Signatures []Signature `json:"signatures"`
	// Changes are the sites' statuses that differ from the epoch before. Each has `site`, `incarnation`, `boot`, `seq`, `status`,
	// `wish` and `unbound`.
	Changes []Logged `json:"changes,omitempty"`
	// Whole says that this has the zone's whole state, as each leader's first epoch does.
	Whole bool `json:"whole,omitzero"`
	// Pinned lists the relays that are kept on their defaults.
	Pinned []int `json:"pinned,omitempty"`
	// Modes is where the zone stands among its modes. Each is 0 for normal, or else a place in the zone's modes, from 1.
	Modes node.Modes `json:"modes,omitzero"`
	// Held lists the relays and sites that are held, and ZoneHeld is a hold on the whole zone.
	Held     []node.ID `json:"held,omitempty"`
	ZoneHeld bool      `json:"zone_held,omitzero"`
	// Unconfirmed is the hold `unconfirmed-log`, which that leaves out.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
	// Tagged lists the relays with a hot-line tag.
	Tagged []node.ID `json:"tagged,omitempty"`
	// Abnormal says that the feeder is declared so.
	Abnormal bool `json:"abnormal,omitzero"`
	// Unbriefed says that the zone has been without a leader, and waits to be told of any standing orders that it has missed.
	Unbriefed bool `json:"unbriefed,omitzero"`
	// Orders has the states of standing orders, by their editions: those that the epoch changes or, if Whole, all.
	Orders map[uint64]node.OrderState `json:"orders,omitempty"`
}

// Signature is one agent's Ed25519 signature.
type Signature struct {
	Agent int    `json:"agent"`
	Bytes []byte `json:"base64"`
}

// Logged is a site's status as a zone's log holds it; see node.Change.
type Logged struct {
	Site        int         `json:"site"`
	Incarnation uint64      `json:"incarnation,omitzero"`
	Boot        uint64      `json:"boot,omitzero,string"`
	Seq         uint64      `json:"seq,omitzero"`
	Status      plan.Status `json:"status,omitzero"`
	Wish        plan.Level  `json:"wish,omitzero"`
	Unbound     bool        `json:"unbound,omitzero"`
}

// Hash is 32 bytes, written in hex.
type Hash [32]byte

// MarshalText returns the hash in hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads a hash in hex.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("%q is not %d hex digits", text, 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// FromEvent turns what a machine emitted into a record. It returns false for an event
// that histories leave out.
func FromEvent(at time.Duration, who node.ID, event node.Event) (Record, bool) {
	r := Record{At: at, Node: who}
	switch e := event.(type) {
	case node.Adopted:
		r.Kind, r.Epoch = Adopted, e.Epoch
	case node.Reported:
		r.Kind, r.Boot, r.Seq, r.Status, r.Level = Reported, e.Boot, e.Seq, e.Status, e.Wish
	case node.Saved:
		r.Kind, r.Zone, r.Boot, r.Seq, r.Epoch = Saved, e.Zone, e.Boot, e.Seq, e.Epoch
	case node.Limited:
		r.Kind, r.Level = Limited, e.Level
	case node.Stored:
		r.Kind, r.Epoch, r.Term, r.Entry, r.Took = Stored, e.Epoch, e.Term, Hash(e.Entry), e.Took
	case node.Certified:
		r.Kind, r.Certificate = Certified, certificateOf(&e)
		r.Epoch, r.Term, r.Entry = e.Certificate.Epoch, e.Certificate.Term, Hash(e.Certificate.Entry)
	case node.Completed:
		r, _ = FromEvent(at, who, node.Certified{Certificate: e.Certificate})
		r.Kind = Completed
	case node.Elected:
		r.Kind, r.Term = Elected, e.Term
	case node.Deposed:
		r.Kind, r.Term = Deposed, e.Term
	case node.Recovered:
		r.Kind, r.Term, r.Epoch = Recovered, e.Term, e.LastIndex
	case node.Declined:
		r.Kind, r.Zone, r.Text = Declined, e.Zone, e.Reason.String()
	case node.WithdrawnAgain:
		r.Kind = WithdrawnAgain
	case node.Refused:
		r.Kind, r.Text = Refused, e.Peer.String()+": "+e.Reason
	default:
		return r, false
	}
	return r, true
}

func certificateOf(e *node.Certified) *Certificate {
	c := &Certificate{
		Leader:      e.Certificate.Leader,
		Groups:      make([]int, len(e.Certificate.Groups)),
		Signatures:  make([]Signature, len(e.Certificate.Signatures)),
		Changes:     make([]Logged, len(e.Changes)),
		Whole:       e.Whole,
		Pinned:      e.Pinned,
		Modes:       e.Modes,
		Held:        e.Held,
		ZoneHeld:    e.ZoneHeld,
		Unconfirmed: e.Unconfirmed,
		Tagged:      e.Tagged,
		Abnormal:    len(e.Abnormal) > 0,
		Unbriefed:   e.Unbriefed,
	}
	for i, g := range e.Certificate.Groups {
		c.Groups[i] = int(g)
	}
	for i := range c.Signatures {
		s := &e.Certificate.Signatures[i]
		c.Signatures[i] = Signature{Agent: s.Agent, Bytes: s.Signature[:]}
	}
	for _, order := range e.Orders {
		if order.State == node.OrderPlain {
			continue
		}
		if c.Orders == nil {
			c.Orders = map[uint64]node.OrderState{}
		}
		c.Orders[order.Edition] = order.State
	}
	for i, change := range e.Changes {
		c.Changes[i] = Logged(change)
	}
	return c
}
