// Package record is the format of the retained record, which keeps which relay was on which group, when, and under which
// certificate, long after the log has been compacted. It has the lines, their seals and signatures, and the layout of the folders.
// Each agent writes what it learns while it leads (write), and the zone's other agents copy it (copier). A query reads the folders of them all (query).
package record

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// Version is that of the files, and of a search.
	Version = 1
	// Folder is the record's place in an agent's data folder.
	Folder = "record"
	// DefaultDays is how many days of record an agent keeps, unless it is told otherwise. A season of six months stays whole for a year after its end.
	DefaultDays = 550
	// DayLength is the span of a file.
	DayLength = 24 * time.Hour
	// MarkEvery is how often a leader at least notes how far its relays' words reach.
	MarkEvery = 5 * time.Second
	// SyncEvery is the most that a loss of power loses.
	SyncEvery = 10 * time.Second
	// FileLayout names the file of a UTC day, which is JSON Lines and stands on its own.
	FileLayout = "2006-01-02.jsonl"
)

// Entry is a line. At most one of its pointers is set, but for Terms, Aim and Deeds; with none, it says that the agent still led.
//
// The record is JSON Lines with a version, in one file for each UTC day, such as `record/2030-05-01.jsonl`. Each file repeats
// the state, and stands on its own. There is a line for each change of group, and for each epoch that moves a relay or changes
// a hold.
//
//reference:record Files
type Entry struct {
	// At is the time of day, as Clocks gives it.
	At   time.Time `json:"at"`
	Term uint64    `json:"term"`
	// Stretch counts the breaks in the term's time line. Unsure says that the zone's clocks did not agree.
	Stretch int  `json:"stretch,omitzero"`
	Unsure  bool `json:"unsure,omitzero"`
	// Slack is how far from At a hold or a mode may have changed, in nanoseconds.
	Slack time.Duration `json:"slack,omitzero"`
	// Pending is how long before At, in nanoseconds, that change was proposed. Relays may have moved for it since then.
	// Earlier releases leave it out.
	Pending time.Duration `json:"pending,omitzero"`

	Header    *Header      `json:"header,omitzero"`
	Certified *Certificate `json:"certified,omitzero"`
	// Terms go with an epoch in which the log is at rest in an operator's mode.
	Terms *Terms `json:"terms,omitzero"`
	// Aim goes with any other epoch while such a mode is ordered, and has its terms.
	Aim *Terms `json:"aim,omitzero"`
	// Retired goes with each epoch of a feeder that has been removed.
	Retired bool `json:"retired,omitzero"`
	// Under goes with every epoch, and has the orders in force.
	Under []Order `json:"under,omitempty"`
	// Orders go with an epoch that gives, starts or ends them. A term's first has all that the log remembers, and a file's first those in force.
	Orders []node.Order `json:"orders,omitempty"`
	// Deeds go with every epoch, and say which of the log's its orders and acts account for. Earlier releases leave them out.
	Deeds *node.Deeds `json:"deeds,omitzero"`
	// Act has a line of its own. A new leader repeats those that the log remembers.
	Act *node.Act `json:"act,omitzero"`
	// Late says that the line is the first to have an order or an act of over a day before, or that it has a report of a closed tie which was held up.
	Late bool `json:"late,omitzero"`
	// OutdatedBy goes with an act about a switch, if the leader knew of a later word on its position, and is the time of that.
	OutdatedBy time.Time `json:"outdated_by,omitzero"`
	// Recalled is of an earlier term, and says nothing of what is in force.
	Recalled  *Certificate `json:"recalled,omitzero"`
	Confirmed *Confirmed   `json:"confirmed,omitzero"`
	Heard     *Heard       `json:"heard,omitzero"`
	// LostSince says that the entries from then until At could not be written.
	LostSince *time.Time `json:"lost_since,omitzero"`

	// Seal is only read, since it is added to the line's text.
	Seal string `json:"seal,omitzero"`
}

// Earliest is the first moment at which the entry's change of a hold or a mode may have taken effect.
func (e *Entry) Earliest() time.Time { return e.At.Add(-e.Slack - e.Pending) }

// Led is a time until which the entry shows that its agent led. One that was frozen writes on for a moment.
func (e *Entry) Led() time.Time {
	switch {
	case e.Heard != nil && e.Heard.Led != nil:
		return *e.Heard.Led
	case e.Heard != nil:
		return e.Heard.Until
	case e.Certified != nil, e.Recalled != nil, e.Act != nil, e.LostSince != nil, e.Confirmed != nil && !e.Confirmed.From.IsZero():
		return time.Time{}
	}
	return e.At
}

// Era names a stretch of a term, as a key in JSON.
func (e *Entry) Era() string {
	if e.Stretch == 0 {
		return strconv.FormatUint(e.Term, 10)
	}
	return fmt.Sprint(e.Term, ".", e.Stretch)
}

// SameEra reports whether two entries are of one stretch of one term.
func (e *Entry) SameEra(other *Entry) bool { return e.Term == other.Term && e.Stretch == other.Stretch }

// Header comes first in a file, and after each break in writing.
type Header struct {
	Version int `json:"version"`
	Zone    int `json:"zone"`
	// Signer is nil for an earlier release, which did not sign.
	Signer *Signer `json:"signer,omitzero"`
	// Thin says that the needless marks have been taken out.
	Thin bool `json:"thin,omitzero"`
}

// Confirmed is a relay's own word that it came onto a group at about Since. It vouches for that
// group from From to Until, which later entries of the term extend.
type Confirmed struct {
	Relay int        `json:"relay"`
	Group plan.Group `json:"group"`
	Epoch uint64     `json:"epoch"`
	Since time.Time  `json:"since"`
	// From and Until are zero in the first release's entries, which stand until the next.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Left extends the relay's word before this one.
	Left time.Time `json:"left,omitzero"`
	// By is as in a Stay.
	By string `json:"by,omitempty"`
	// Stray is the relay's name, if the group is another mode's than normal and no grant is known to have chosen it.
	Stray string `json:"stray,omitempty"`
}

// Who or what put a relay on a group.
const (
	ByGrant    = "grant"
	ByFallback = "fallback"
	ByPerson   = "person"
	ByOutside  = "outside"
	// ByUnknown says that its node found it there when it started, or when it could read it again.
	ByUnknown = "unknown"
)

// MoverName is who or what moved a relay, as the record has it.
func MoverName(m node.Mover) string {
	return map[node.Mover]string{
		node.ByGrant: ByGrant, node.ByFallback: ByFallback, node.ByPerson: ByPerson, node.ByOutside: ByOutside, node.Found: ByUnknown,
	}[m]
}

// Heard extends the last word of the relay Only or, without one, of every relay that is not in Except.
//
// Every 1 to 5 s, a line called a mark says how far the relays have been heard.
//
//reference:record Files
type Heard struct {
	Until  time.Time `json:"until,omitzero"`
	Only   *int      `json:"only,omitempty"`
	Except []int     `json:"except,omitempty"`
	// Led is until when no other leader had been elected, and no later epoch proposed. Earlier releases leave it out.
	Led *time.Time `json:"led,omitempty"`
}

// Covers reports whether the mark extends a relay's word.
func (h *Heard) Covers(relay int) bool {
	if h.Only != nil {
		return *h.Only == relay
	}
	return !slices.Contains(h.Except, relay)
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
	// Tagged lists the relays that had last shown a hot-line tag.
	Tagged []node.ID `json:"tagged,omitempty"`
	// Abnormal has the ids under which the feeder was declared so.
	Abnormal []string `json:"abnormal,omitempty"`
	// Uncovered names the ties and islands that were closed without their settings.
	Uncovered []string `json:"uncovered,omitempty"`
	// Exceptions has the relays that were bypassed, or left on another mode's group, while the log was at rest in normal.
	Exceptions []achieved.Shortfall `json:"exceptions,omitempty"`
	// Ordered is the operators' last order, and Mode the one that the log is in, whatever the feeder has of it.
	// Both are empty in normal. Phase is entering or leaving while a change is open, and unknown until the relays are read.
	Ordered string `json:"ordered,omitempty"`
	Mode    string `json:"mode,omitempty"`
	Phase   string `json:"phase,omitempty"`
	// Kept says that holds keep the feeder from the mode that is ordered.
	Kept bool `json:"kept,omitempty"`
	// FromRelay says that it was had from a relay, and so lacks the fields from Pinned on.
	FromRelay bool `json:"from_relay,omitempty"`
}

// Switching is what may have fed the feeder's lines otherwise than its groups were proven for.
func (c *Certificate) Switching() achieved.Switching {
	return achieved.Switching{Declared: c.Abnormal, Uncovered: c.Uncovered}
}

// CertificateOf puts an epoch into the record's form.
func CertificateOf(e *node.Certified, planDigest string) *Certificate {
	from := &e.Certificate
	c := &Certificate{
		Plan: planDigest, Epoch: from.Epoch, Term: from.Term, Leader: from.Leader, Entry: hex.EncodeToString(from.Entry[:]),
		Groups: make([]int, len(from.Groups)), Signatures: map[int]string{}, Pinned: e.Pinned,
		Held: e.Held, ZoneHeld: e.ZoneHeld || e.Unconfirmed, Tagged: e.Tagged, Abnormal: e.Abnormal, Uncovered: e.Uncovered, Kept: e.Modes.Kept,
	}
	for i, group := range from.Groups {
		c.Groups[i] = int(group)
	}
	for _, s := range from.Signatures {
		c.Signatures[s.Agent] = hex.EncodeToString(s.Signature[:])
	}
	return c
}

// PassageBytes is the size at which a passage is ended, so that no search need check a whole large file.
const PassageBytes = 4 << 20

// Order is one that is in force. Only a history says who went on to cancel it.
type Order struct {
	ID        string    `json:"id,omitempty"`
	Edition   uint64    `json:"edition,omitempty"`
	Mode      string    `json:"mode"`
	Until     time.Time `json:"until,omitzero"`
	Given     node.Deed `json:"given"`
	Cancelled node.Deed `json:"cancelled,omitzero"`
}

// Nearby is more than the time between two entries of a leader, and than a report lags.
const Nearby = 15 * time.Second
