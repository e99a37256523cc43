package replica

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Where relays have standbys, a hold is answered once both nodes of some relay have stored its epoch, or else its API has.
// So one node of each relay is enough to run the zone, but not to show that disks have every hold. zone/unconfirmed.go acts on that.

// MayLackAHold reports whether the log is as it was found on disks that may be old, and too few witnesses have borne it out.
// Ask it before the term's first entry.
func (r *Replica) MayLackAHold() bool {
	s := &r.survey
	return s.asFound && slices.ContainsFunc(s.witnesses, node.ID.IsStandby) && (!s.heardEnough() || s.outruns(r.log.durable()))
}

// LacksNoHold reports whether enough witnesses have since. Ask it after the term's first entry.
func (r *Replica) LacksNoHold() bool {
	s := &r.survey
	return r.log.state.Began >= r.oldestBase && (len(s.lineage) == 0 || s.heardEnough())
}

// heardEnough reports whether both nodes of every relay that has two have answered, or else every API and one node of each.
func (s *survey) heardEnough() bool {
	isAPI := func(id node.ID) bool { return id.Role() == node.RoleOperator }
	everyAPI := slices.ContainsFunc(s.witnesses, isAPI) && !slices.ContainsFunc(s.unheard, isAPI)
	isMissed := func(id node.ID) bool {
		paired := id.Role() == node.RoleRelay && slices.Contains(s.witnesses, id.Twin())
		return paired && (!everyAPI || slices.Contains(s.unheard, id.Twin()))
	}
	return !slices.ContainsFunc(s.unheard, isMissed)
}
