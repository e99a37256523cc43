package node

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Event is something that a machine tells its driver about. The driver adds who and when,
// and may keep the event: nothing in it changes afterwards.
type Event interface{ event() }

// Cause says why a relay changed group.
type Cause string

// The causes.
const (
	CauseStart    Cause = "start"    // it started, or its wait after a start ended
	CauseGrant    Cause = "grant"    // the leader moved it
	CauseFallback Cause = "fallback" // its lease ran out
	CauseOutside  Cause = "outside"  // something else moved the device
)

// Switched says that a relay is on a group, or Inactive. A new process is Inactive until
// its first Switched.
type Switched struct {
	Group plan.Group
	// Epoch is the one held at that moment; 0 is none yet since the start.
	Epoch uint64
	Cause Cause
}

// Adopted says that a relay holds a newer epoch. A Switched that it leads to comes next.
type Adopted struct{ Epoch uint64 }

// Reported says that a site took in a status. (Boot, Seq) names the change; a later Seq of
// the same boot supersedes it.
type Reported struct {
	Boot, Seq uint64
	Status    plan.Status
	Wish      plan.Level
}

// Saved says that a zone acknowledged a site's changes up to Seq, as of Epoch.
type Saved struct {
	Zone      int
	Boot, Seq uint64
	Epoch     uint64
}

// Limited says what a site may now give: the lower of its wish and what its promises allow.
// A new process is at level 0 until its first Limited.
type Limited struct{ Level plan.Level }

// Change is a site's status as the log holds it.
type Change struct {
	// Site is the site's index in the plan.
	Site int
	// Incarnation counts the site's boots that this zone has seen.
	Incarnation uint64
	Boot, Seq   uint64
	Status      plan.Status
	Wish        plan.Level
	// Unbound says that the zone cannot rely on a promise, and counts the site at nameplate.
	Unbound bool
}

// Stored says that a log entry is on this agent's disk. It may yet be overruled.
type Stored struct {
	Epoch, Term uint64
	Entry       Digest
	// Took is how long the agent waited for the write.
	Took time.Duration
}

// Certified says that the leader holds an epoch's certificate.
type Certified struct {
	Certificate Certificate
	// Proposed is the leader's clock when it proposed the epoch. A relay may have moved under it at any time since.
	Proposed Time
	// Changes are what differs from the epoch before. In a leader's first epoch they are
	// the whole state, which shows what survived.
	Changes []Change
	Whole   bool
	// Pinned lists the relays that were assigned their default, whatever the table allows.
	Pinned []int
	// Held lists the relays and sites that an operator holds; ZoneHeld is a hold on the whole zone.
	Held     []ID
	ZoneHeld bool
	// Unconfirmed is the zone's own hold until its agents' disks are confirmed, which ZoneHeld leaves out.
	Unconfirmed bool
	// Tagged lists the relays with a hot-line tag.
	Tagged []ID
	// Abnormal has the IDs under which the feeder is declared so.
	Abnormal []string
	// Uncovered names the switches that are closed where the groups are not proven for that.
	Uncovered []string
	// Strays lists the relays that a person has left on a group which is not one of normal's.
	Strays []int
	Modes  Modes
	// Asked is the mode that the orders come to, while holds keep the zone from it (Modes.Kept).
	Asked int
	// Unbriefed says that the zone waits to be told of any orders that it has missed.
	Unbriefed bool
	// Orders are those that the epoch changes. In a leader's first epoch they are all that the log remembers.
	Orders []Order
	// Acts are to holds, releases and bypasses as Orders are to modes.
	Acts []Act
	// Deeds says which of the log's those two account for.
	Deeds Deeds
}

// Completed says that a relay has put a certificate together from the agents' signatures. The
// leader may not have it yet, and if it fails then, never will.
type Completed struct{ Certificate Certificate }

// Elected says that an agent leads.
type Elected struct{ Term uint64 }

// Deposed says that it no longer does.
type Deposed struct{ Term uint64 }

// Recovered says that an agent has caught up after a start, and takes part again.
type Recovered struct {
	Term, LastIndex uint64
	// Begun says that the log has been begun since that start.
	Begun bool
}

// Refused says that a genuine peer was turned away. It is rate-limited.
type Refused struct {
	Peer   ID
	Reason string
}

// Asked passes an operator's or another agent's question about the retained record to an agent's driver, which may keep it.
type Asked struct {
	By       ID
	Number   uint64
	Question []byte
}

func (Asked) event()     {}
func (Switched) event()  {}
func (Adopted) event()   {}
func (Reported) event()  {}
func (Saved) event()     {}
func (Limited) event()   {}
func (Stored) event()    {}
func (Certified) event() {}
func (Completed) event() {}
func (Elected) event()   {}
func (Deposed) event()   {}
func (Recovered) event() {}
func (Refused) event()   {}
