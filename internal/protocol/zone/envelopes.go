package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// table is the coordination table for an envelope, evaluated only when that changes.
type table struct {
	caps, evaluated plan.Envelope
	result          *plan.Table
}

func newTable(t *tenure) table {
	empty := t.zone.NewTable
	if t.cfg != nil && t.cfg.Tables != nil {
		empty = t.cfg.Tables.NewTable
	}
	return table{caps: make(plan.Envelope, len(t.zone.Sites)), result: empty()}
}

func (t *table) get() *plan.Table {
	if t.evaluated == nil || !slices.Equal(t.caps, t.evaluated) {
		t.result.Evaluate(t.caps)
		t.evaluated = append(make(plan.Envelope, 0, len(t.caps)), t.caps...)
	}
	return t.result
}

func (si *sites) permittedTable() *plan.Table { return si.permitted.get() }

func (si *sites) wishedTable() *plan.Table { return si.wished.get() }

// targetTable is that of an entry, once every wish in it is granted.
func (si *sites) targetTable(entry *ledger.Entry) *plan.Table {
	for i := range si.all {
		s := &si.all[i]
		status := entry.Site(s.plan.Index)
		if status.Incarnation == 0 {
			status = s.saved
		}
		si.target.caps[i] = status.Wish
		mayBeAway := s.plan.Control == plan.Switched && si.switches.mayBeAway(&si.switches.all[i])
		if status.Unbound || s.plan.Control == plan.Nameplate || mayBeAway || si.desk.held(wire.OneSite, s.plan.Index) {
			si.target.caps[i] = s.plan.Top()
		}
	}
	return si.target.get()
}

// cap is the most that a site can give before any lease granted now has ended.
func (si *sites) cap(now node.Time, s *siteState) plan.Level {
	switch {
	case si.desk.siteHeld(s):
		return s.plan.Top()
	case s.plan.Control == plan.Permit && s.promised >= now+si.leases.horizon:
		return max(s.report.Cap, s.permit)
	case s.plan.Control == plan.Switched && !si.switches.mayBeAway(si.switches.of(s)):
		return 0
	case s.plan.Control == plan.Report && s.Answered && s.report.Seq > 0 && !s.status.Unbound:
		return s.report.Wish
	default:
		return s.plan.Top()
	}
}

// raise counts a site at a level if the relays are ready for that, and reports whether they are.
func (si *sites) raise(now node.Time, site int, level plan.Level) bool {
	copy(si.trial.caps, si.permitted.caps)
	si.trial.caps[site] = level
	ready := si.leases.known.MayPermit(now, si.trial.get())
	if ready {
		si.permitted.caps[site], si.wished.caps[site] = level, max(level, si.wished.caps[site])
	}
	return ready
}
