package live

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file changes modes by docs/operations.md, and interrupts the changes.

// modesScenario has an island that parts through an outage in the short audit, and live in the whole one.
const modesScenario = `duration = "1s"
grid = {profile = "mixed", feeders = 2, relays = 20, sites = 6, seed = 7, fire_risk = 1, islands = 0.5, dead_transfer = %t}
`

const fastTrip = "fast-trip"

// dispatch is what Run plays for Modes.
func (c *cluster) dispatch(ctx context.Context) error {
	o := &operator{cluster: c}
	return o.perform(ctx, o.restoreAll, o.spoilProof, o.preview, o.holdTogether, o.orderAll, o.reverse, o.interruptOrders, o.stall,
		o.interruptSwitches, o.decline, o.switchAbnormally, o.tag, o.islandUnasked, o.overrule, o.bypassAtRest, o.bypass, o.loseBypass, o.loseLogs,
		o.ifWhole(o.restoreDisks, o.loseMidChange, o.releaseBackwards))
}

// perform plays chapters on the mixed feeders, among their clients.
func (o *operator) perform(ctx context.Context, chapters ...func(context.Context)) error {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o.startClients(ctx, &clients)
	for _, chapter := range chapters {
		if o.err == nil {
			chapter(ctx)
		}
	}
	if o.err == nil && !o.Short && sleep(ctx, spec.Patience) {
		o.note(diary.Entry{Kind: diary.Settled})
		sleep(ctx, spec.Fallback)
		o.note(diary.Entry{Kind: diary.Whole, Op: string(o.Part)})
	}
	return errors.Join(o.err, ctx.Err())
}

// orderMode reports whether a zone has finished within the wait.
func (o *operator) orderMode(z *spec.Zone, name, wait string) bool {
	call := diary.Entry{Op: "mode", Node: fmt.Sprint("z", z.Index), Says: name, Path: "PUT /zones/" + z.Name + "/mode?wait=" + wait}
	return o.request(call, fmt.Sprintf(`{"mode":%q}`, name)) != nil
}

// insist orders a mode for every feeder with ctl, until that says that it is done.
func (o *operator) insist(ctx context.Context, name string) {
	o.try(await(ctx, "the order for "+name, func() bool {
		return o.err != nil || o.byCommand(ctx, diary.Entry{Op: "mode", Says: name}, o.ctl("mode", name, "--all", "--wait", "15s")...) != nil
	}))
}

func (o *operator) relaysOf(z *spec.Zone) []*relay {
	first := slices.IndexFunc(o.relays, func(r *relay) bool { return r.name == fmt.Sprintf("r%d.0", z.Index) })
	return o.relays[first : first+len(z.Relays)]
}

// expectMode scores whether a zone's relays get there with no further word.
func (o *operator) expectMode(ctx context.Context, check string, z *spec.Zone, m *spec.Mode) {
	o.expect(ctx, check, func() bool {
		var groups []int
		for _, r := range o.relaysOf(z) {
			groups = append(groups, r.active())
		}
		return z.In(m, groups)
	}, "%s gets to %s", z.Name, m.Name)
}

// ambush starts a change, and strikes at the very instant of one of its moves. It returns once both are over.
func (o *operator) ambush(ctx context.Context, move int, start, strike, then func()) {
	if o.err != nil {
		return
	}
	struck := make(chan struct{})
	watch := func(moved func()) {
		o.do(func() {
			for _, r := range o.relays {
				r.moved = moved
			}
		})
	}
	watch(func() {
		if move--; move == 0 {
			strike()
			close(struck)
		}
	})
	defer watch(nil)
	var asking sync.WaitGroup
	defer asking.Wait()
	// A request whose wait ran out may never take effect, and is to be repeated.
	for range time.Minute / spec.Patience {
		asking.Go(start)
		select {
		case <-struck:
			then()
			return
		case <-ctx.Done():
			return
		case <-time.After(spec.Patience):
		}
	}
	o.try(errors.New("a change of mode did not get as far as the move at which it was to be struck"))
}

// behead kills the leaders, or every agent, at one of a change's moves. during runs while they are dead.
func (o *operator) behead(ctx context.Context, move int, start, during func()) {
	o.try(o.awaitAgents(ctx))
	nodes := o.withNeighbours(o.targets([]string{"leaders", "agents"}[max(move%2, bit(during != nil))])...)
	o.ambush(ctx, move, start, func() {
		for _, node := range nodes {
			o.network.mute.Store(node, true)
		}
	}, func() {
		o.try(o.slay(nodes...))
		o.noteEach(diary.Entry{Kind: diary.Fail, Op: "kill"}, nodes)
		if sleep(ctx, o.script.below(500*time.Millisecond)); during != nil {
			during()
		}
		o.noteEach(diary.Entry{Kind: diary.Heal, Op: "kill"}, nodes)
		for _, node := range nodes {
			o.try(o.end("kill", node))
		}
	})
}

// steps draws the moves at which a change is struck.
func (o *operator) steps(moves, count int) []int {
	all := o.script.Perm(moves)[:min(moves, max(1, count*bit(!o.Short)))]
	for i := range all {
		all[i]++
	}
	return all
}

// neglect leaves the feeders with no coordinator for longer than P6 allows, and restarts gateways and relays meanwhile.
func (o *operator) neglect(ctx context.Context) {
	end := time.Now().Add(o.scale(spec.Release + time.Second))
	o.try(o.inflict(ctx, failure{"kill", "relays", o.scale(time.Second)}))
	o.try(o.restartRelays(ctx, 0))
	sleep(ctx, time.Until(end))
}

// orderAll goes there and back on a sound cluster, and stays there through the loss of everything else.
func (o *operator) orderAll(ctx context.Context) {
	o.insist(ctx, fastTrip)
	o.try(o.inflict(ctx, failure{"cut", "relays", o.scale(spec.Fallback + time.Second)}))
	o.insist(ctx, "fast-trip-head")
	o.insist(ctx, spec.Normal)
}

// reverse takes an order back in mid-change, over a rough network.
func (o *operator) reverse(ctx context.Context) {
	o.network.rough.Store(!o.Short)
	defer o.network.rough.Store(false)
	for _, z := range o.plan.Zones {
		for _, move := range o.steps(len(z.Mode(fastTrip).Moves), 3) {
			o.ambush(ctx, move, func() { o.orderMode(z, fastTrip, "5s") }, func() {}, func() { o.orderMode(z, spec.Normal, "5s") })
			o.insist(ctx, spec.Normal)
		}
	}
}

// interruptOrders kills the coordinator at each move of a change, and of the way back.
func (o *operator) interruptOrders(ctx context.Context) {
	z := o.plan.Zones[len(o.plan.Zones)-1]
	during := func() { o.neglect(ctx) }
	for _, move := range o.steps(len(z.Mode(fastTrip).Moves), len(z.Mode(fastTrip).Moves)) {
		for _, name := range []string{fastTrip, spec.Normal} {
			o.behead(ctx, move, func() { o.orderMode(z, name, "5s") }, during)
			o.expectMode(ctx, "mode resumes", z, z.Mode(name))
			during = nil
		}
	}
	o.insist(ctx, spec.Normal)
}

// stall cuts off a relay that must move.
func (o *operator) stall(ctx context.Context) {
	z := o.plan.Zones[0]
	for _, move := range o.steps(len(z.Mode(fastTrip).Moves), 2) {
		index := z.Mode(fastTrip).Moves[move-1].Relay
		r := o.relaysOf(z)[index]
		awaited := diary.Awaited{Name: r.planned.Name, MayBypass: slices.Contains(z.Mode(fastTrip).Spares, index)}
		o.try(o.begin("cut", r.name))
		o.note(diary.Entry{Kind: diary.Fail, Op: "cut", Node: r.name})
		o.orderMode(z, fastTrip, "1s")
		o.expect(ctx, "stall named", func() bool {
			answer := o.request(diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}, "")
			return answer != nil && answer.Change.Stalled && slices.Contains(answer.Change.WaitsFor, awaited)
		}, "%s is shown as waiting for %s", z.Name, r.name)
		o.expect(ctx, "stall stops reclosing", func() bool {
			return !slices.ContainsFunc(z.Mode(fastTrip).SideSteps, func(s spec.SideStep) bool {
				return s.Relay != index && z.Relays[s.Relay].Settings(o.relaysOf(z)[s.Relay].active()).Recloses()
			})
		}, "each relay of %s that has a side step stops reclosing without %s", z.Name, r.name)
		o.note(diary.Entry{Kind: diary.Heal, Op: "cut", Node: r.name})
		o.try(o.end("cut", r.name))
		o.expectMode(ctx, "mode resumes", z, z.Mode(fastTrip))
		o.insist(ctx, spec.Normal)
	}
}

// overrule has a person leave a relay on another mode's group. No order for a mode may undo that, and a release must.
func (o *operator) overrule(ctx context.Context) {
	z := o.plan.Zones[0]
	move := z.Mode(fastTrip).Moves[0]
	r := o.relaysOf(z)[move.Relay]
	r.visit(ctx, move.To, o.scale(spec.Fallback)+time.Second)
	o.awaitPerson(ctx, r)
	o.orderMode(z, "fast-trip-head", "500ms")
	o.orderMode(z, spec.Normal, "500ms")
	o.try(o.slay(r.name))
	o.try(o.revive(r.name))
	sleep(ctx, o.scale(3*time.Second))
	// With a change open, only the log can tell a new node and a new leader that the group is no move of the zone's.
	o.orderMode(z, fastTrip, "500ms")
	o.unplug(r.name)
	o.try(o.inflict(ctx, failure{"kill", "agents", 0}))
	o.boot(r.name)
	o.try(o.awaitAgents(ctx))
	o.orderMode(z, spec.Normal, o.scale(6*time.Second).String())
	o.takeBack(ctx, r)
	o.insist(ctx, spec.Normal)
	o.expectMode(ctx, "mode resumes", z, z.Mode(spec.Normal))
}

// takeBack releases a relay that a person has set.
func (o *operator) takeBack(ctx context.Context, r *relay) {
	o.try(await(ctx, "the release of "+r.name, func() bool {
		// One that comes before the new leader has heard the relay must be repeated.
		answer := o.byCommand(ctx, diary.Entry{Op: "release", Node: r.name}, o.ctl("release", "relay", r.planned.Name)...)
		return answer != nil && len(answer.Unconfirmed) == 0
	}))
}

func (o *operator) awaitPerson(ctx context.Context, r *relay) {
	o.try(await(ctx, r.name+" to be shown as a person's", func() bool {
		answer := o.request(diary.Entry{Op: "relay", Path: "GET /relays/" + r.planned.Name}, "")
		return answer != nil && (answer.Local || answer.Astray)
	}))
}

// loseLogs empties every disk: in fast trip, and then with a tie closed.
func (o *operator) loseLogs(ctx context.Context) {
	o.insist(ctx, fastTrip)
	o.loseAll(ctx, "")
	o.insist(ctx, fastTrip)
	o.insist(ctx, spec.Normal)
	if s := o.switches()[0]; !o.Short {
		o.supply(ctx, s)
		o.loseAll(ctx, spec.Normal)
		sleep(ctx, 2*time.Second)
		o.restore(ctx, s)
	}
}

// loseAll restarts the API too, so that only the field knows what has been.
func (o *operator) loseAll(ctx context.Context, confirmed string) {
	o.wipeAll()
	o.beginAgain(ctx, confirmed)
}

func (o *operator) wipeAll() {
	nodes := append(o.targets("agents"), o.targets("api")...)
	for _, node := range nodes {
		o.try(o.begin("wipe", node))
	}
	o.note(diary.Entry{Kind: diary.Lost})
	for _, node := range nodes {
		o.try(o.revive(node))
	}
}

func (o *operator) beginAgain(ctx context.Context, confirmed string, flags ...string) {
	if sleep(ctx, o.scale(3*time.Second)); o.err == nil {
		o.try(o.beginZones(ctx, confirmed, true, flags...))
		sleep(ctx, o.scale(2*time.Second))
		o.try(o.releaseZones(ctx))
	}
}
