package ready

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// Modes is what a change of plan means for one feeder's ordered modes. They go by the names of their orders.
type Modes struct {
	// Kept are those in which it may stay, each with its relays' groups by their nodes' numbers.
	Kept map[string][]int `json:"kept,omitempty"`
	// Renumbered are those that the new plan lacks, or numbers otherwise.
	Renumbered []string `json:"renumbered,omitempty"`
}

// Keeps reports whether a feeder may be in a mode throughout.
func (g *Gate) Keeps(zone, mode string) bool {
	return mode == plan.Normal || g.Modes[zone].Kept[mode] != nil
}

// StaysForFire reports whether a feeder may keep a mode for fire. It then needs no waiver for any other order, and gets none,
// since that would only restore its reclosing.
func (g *Gate) StaysForFire(zone, mode string) bool { return plan.ForFire(mode) && g.Keeps(zone, mode) }

// Change is a checksum of the new plan and of what that means for the modes. Every step has the same.
func (g *Gate) Change() uint64 { return uint64(crc32.ChecksumIEEE(fmt.Append(nil, g.To, g.Modes))) }

const orWaive = "To hold it in normal until the change is over, copy each API's folder and give: epochrelay ctl mode normal --for-rollout --id ID FEEDER..."

// judgeByRelays takes out of the zones' summaries a change of mode that a lost rollout keeps from ending, since
// fenced nodes tell their agents nothing. The relays' own readings then say whether the feeder is at rest.
//
// After a restore, a zone may be unable to learn or to change its mode, since its relays' nodes are fenced or stopped. Each
// relay must then be on its default in normal, or in a mode that the feeder may keep.
//
//reference:rollout What each step checks
func (s *survey) judgeByRelays(ctx context.Context) error {
	var changing []*describe.Summary
	for i := range s.zones {
		if s.zones[i].Change != nil && !s.committed() {
			changing = append(changing, &s.zones[i])
		}
	}
	return each(changing, func(z *describe.Summary) error {
		gateways, err := s.gatewaysOf(ctx, z.Name)
		unread := func(g picture.Gateway) bool {
			return z.Change.Step == "reading" && !g.Answers && slices.Contains(s.Unseen, g.Node)
		}
		cutOff := slices.ContainsFunc(gateways, s.hasLostFence) || slices.ContainsFunc(gateways, unread)
		heard := slices.DeleteFunc(gateways, func(g picture.Gateway) bool { return !g.Answers })
		if cutOff && onDefaults(heard) == len(heard) {
			z.Change = nil
		}
		return err
	})
}

// committed reports whether a relay may have been loaded, or the grid changed.
func (g *Gate) committed() bool { return g.Needs == Stopped && !g.Turning }

// atRest objects to a zone whose relays do not all fall back to defaults that the order was proven for.
func (s *survey) atRest(z *describe.Summary) {
	ordered := plan.Normal
	if z.OrderedMode != nil {
		ordered = *z.OrderedMode
	}
	waitsForSwitch := slices.ContainsFunc(z.Shortfalls, func(f achieved.Shortfall) bool { return f.Code == achieved.Switch })
	inSwitchsMode := z.Mode != nil && *z.Mode != plan.Normal && (ordered == plan.Normal || waitsForSwitch)
	keptByHolds := inSwitchsMode && z.Holds > 0 && slices.Contains(z.Modes, *z.Mode)
	// A fenced gateway follows no later order, and an order is no reason to stop where there is no way back.
	committed := s.committed()
	switch {
	case z.Change != nil && committed:
	case len(z.Abnormal) > 0 && committed:
	case len(z.Abnormal) > 0:
		s.object("%s is declared abnormal (%s), and no change of plan is proven for that", z.Name, z.Abnormal[0].ID)
	case z.Change != nil:
		s.object("%s has not finished changing to %s", z.Name, z.Change.To)
	case keptByHolds:
		s.object("%s stays in %s only because it is held: wait until its holds are released", z.Name, *z.Mode)
	case z.Bypassed != "":
		s.object("%s has %s declared out", z.Name, z.Bypassed)
	case z.Tallies != nil && z.Local > 0:
		s.object("%s has a relay in local control, or on an unexpected group", z.Name)
	case inSwitchsMode:
		s.object("%s is in %s, and a rollout starts in normal", z.Name, *z.Mode)
	case !committed && z.OrderedMode != nil:
		s.followsOrders(z, ordered)
	}
}

// followsOrders objects if the change would keep a feeder from following an order, unless an operator has waived that, or would lose one.
func (s *survey) followsOrders(z *describe.Summary, ordered string) {
	waived := slices.ContainsFunc(z.Orders, func(o describe.ZoneOrder) bool { return o.ForRollout && o.State != describe.OrderOverdue })
	awaited := slices.DeleteFunc(slices.Clone(z.Orders), func(o describe.ZoneOrder) bool {
		return waived || o.Mode == ordered || o.Mode == plan.Normal || o.State == describe.OrderOverdue || !slices.Contains(z.Modes, o.Mode)
	})
	due := slices.IndexFunc(awaited, func(o describe.ZoneOrder) bool { return o.IsDue(time.Now()) })
	switch {
	case !s.Keeps(z.Name, ordered) && s.Needs == Stopped:
		s.object("%s was ordered into %s as its agents stopped, and cannot keep that through this change: abandon it, and start again", z.Name, ordered)
	case !s.Keeps(z.Name, ordered):
		s.object("%s is in %s, and cannot keep that through this change. "+orWaive, z.Name, ordered)
	case len(awaited) > 0 && !s.StaysForFire(z.Name, ordered):
		s.object("%s could not follow the standing order %s while its agents are stopped. "+orWaive, z.Name, awaited[0].ID)
	case due >= 0:
		s.object("the standing order %s is due on %s within the hour, and no feeder follows an order while its agents are stopped: wait until it has started", awaited[due].ID, z.Name)
	case slices.Contains(s.Modes[z.Name].Renumbered, z.PlainOrder):
		s.object("%s has an order with no id for %s, which the new plan could not read: give it again with an id, and replace it with another order that has none", z.Name, z.PlainOrder)
	}
}

// expectKept gives a feeder's gateways the defaults of a kept mode, if more of its relays are on those than on normal's.
// The relays are asked, since an API that has restarted knows no stopped zone's mode.
func (s *survey) expectKept(zone string, gateways []picture.Gateway) {
	for _, mode := range slices.Sorted(maps.Keys(s.Modes[zone].Kept)) {
		inMode := slices.Clone(gateways)
		for i := range inMode {
			inMode[i].Default = plan.Group(s.Modes[zone].Kept[mode][inMode[i].Node.Index()])
		}
		if onDefaults(inMode) > onDefaults(gateways) {
			copy(gateways, inMode)
		}
	}
}

func onDefaults(gateways []picture.Gateway) (count int) {
	for _, g := range gateways {
		if g.Group != nil && *g.Group == g.Default {
			count++
		}
	}
	return count
}
