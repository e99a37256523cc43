package agent

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// Bounds are zero unless the agent leads. A simulation compares them with the truth.
func Bounds(a *Agent, relay int) zone.Bounds {
	if a.leader == nil {
		return zone.Bounds{}
	}
	return zone.BoundsOf(a.leader, relay)
}

// Counts returns the level up to which an agent allows for each of its zone's sites, if it is granting.
func Counts(a *Agent) plan.Envelope {
	if a.leader == nil || !a.leader.Granting() {
		return nil
	}
	return zone.Counts(a.leader)
}

// Heard is zone.Leader.Heard. It is empty unless the agent leads.
func (a *Agent) Heard(now node.Time) []node.Time {
	if a.leader == nil {
		return nil
	}
	a.leader.Rests().HearBeats(now)
	return a.leader.Heard(now)
}

// Led returns how long ago the certified epoch is known to have been the latest, or Never unless it leads.
func (a *Agent) Led(now node.Time) node.Time {
	a.replica.HearBeats(now)
	if a.leader == nil || a.replica.Confirmed() == 0 {
		return node.Never
	}
	return now - a.leader.LatestUntil()
}

// SteppedShort reports whether an agent's last step only ran errands. A simulation compares such a step with a whole one.
func SteppedShort(a *Agent) bool { return a.errands.wasShort }

// Shows returns what an agent's views would say of its zone, if it is granting.
func Shows(a *Agent, now node.Time) *wire.View {
	if a.leader == nil || !a.leader.Granting() {
		return nil
	}
	a.replica.HearBeats(now)
	return zone.ViewOf(a.leader, now)
}
