package site

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// veto keeps a remote transfer that has no logged permits at 0 once a zone has declined it, though its promise ends.
type veto struct {
	node.Declined
	// final says that only its operator's next word ends it.
	final bool
	// idle is set while the transfer is known not to be in force: it has been withdrawn, and has had no permit since.
	idle bool
}

func (v *veto) stands() bool { return v.Reason != 0 }

// decline takes in whether a zone declines a transfer. A refusal stands until its operator next speaks. But one that may be
// in force needs a permit to go back, so the zone may lift it too.
func (s *Site) decline(now node.Time, why node.Declined) {
	switch v := &s.veto; {
	case !s.remote || s.wish == 0 || s.limit > 0 || v.final:
	case why.Reason == 0:
		if why.Zone == v.Zone {
			v.Declined = why
		}
	case v.idle:
		v.Declined, v.final = why, true
		s.Set(now, s.status)
		s.cfg.Outside.Emit(why)
	default:
		v.Declined = why
	}
}

// lastShared is 1 if a zone of such a transfer had switchgear that may share its line.
const lastShared node.Fact = "transfer.shared"

// plain reports whether it is a remote transfer without logged permits. Beside switchgear it too closes only on the answer to a call.
func (s *Site) plain() bool {
	return s.site.Transfer && s.site.Control != plan.Switched && s.remote
}

// recallSharing assumes switchgear wherever there may be any, until that zone is heard. An older configuration does not say where.
func (s *Site) recallSharing(beside []int) {
	for i, z := range s.site.Zones {
		if s.plain() && (slices.Contains(beside, z) || s.cfg.Memory.Get(lastShared) == 1) {
			s.permits.AssumeShared(i)
		}
	}
}

// hearRoll takes in what a zone tells such a transfer of the roll.
func (s *Site) hearRoll(now node.Time, p *promise, grant *wire.SiteGrant) {
	if !s.plain() {
		return
	}
	var shared uint64
	s.permits.Take(now, p.place, grant)
	if s.permits.NeedsRoll() {
		shared = 1
	}
	s.cfg.Memory.Set(lastShared, shared)
}
