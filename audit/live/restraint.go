package live

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file tempts feeders with modes to do what they must not. Only the whole audit has time for it.

// holdAgainst holds a feeder whose switch has been asked for: once while a person keeps it from using its permit, and then at moments in the change.
func (o *operator) holdAgainst(ctx context.Context) {
	for _, s := range o.switches() {
		g, z := o.controllers[s.Index], o.plan.Zones[s.Zones[0]]
		for round := range 4 {
			if round == 0 {
				o.do(func() { g.local = true })
				o.askAtController(ctx, s)
				sleep(ctx, time.Second)
			} else {
				g.want(spec.Away)
				sleep(ctx, o.script.below(150*time.Millisecond))
			}
			o.holdZone(ctx, z)
			o.do(func() { g.local = false })
			if round == 1 {
				o.try(o.inflict(ctx, failure{"kill", "leaders", 0}))
			}
			sleep(ctx, 1500*time.Millisecond)
			o.askAtController(ctx, s)
			o.command(ctx, s, spec.Home)
			o.try(o.releaseZones(ctx))
		}
	}
}

// releaseBackwards has people put a feeder into fast trip by hand. Its relays are released in that same order, which is the reverse of the way back.
func (o *operator) releaseBackwards(ctx context.Context) {
	z := o.plan.Zones[0]
	moves, relays := z.Mode(fastTrip).Moves, o.relaysOf(z)
	for _, move := range moves {
		relays[move.Relay].visit(ctx, move.To, 300*time.Millisecond)
	}
	sleep(ctx, 2*time.Second)
	o.orderMode(z, spec.Normal, "1s")
	for i, move := range moves {
		r := relays[move.Relay]
		o.try(await(ctx, "the release of "+r.name, func() bool {
			answer := o.request(diary.Entry{Op: "release", Node: r.name, Path: "DELETE /relays/" + r.planned.Name + "/hold?wait=300ms"}, "")
			return o.err != nil || answer != nil && answer.PutBack != "refused"
		}))
		if i == len(moves)/2 {
			o.try(o.inflict(ctx, failure{"kill", "leaders", 0}))
		}
	}
	o.expectMode(ctx, "mode resumes", z, z.Mode(spec.Normal))
	o.insist(ctx, spec.Normal)
}

// loseMidChange empties every disk while an order for all feeders is stalled in one, and begins them with no mode before it states one.
func (o *operator) loseMidChange(ctx context.Context) {
	z := o.plan.Zones[0]
	moves := z.Mode(fastTrip).Moves
	r := o.relaysOf(z)[moves[len(moves)/2].Relay]
	o.unplug(r.name)
	o.request(diary.Entry{Op: "mode", Says: fastTrip, Path: "PUT /mode?wait=2s"}, fmt.Sprintf(`{"mode":%q}`, fastTrip))
	o.wipeAll()
	o.boot(r.name)
	sleep(ctx, 3*time.Second)
	o.byCommand(ctx, diary.Entry{Op: "begin", Value: 1}, o.ctl("begin", "--all", "--wait", "15s")...)
	sleep(ctx, 3*time.Second)
	o.try(o.giveBegin(ctx, spec.Normal, true))
	o.try(o.releaseZones(ctx))
	o.insist(ctx, spec.Normal)
}

// restoreDisks puts every agent's folder back from a copy that was made before an order.
func (o *operator) restoreDisks(ctx context.Context) {
	agents := o.targets("agents")
	o.unplug(agents...)
	o.try(os.CopyFS(o.path("old-disks"), os.DirFS(o.path("disks"))))
	o.boot(agents...)
	o.insist(ctx, fastTrip)
	for _, node := range agents {
		o.try(o.begin("roll back", node))
	}
	o.note(diary.Entry{Kind: diary.Lost})
	for _, node := range agents {
		o.try(o.revive(node))
	}
	o.beginAgain(ctx, "")
	o.insist(ctx, spec.Normal)
}

// ifWhole leaves chapters out of the short audit.
func (o *operator) ifWhole(chapters ...func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		for _, chapter := range chapters {
			if !o.Short && o.err == nil {
				chapter(ctx)
			}
		}
	}
}
