package describe

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Reason is why a relay is assigned no faster group. Programs rely on the codes.
type Reason struct {
	Code string `json:"code"`
	Text string `json:"text"`
	// Names are the sites, relays, people or mode that it is about.
	Names []string `json:"names,omitempty"`
}

func because(code, text string, names ...string) *Reason {
	if len(names) > 0 {
		text += reply.Listed(names, ", ")
	}
	return &Reason{code, text, names}
}

// whyPinned is nil unless a relay's group is chosen without the table. It gives the reason that an
// operator must deal with first.
func whyPinned(z *picture.Zone, r int) *Reason {
	heard, planned, commissioning, m := &z.View.Relays[r], &z.Plan.Relays[r], commissioningOf(z, r), z.View.Modes
	switch {
	case r == z.Out():
		return because("bypassed", "it is declared out")
	case heard.Astray: // no order has chosen the group of this one, or of the next
		return because("local", "it was found on an unexpected group, and who moved it is unknown")
	case heard.Local:
		return because("local", "a person chose its group, or has taken local control of it")
	case m.Unknown:
		return because("mode", "the feeder's mode is not known yet")
	case m.In != 0 && m.Phase == node.Closed:
		return because("mode", "it is assigned its group for ", z.Plan.ModeName(m.In))
	case m.In != 0 || z.Goal() != 0:
		return because("mode", "the feeder is changing to ", z.Plan.ModeName(z.Goal()))
	case !heard.Pinned || planned.Default() == 1:
		return nil
	case z.Held(wire.WholeZone, 0) || z.Held(wire.OneRelay, r):
		return whyHeld(z, r)
	case z.Held(wire.Abnormal, 0):
		return because("abnormal", "nothing is leased while the feeder is declared abnormal")
	case z.Out() >= 0:
		return because("bypassed", "nothing is leased while a relay is declared out: ", z.Plan.Relays[z.Out()].Name)
	case whyDoubted(z, r) != nil:
		return whyDoubted(z, r)
	case len(Misset(z)) > 0:
		return because("zone_wrong_settings", "nothing is leased beside a relay that holds other settings: ", Misset(z)...)
	case heard.Unreadable:
		return because("unreadable", "its node cannot read it")
	case heard.Silent || heard.Unheard:
		return because("silent", "its node is not heard")
	case len(inLocalControl(z)) > 0:
		return because("zone_local", "nothing is leased beside a relay in local control or on an unexpected group: ", inLocalControl(z)...)
	case !planned.Leased():
		return because("old_plan", "the plan gives it no heartbeat; plan again, and roll that out")
	case heard.Unwritable:
		return because("unwritable", "it can be read, but not written")
	case commissioning == revoked || heard.WatchdogFailed:
		return because("pass_revoked", "its fallback is in doubt: it seemed to come late or early, or its node has lost its memory. Check its logic, and commission it again")
	case commissioning == uncommissioned:
		return because("not_commissioned", "it is not commissioned")
	case commissioning == changed:
		return because("pass_changed", "its device or settings have changed since it was commissioned")
	case commissioning == void:
		return because("pass_void", "its pass is void, since it is from an earlier release or its gateway's data folder is new or a copy. "+
			"Give its profile was_leased and a fence, and commission it again with that gateway's --data")
	case heard.Slow:
		return because("slow_link", "its link is too slow for a lease")
	}
	return because("resting", "it has switched or fallen silent too often, or has only just come back")
}

func whyHeld(z *picture.Zone, r int) *Reason {
	var names []string
	for _, note := range z.Book.Standing() {
		if covers := note.Hold == (wire.Hold{}) || note.Hold == (wire.Hold{Subject: wire.OneRelay, Index: r}); covers && note.By != "" && !slices.Contains(names, note.By) {
			names = append(names, note.By)
		}
	}
	if len(names) == 0 {
		return because("held", "an operator holds it")
	}
	return because("held", "it is held by ", names...)
}

func inLocalControl(z *picture.Zone) (names []string) {
	for r := range z.View.Relays {
		if z.View.Relays[r].Local {
			names = append(names, z.Plan.Relays[r].Name)
		}
	}
	return names
}

// trial assigns a zone's groups as its leader did, but for one cause at a time.
type trial struct {
	table  *plan.Table
	caps   plan.Envelope
	floors []plan.Group
}

func (t *trial) assign() []plan.Group {
	groups := slices.Clone(t.floors)
	t.table.Evaluate(t.caps)
	t.table.Assign(groups)
	return groups
}

// Explain gives a reason to each relay that the table keeps off its fastest group. It names whatever
// would let that relay go faster by itself and, if nothing would, the sites that do so together.
func Explain(zone *plan.Zone, view *wire.View, relays []Relay) {
	t := &trial{zone.NewTable(), make(plan.Envelope, len(zone.Sites)), make([]plan.Group, len(zone.Relays))}
	sites := make([]string, len(zone.Sites))
	for i := range zone.Sites {
		t.caps[i], sites[i] = counted(&zone.Sites[i], &view.Sites[i], view)
	}
	for r := range relays {
		if view.Relays[r].Pinned {
			t.floors[r] = zone.Relays[r].Default()
		}
	}
	assigned := t.assign()
	neighbours, alone := make([][]string, len(relays)), make([][]string, len(relays))
	blame := func(name string, on [][]string) {
		for r, group := range t.assign() {
			if group < assigned[r] {
				on[r] = append(on[r], name)
			}
		}
	}
	var pinned, giving []string
	for r, floor := range slices.Clone(t.floors) {
		if floor > 1 {
			t.floors[r], pinned = 0, append(pinned, relays[r].Name)
			blame(relays[r].Name, neighbours)
			t.floors[r] = floor
		}
	}
	for i, level := range slices.Clone(t.caps) {
		if level > 0 {
			t.caps[i], giving = 0, append(giving, sites[i])
			blame(sites[i], alone)
			t.caps[i] = level
		}
	}
	clear(t.floors)
	unpinned := t.assign()
	clear(t.caps)
	dark := t.assign()
	for r := range relays {
		switch relay := &relays[r]; {
		case relay.Why != nil || relay.Assigned == 1:
		case relay.Assigned > assigned[r]:
			relay.Why = because("resting", "it, or a relay below it, has switched too often or has a slow link; or the last epoch still allows for a tie")
		case len(neighbours[r]) > 0:
			relay.Why = because("neighbour", "it must trail the default of ", neighbours[r]...)
		case len(alone[r]) > 0:
			relay.Why = because("sites", "it must allow for ", alone[r]...)
		case unpinned[r] < assigned[r]:
			relay.Why = because("neighbour", "it must trail the defaults of some of ", pinned...)
		case dark[r] < assigned[r]:
			relay.Why = because("sites", "it must allow for these together: ", giving...)
		}
	}
}

// counted is the level at which a zone's assignment counts a site, and its name with the reason.
func counted(site *plan.Site, heard *wire.SiteView, view *wire.View) (plan.Level, string) {
	switch {
	case slices.Contains(view.Holds, wire.Hold{Subject: wire.OneSite, Index: site.Index}):
		return site.Top(), site.Name + " (held)"
	case heard.Saved.Unbound:
		return site.Top(), site.Name + " (no status)"
	case site.Control == plan.Nameplate || (site.Control == plan.Switched && heard.Cap > 0):
		return site.Top(), site.Name
	}
	return min(heard.Saved.Wish, site.Top()), site.Name
}
