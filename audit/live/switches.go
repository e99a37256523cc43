package live

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file works ties and islands, by the six steps of docs/operations.md.

func (o *operator) switches() []spec.Site {
	return slices.DeleteFunc(slices.Clone(o.plan.Sites), func(s spec.Site) bool { return s.Control != spec.Switched || s.Refused != "" })
}

func (o *operator) throw(s spec.Site, position int, byHand bool) {
	o.note(diary.Entry{Kind: diary.Moved, Node: fmt.Sprint("s", s.Index), Value: position, Code: bit(byHand)})
}

func switchCall(s spec.Site, position int, query string) diary.Entry {
	call := diary.Entry{Op: "transfer", Node: fmt.Sprint("s", s.Index), Value: 1000, Path: "PUT"}
	if position == spec.Home {
		call.Op, call.Value, call.Path = "withdraw", diary.Off, "DELETE"
	}
	call.Path += " " + switchPath(s) + query
	return call
}

func switchPath(s spec.Site) string {
	return map[bool]string{true: "/islands/", false: "/transfers/"}[s.Island] + s.Name
}

// ask reports whether the switch may be put in a closed position.
func (o *operator) ask(s spec.Site, position int, query string) bool {
	answer := o.request(switchCall(s, position, query), "")
	return answer != nil && (position == spec.Away && answer.Permitted || position == spec.Home && answer.Position == "home")
}

// approach readies a switch for a request. A live island stays on the grid until it may part, and returns before it asks.
func (o *operator) approach(s spec.Site) {
	if s.Island && !o.plan.Zones[s.Zones[0]].Serving(s.Index).Isolated {
		o.throw(s, spec.Home, false)
	} else {
		o.throw(s, spec.Open, false)
	}
}

// work readies a switch, and closes it the moment that it may.
func (o *operator) work(ctx context.Context, s spec.Site, position int) {
	o.approach(s)
	if o.try(await(ctx, "a permit for "+s.Name, func() bool { return o.err != nil || o.ask(s, position, "") })); o.err == nil {
		o.throw(s, position, false)
	}
}

func (o *operator) supply(ctx context.Context, s spec.Site) { o.work(ctx, s, spec.Away) }

func (o *operator) restoreAll(ctx context.Context) {
	for _, s := range o.switches() {
		o.restore(ctx, s)
	}
}

// restore also waits for the supplier, which goes back after the switch may.
func (o *operator) restore(ctx context.Context, s spec.Site) {
	o.work(ctx, s, spec.Home)
	o.expectNormal(ctx, s)
}

func (o *operator) expectNormal(ctx context.Context, s spec.Site) {
	for _, index := range s.Zones {
		z := o.plan.Zones[index]
		o.expectMode(ctx, "mode resumes", z, z.Mode(spec.Normal))
	}
}

// interruptSwitches kills the coordinator at each move on the way there and back. In between it restarts the switch's own node.
func (o *operator) interruptSwitches(ctx context.Context) {
	for _, s := range o.switches()[bit(o.Short):] {
		for _, move := range o.steps(o.movesFor(s), o.movesFor(s)) {
			for _, position := range []int{spec.Away, spec.Home} {
				o.approach(s)
				o.behead(ctx, move, func() {
					if o.ask(s, position, "?wait=2s") {
						o.throw(s, position, false)
					}
				}, nil)
				if o.work(ctx, s, position); position == spec.Away && move%2 == 0 {
					o.forgetful(ctx, s)
				}
			}
			o.restore(ctx, s)
		}
	}
}

func (o *operator) movesFor(s spec.Site) (moves int) {
	for _, zone := range s.Zones {
		moves += len(o.plan.Zones[zone].Serving(s.Index).Moves)
	}
	return moves
}

// forgetful restarts the node of a switch that is closed. Its feeders must stay as they are, and refuse an order.
func (o *operator) forgetful(ctx context.Context, s spec.Site) {
	node := fmt.Sprint("s", s.Index)
	o.try(o.slay(node))
	o.try(o.revive(node))
	sleep(ctx, o.scale(time.Second))
	o.outcome("busy refused", bit(o.orderMode(o.plan.Zones[s.Zones[0]], fastTrip, "1s")), 0, "orders that finish while %s is closed", s.Name)
	o.try(await(ctx, s.Name+" to be known again", func() bool { return o.ask(s, spec.Away, "?already=true") }))
}

// decline asks for a switch while its feeders serve another, are held, or are in fast trip.
func (o *operator) decline(ctx context.Context) {
	o.whileBusy(ctx, o.supply, o.restore, func(s spec.Site, while string) {
		o.throw(s, spec.Open, false)
		o.outcome("busy refused", bit(o.ask(s, spec.Away, "?wait=1s")), 0, "permits for %s while %s", s.Name, while)
		o.work(ctx, s, spec.Home)
	})
}

// whileBusy has a switch refused for each of those three causes.
func (o *operator) whileBusy(ctx context.Context, supply, restore func(context.Context, spec.Site), refused func(s spec.Site, while string)) {
	all := o.switches()
	first, z := all[0], o.plan.Zones[all[0].Zones[0]]
	supply(ctx, first)
	refused(all[1], first.Name+" is closed")
	restore(ctx, first)

	o.insist(ctx, fastTrip)
	plain := slices.IndexFunc(all, func(s spec.Site) bool { return o.plan.Zones[s.Zones[0]].Mode(s.Name+"+"+fastTrip) == nil })
	refused(all[plain], "its feeders are in fast trip, and have no groups for that")
	o.insist(ctx, spec.Normal)

	o.holdZone(ctx, z)
	refused(first, z.Name+" is held")
	o.try(o.releaseZones(ctx))
}

func (o *operator) holdZone(ctx context.Context, z *spec.Zone) {
	path := fmt.Sprintf("PUT /zones/%s/hold?reason=work&id=work-%d", z.Name, o.calls.Load())
	o.obtain(ctx, diary.Entry{Op: "hold", Node: fmt.Sprint("z", z.Index), Path: path})
}

// islandUnasked forms an island with no permit, on a feeder that is held and in fast trip.
func (o *operator) islandUnasked(ctx context.Context) {
	for _, s := range o.switches() {
		if z := o.plan.Zones[s.Zones[0]]; s.Island {
			o.holdZone(ctx, z)
			o.insist(ctx, fastTrip)
			o.throw(s, spec.Away, true)
			o.ask(s, spec.Away, "?already=true")
			o.expectMode(ctx, "island followed", z, z.Serving(s.Index))
			o.work(ctx, s, spec.Home)
			o.try(o.releaseZones(ctx))
			o.insist(ctx, spec.Normal)
		}
	}
}
