package agent

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Bounds is what the leader of a term takes a relay to be on, and when it takes its timer to run out.
type Bounds struct {
	Term             uint64
	Low, High        plan.Group
	Earliest, Latest node.Time
	// Read is the group in the relay's last answer, to a grant sent no earlier than Asked. It is Inactive if there is none.
	Read  plan.Group
	Asked node.Time
}

// Bounds are zero unless this agent leads. A simulation compares them with the truth.
func (a *Agent) Bounds(relay int) (b Bounds) {
	if l := a.leader; l != nil {
		b.Term = l.term
		b.Low, b.High = l.known.May(relay)
		b.Earliest, b.Latest = l.known.Deadline(relay)
		if r := &l.relays[relay]; r.answered && !r.report.Unsure {
			if b.Read, b.Asked = r.report.Group, l.elected; r.report.Answered == r.number {
				b.Asked = r.sent
			}
		}
	}
	return b
}

// Counts returns the level up to which this agent allows for each of its zone's sites, if it is granting.
func (a *Agent) Counts() plan.Envelope {
	if a.leader == nil || a.leader.certificate == nil {
		return nil
	}
	return a.leader.permitted.caps
}
