package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// Bounds is what the leader of a term takes a relay to be on, and when it takes its timer to run out.
type Bounds struct {
	Term             uint64
	Low, High        plan.Group
	Earliest, Latest node.Time
	// Read is the group in the relay's last answer, which the leader takes to be no older than Asked. It is Inactive if there is none.
	Read  plan.Group
	Asked node.Time
	// Chosen is the group that it takes a person to have left a lagging relay on, if any.
	Chosen plan.Group
	// Sole is set if it takes the relay to have only one node.
	Sole bool
}

// BoundsOf returns those of a relay.
func BoundsOf(l *Leader, relay int) (b Bounds) {
	b.Term, b.Sole = l.term, !l.leases.stints.paired(relay)
	b.Low, b.High = switching.May(l.leases.known, relay)
	b.Earliest, b.Latest = l.leases.known.Deadline(relay)
	if r := &l.leases.relays[relay]; r.Answered && !r.report.Unsure {
		b.Read, b.Asked = r.report.Group, l.elected
		if r.report.Answered >= r.wanted {
			b.Asked = r.wantedAt
		}
		if r.lag > 0 {
			b.Asked, b.Chosen = l.leases.confirmations.vouchesFrom(relay), l.people.at[relay].chosen
		}
		if stay := &l.stays.present[relay]; (r.ages || l.rests.at[relay].spared) && stay.Boot == r.Boot && stay.Group == b.Read {
			b.Asked = max(b.Asked, stay.until)
		}
	}
	return b
}

// Counts returns the level up to which the leader allows for each site.
func Counts(l *Leader) plan.Envelope { return l.sites.permitted.caps }
