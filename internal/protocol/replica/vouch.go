package replica

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Where relays have standbys, a hold is answered once both nodes of some relay have stored its epoch, or else its API has.
// So one node of each relay is enough to run the zone, but not to show that disks have every hold. zone/unconfirmed.go acts on that.

// MayLackAHold reports whether a leader's log comes from disks that may be old, and too few witnesses have borne it out.
func (r *Replica) MayLackAHold() bool {
	s := &r.survey
	if beginsReign := r.leaderState.proposed == 0; beginsReign {
		return s.asFound && slices.ContainsFunc(s.witnesses, node.ID.IsStandby) && (!s.heardEnough() || s.outruns(r.log.durable()))
	}
	outdated := r.log.state.Began < r.oldestBase
	return outdated || (len(s.lineage) > 0 && !s.heardEnough())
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
