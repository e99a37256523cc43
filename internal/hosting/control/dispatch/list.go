package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// This file gives standing orders.

// ModeRequest is an order for a mode. With an ID it stands.
type ModeRequest struct {
	Mode string
	// Zones are names, or nil for every feeder that has the mode.
	Zones []string
	wire.Author
	ID          string
	From, Until time.Time
	// Turn and Change are as in wire.Terms.
	Turn   int
	Change uint64
	// DespiteHolds restores reclosing on held feeders too.
	DespiteHolds bool
	// Logged has an order with no ID answered once the logs have it, whether or not the relays have moved.
	Logged bool
	// Barred says why each of some zones is not to be given an order with no ID.
	Barred map[string]string
}

// OrderList is the list of an order for a mode, sorted out. No name in it keeps another from being ordered.
type OrderList struct {
	// Zones take the order. Missed have fire risk and nothing for it. bad has the outcomes of the other names.
	Zones, Missed []*picture.Zone
	Bad           []reply.Ordered
}

// All is the zones whose logs are to have the order.
func (l OrderList) All() []*picture.Zone { return slices.Concat(l.Zones, l.Missed) }

// ListFor goes by the names in a request or, with none, takes all that have its mode. It fails if no zone takes the order.
func (d *Client) ListFor(r ModeRequest) (list OrderList, err error) {
	named, code := map[string]bool{}, reply.NoSuchMode
	for _, name := range r.Zones {
		if _, unknown := d.watcher.Names.FindZone(name); unknown != nil && !named[name] {
			code, list.Bad = reply.NotFound, append(list.Bad, reply.Ordered{Zone: name, Outcome: reply.OutcomeUnknownName, Why: fmt.Sprintf("the plan has no zone named %q", name), Holds: []reply.Hold{}})
		}
		named[name] = true
	}
	for _, z := range d.watcher.InService {
		switch _, takes := z.Plan.Takes(r.Mode); {
		case r.Zones != nil && !named[z.Plan.Name]:
		case r.Barred[z.Plan.Name] != "":
			code, list.Bad = reply.ModeRefused, append(list.Bad, reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeRefused, Why: r.Barred[z.Plan.Name], Holds: []reply.Hold{}})
		case takes && (r.Zones != nil || z.HasChoice()):
			list.Zones = append(list.Zones, z)
		case describe.MissesOut(z, r.Mode):
			list.Missed = append(list.Missed, z)
		case r.Zones != nil:
			list.Bad = append(list.Bad, reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeLacksMode, Why: describe.WhyNot(z, r.Mode), Holds: []reply.Hold{}})
		}
	}
	if len(list.Zones) > 0 && r.DespiteHolds && plan.ForFire(r.Mode) && !slices.ContainsFunc(list.Zones, r.mayWaitForHolds) {
		return list, reply.Refuse(reply.BadRequest, "no hold stops %s, so leave despite_holds out", r.Mode)
	}
	if len(list.Zones) > 0 {
		return list, nil
	}
	reasons := list.WhyBad()
	if r.Zones == nil && len(r.Barred) == 0 {
		reasons = []string{fmt.Sprintf("no feeder can be ordered into a mode %q", r.Mode)}
	}
	return list, reply.Refuse(code, "%s", strings.Join(append(reasons, describe.WhyLeftOut(list.Missed, r.Mode)...), ". "))
}

// mayWaitForHolds reports whether a zone has any mode from which the way to the request's restores reclosing.
func (r ModeRequest) mayWaitForHolds(z *picture.Zone) bool {
	to, _ := z.Plan.Takes(r.Mode)
	for i := range z.Plan.Modes {
		if z.Plan.Modes[i].Kind == plan.Ordered && leader.RestoresReclosing(z.Plan, i+1, to) {
			return true
		}
	}
	return false
}

// AnyTakes reports whether the plan lets any zone take an order.
func (d *Client) AnyTakes(r ModeRequest) bool {
	_, err := d.ListFor(r)
	return err == nil
}

// WhyBad says why each of the other names is passed over.
func (l OrderList) WhyBad() (reasons []string) {
	for _, bad := range l.Bad {
		reasons = append(reasons, bad.Why)
	}
	return reasons
}
