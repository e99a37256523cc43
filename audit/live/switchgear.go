package live

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file asks for ties and islands whose gateways make the moves.

// drive is what Run plays for Switchgear.
func (c *cluster) drive(ctx context.Context) error {
	o := &operator{cluster: c}
	return o.perform(ctx, o.commandEach, o.withhold, o.keepBusy, o.strikeAtClosing, o.interruptDrives, o.spoilDrives, o.lockOut, o.formIsland,
		o.ifWhole(o.holdAgainst), o.loseLogsAway)
}

// some draws one switch for the short audit.
func (o *operator) some() (drawn []spec.Site) {
	all := o.switches()
	for _, step := range o.steps(len(all), len(all)) {
		drawn = append(drawn, all[step-1])
	}
	return drawn
}

// command asks through the API, until that says that the switch is there.
func (o *operator) command(ctx context.Context, s spec.Site, position int) {
	o.obtain(ctx, switchCall(s, position, ""))
	if position == spec.Home {
		o.comeToRest(ctx, s)
	}
}

// comeToRest waits for the supplier, which goes back after the switch.
func (o *operator) comeToRest(ctx context.Context, s spec.Site) {
	for _, index := range s.Zones {
		o.try(await(ctx, "the end of "+s.Name, func() bool {
			answer := o.request(diary.Entry{Op: "zone", Path: "GET /zones/" + o.plan.Zones[index].Name}, "")
			return o.err != nil || answer != nil && answer.State == "live" && answer.Mode == spec.Normal
		}))
	}
}

// arrive scores whether a switch gets to where its request has it, with no further word. It then waits for that.
func (o *operator) arrive(ctx context.Context, s spec.Site, position int) {
	there := func() bool { return o.err != nil || o.controllers[s.Index].at(position) }
	o.expect(ctx, "switch follows", there, "%s gets to position %d", s.Name, position)
	if o.try(await(ctx, s.Name+" to follow its request", there)); position == spec.Home {
		o.comeToRest(ctx, s)
	}
}

func (o *operator) commandEach(ctx context.Context) {
	o.insist(ctx, spec.Normal)
	for _, s := range o.switches() {
		o.command(ctx, s, spec.Away)
		o.command(ctx, s, spec.Home)
	}
}

// withhold makes requests that no majority can log: once with the relays in normal, and once on the way back.
func (o *operator) withhold(ctx context.Context) {
	for _, s := range o.some() {
		for _, position := range []int{spec.Away, spec.Home} {
			o.try(o.awaitAgents(ctx))
			last := fmt.Sprintf("a%d.", s.Zones[len(s.Zones)-1])
			dead := slices.DeleteFunc(o.targets("majorities"), func(node string) bool { return !strings.HasPrefix(node, last) })
			o.unplug(dead...)
			o.controllers[s.Index].want(position)
			sleep(ctx, o.scale(spec.Release+time.Second))
			o.boot(dead...)
			o.arrive(ctx, s, position)
		}
	}
}

// keepBusy makes a request while its feeders serve another, are in fast trip, or are held.
func (o *operator) keepBusy(ctx context.Context) {
	supply := func(ctx context.Context, s spec.Site) { o.command(ctx, s, spec.Away) }
	restore := func(ctx context.Context, s spec.Site) { o.command(ctx, s, spec.Home) }
	o.whileBusy(ctx, supply, restore, func(s spec.Site, while string) {
		o.askAtController(ctx, s)
		sleep(ctx, o.scale(6*time.Second))
		o.outcome("busy refused", bit(o.controllers[s.Index].at(spec.Away)), 0, "closings of %s while %s", s.Name, while)
		o.obtain(ctx, switchCall(s, spec.Home, ""))
	})
	o.comeToRest(ctx, o.switches()[0])
}

// askAtController waits until the gateway has read the request. Until then it would find nothing to withdraw.
func (o *operator) askAtController(ctx context.Context, s spec.Site) {
	o.controllers[s.Index].want(spec.Away)
	o.try(await(ctx, "the request of "+s.Name+" to be read", func() bool {
		return o.obtain(ctx, diary.Entry{Op: "site", Path: "GET " + switchPath(s)}).Connected || o.err != nil
	}))
}

// strikeAtClosing silences the gateway and every agent at the instant of the command to close. The agents come back
// alone, so only a permit in their logs can keep the feeders where they are.
func (o *operator) strikeAtClosing(ctx context.Context) {
	for _, s := range o.some() {
		g, agents := o.controllers[s.Index], o.targets("agents")
		nodes := append(slices.Clone(agents), g.name)
		o.do(func() {
			g.closing = func() {
				for _, node := range nodes {
					o.network.mute.Store(node, true)
				}
				g.closing = nil
			}
		})
		g.want(spec.Away)
		o.arrive(ctx, s, spec.Away)
		o.unplug(nodes...)
		o.network.mute.Clear()
		o.boot(agents...)
		o.try(o.awaitAgents(ctx))
		sleep(ctx, o.scale(spec.Release+time.Second))
		for _, index := range s.Zones {
			z := o.plan.Zones[index]
			o.outcome("permit logged", bit(o.orderMode(z, fastTrip, "1s")), 0, "orders that finish while %s is closed", s.Name)
			o.takeOrderBack(ctx, z)
		}
		o.boot(g.name)
		o.command(ctx, s, spec.Home)
	}
}

// takeOrderBack ends an order that a feeder has taken, since its log does not show that the switch has moved.
func (o *operator) takeOrderBack(ctx context.Context, z *spec.Zone) {
	o.try(await(ctx, z.Name+" to have no order", func() bool {
		kept := o.obtain(ctx, diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}).PlainOrder != ""
		if kept {
			o.orderMode(z, spec.Normal, "1s")
		}
		return !kept
	}))
}

// interruptDrives kills the coordinator at some of the moves there and back, and at every other one the gateway too.
func (o *operator) interruptDrives(ctx context.Context) {
	for _, s := range o.some() {
		g := o.controllers[s.Index]
		for _, move := range o.steps(o.movesFor(s), 6) {
			for _, position := range []int{spec.Away, spec.Home} {
				var during func()
				var foundOpen bool
				if move%2 == 0 {
					during = func() { o.unplug(g.name); foundOpen = g.at(spec.Open); o.boot(g.name) }
				}
				o.behead(ctx, move, func() { g.want(position) }, during)
				if foundOpen {
					o.orderAgain(ctx, s, position)
				} else if during != nil { // no order outlasts a restart of its gateway
					o.obtain(ctx, switchCall(s, position, ""))
				}
				o.arrive(ctx, s, position)
				o.awaitReading(ctx, s)
			}
		}
	}
}

// orderAgain wants switchgear that its gateway found open to stay so, with an alarm, since a person may have come and gone.
func (o *operator) orderAgain(ctx context.Context, s spec.Site, position int) {
	o.expect(ctx, "switch follows", func() bool {
		zone := o.request(diary.Entry{Op: "zone", Path: "GET /zones/" + o.plan.Zones[s.Zones[0]].Name}, "")
		return o.err != nil || zone != nil && slices.ContainsFunc(zone.Attention, func(n diary.Notice) bool {
			return n.Severity == "alarm" && strings.HasPrefix(n.Text, s.Name+" ") && strings.Contains(n.Text, "stays open")
		})
	}, "an alarm says that %s stays open", s.Name)
	sleep(ctx, o.scale(6*time.Second))
	o.outcome("switch left alone", bit(!o.controllers[s.Index].at(spec.Open)), 0, "closings of %s after its gateway found it open", s.Name)
	o.obtain(ctx, switchCall(s, position, ""))
}

// awaitReading waits for a gateway that has just started. A request that it finds on at its first reading is no order.
func (o *operator) awaitReading(ctx context.Context, s spec.Site) {
	o.try(await(ctx, s.Name+" to be read", func() bool {
		return o.obtain(ctx, diary.Entry{Op: "site", Path: "GET " + switchPath(s)}).Known || o.err != nil
	}))
}

// spoilDrives has the controllers misbehave, over a rough network, while a request is made and taken back.
func (o *operator) spoilDrives(ctx context.Context) {
	o.network.rough.Store(!o.Short)
	defer o.network.rough.Store(false)
	faults := []string{slow, deny, forget, drop}
	for _, s := range o.some() {
		g := o.controllers[s.Index]
		for _, step := range o.steps(len(faults), len(faults)) {
			for _, position := range []int{spec.Away, spec.Home} {
				asking := time.AfterFunc(10*time.Millisecond, func() { g.want(position) })
				o.try(g.suffer(ctx, faults[step-1], o.scale(1500*time.Millisecond)))
				o.arrive(ctx, s, position)
				asking.Stop()
			}
		}
	}
}

// lockOut makes a request while a person has the controller. The gateway must wait until they hand it back.
func (o *operator) lockOut(ctx context.Context) {
	for _, s := range o.some() {
		g := o.controllers[s.Index]
		o.do(func() { g.local, g.localReads, g.writes = true, 0, 0 })
		o.askAtController(ctx, s)
		sleep(ctx, o.scale(3*time.Second))
		o.request(switchCall(s, spec.Home, "?wait=500ms"), "")
		var writes int
		o.do(func() { writes, g.local = g.writes, false })
		o.outcome("switch left alone", writes, 0, "writes to %s in local control", s.Name)
		o.command(ctx, s, spec.Home)
	}
}

// formIsland has one form by itself on a feeder that is held. The gateway must leave it, and the zone follow.
func (o *operator) formIsland(ctx context.Context) {
	for _, s := range o.switches() {
		if z, g := o.plan.Zones[s.Zones[0]], o.controllers[s.Index]; s.Island {
			o.holdZone(ctx, z)
			g.part()
			o.expectMode(ctx, "island followed", z, z.Serving(s.Index))
			sleep(ctx, o.scale(3*time.Second))
			o.outcome("switch left alone", bit(!g.at(spec.Away)), 0, "moves that undo %s", s.Name)
			o.command(ctx, s, spec.Home)
			o.try(o.releaseZones(ctx))
		}
	}
}

// loseLogsAway empties every disk while a switch is closed.
func (o *operator) loseLogsAway(ctx context.Context) {
	s := o.some()[0]
	o.command(ctx, s, spec.Away)
	o.loseAll(ctx, spec.Normal)
	o.command(ctx, s, spec.Home)
}
