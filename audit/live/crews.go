package live

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file has what a control room does around an order: previews, holds by name, and going on without a relay.

func previewCall(z *spec.Zone) diary.Entry {
	return diary.Entry{Op: "preview", Path: "GET /zones/" + z.Name + "/mode?mode=" + fastTrip}
}

// preview wants the plan's moves listed. The checker sees to it that none is made.
func (o *operator) preview(ctx context.Context) {
	o.insist(ctx, spec.Normal)
	for _, z := range o.plan.Zones {
		var due, given []string
		for _, move := range z.Mode(fastTrip).Moves {
			due = append(due, fmt.Sprint(z.Relays[move.Relay].Name, " ", move.To))
		}
		answer := o.request(previewCall(z), "")
		if answer == nil && o.Short { // a busy machine may have caused an election
			answer = o.obtain(ctx, previewCall(z))
		}
		if answer != nil && len(answer.Zones) == 1 {
			for _, move := range answer.Zones[0].Moves {
				given = append(given, fmt.Sprint(move.Relay, " ", move.To))
			}
		}
		slices.Sort(due)
		slices.Sort(given)
		o.outcome("preview", slices.Compare(given, due), 0, "%s would move %v, and its plan %v", z.Name, given, due)
	}
}

// holdTogether has two crews hold a feeder. Neither's release, nor the loss of every agent, may undo the other's hold.
func (o *operator) holdTogether(ctx context.Context) {
	z := o.plan.Zones[0]
	const job = "ada"
	order := func(op, method, by string) (held bool) {
		path := method + " /zones/" + z.Name + "/hold?reason=work&by=" + by
		return o.obtain(ctx, diary.Entry{Op: op, Node: fmt.Sprint("z", z.Index), Says: job, Path: path}).Held
	}
	// The zone's log has the name, so it passes between the agents.
	ada := diary.Crew(job)
	heard := o.network.listen(ada)
	defer func() { o.outcome("datagrams private", heard(), 0, "datagrams with %q in the clear", ada) }()
	order("hold", "PUT", "Bo&id=bo")
	order(diary.Place, "PUT", ada+"&id="+job)
	// To the checker the feeder is held as before.
	order("hold", "DELETE", "Cy")
	o.try(o.inflict(ctx, failure{"kill", "agents", 0}))
	o.outcome("holds apart", bit(order(diary.Lift, "DELETE", ada)), 1, "holds on %s after one of two is released", z.Name)
	sleep(ctx, o.scale(time.Second))
	o.outcome("holds apart", bit(order("release", "DELETE", "Bo")), 0, "holds on %s after both are released", z.Name)
}

// switchAbnormally declares a feeder abnormal while it supplies a tie. That tie must return, and no other begin. A fast trip must come and go
// as on any day, and the record must say who did it all, though every agent and the API have been killed meanwhile.
func (o *operator) switchAbnormally(ctx context.Context) {
	const noHold = "abnormal is no hold"
	tie, z, since := o.switches()[0], o.plan.Zones[1], time.Now().Add(-time.Second).Format(time.RFC3339)
	say := func(op string, args ...string) {
		call := diary.Entry{Op: op, Node: fmt.Sprint("z", z.Index)}
		o.try(await(ctx, "ctl "+args[0], func() bool {
			answer := o.byCommand(ctx, call, o.ctl(append(args, z.Name, "--id", "SO-12", "--by", "Di", "--wait", "15s")...)...)
			return o.err != nil || answer != nil
		}))
	}
	o.supply(ctx, tie)
	say(diary.Declare, "abnormal")
	o.restore(ctx, tie)
	o.try(o.inflict(ctx, failure{"kill", "agents", 0}))
	o.throw(tie, spec.Open, false)
	o.outcome("busy refused", bit(o.ask(tie, spec.Away, "?wait=1s")), 0, "permits for %s while %s is abnormal", tie.Name, z.Name)
	o.work(ctx, tie, spec.Home)
	for _, mode := range []string{fastTrip, spec.Normal} {
		o.orderMode(z, mode, "15s")
		o.expectMode(ctx, noHold, z, z.Mode(mode))
		o.obtain(ctx, diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name})
	}
	say(diary.Undeclare, "release", "zone")
	o.try(o.inflict(ctx, failure{"kill", "api", 0}))
	o.expect(ctx, "actions listed", func() bool {
		var listed struct{ Actions []struct{ Did, ID string } }
		_, output := o.run(ctx, o.ctl("actions", "--from", since, "--by", "Di")...)
		return json.Unmarshal(output, &listed) == nil && fmt.Sprint(listed.Actions) == "[{abnormal SO-12} {release SO-12}]"
	}, "the record has that Di declared %s abnormal, and released that", z.Name)
}

// tag puts hot-line tags on a feeder. They must let a fast trip in, and keep it through an order for normal and the loss of every agent.
// The feeder must go back by itself once they are off.
func (o *operator) tag(ctx context.Context) {
	const check = "tag keeps fast trip"
	z := o.plan.Zones[0]
	set := func(on bool) {
		o.do(func() {
			for _, r := range o.relaysOf(z) {
				r.tagged = on
			}
		})
	}
	set(true)
	o.expect(ctx, check, func() bool {
		return o.obtain(ctx, diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}).Tagged != nil
	}, "%s shows its tags", z.Name)
	o.insist(ctx, fastTrip)
	o.outcome(check, bit(o.orderMode(z, spec.Normal, "2s")), 0, "orders for normal that finish while %s is tagged", z.Name)
	o.try(o.inflict(ctx, failure{"kill", "agents", 0}))
	sleep(ctx, o.scale(2*time.Second))
	o.expectMode(ctx, check, z, z.Mode(fastTrip))
	set(false)
	o.expectMode(ctx, check, z, z.Mode(spec.Normal))
	o.insist(ctx, spec.Normal)
}

// bypassAtRest bypasses a relay of a feeder that rests in fast trip, and has it back. The head must be refused.
func (o *operator) bypassAtRest(ctx context.Context) {
	z := o.plan.Zones[0]
	r := o.relaysOf(z)[z.Mode(fastTrip).Spares[0]]
	o.insist(ctx, fastTrip)
	o.ran(ctx, outcome{"bypass", 2, z.Relays[0].Name}, o.ctl("bypass", z.Relays[0].Name, "--wait", "15s")...)
	o.note(diary.Entry{Kind: diary.Bypass, Node: r.name, Value: 1})
	o.declare(ctx, "bypass", r)
	o.insist(ctx, spec.Normal)
	o.declare(ctx, "reinstate", r)
	o.note(diary.Entry{Kind: diary.Bypass, Node: r.name})
	o.insist(ctx, spec.Normal)
}

// declare gives bypass or reinstate until it succeeds.
func (o *operator) declare(ctx context.Context, verb string, r *relay, flags ...string) {
	o.try(await(ctx, "ctl "+verb, func() bool {
		return o.err != nil || o.byCommand(ctx, diary.Entry{Op: verb, Node: r.name}, append(o.ctl(verb, r.planned.Name, "--wait", "15s"), flags...)...) != nil
	}))
}

// bypass goes on without a relay that is cut off, there and back, while the agents fail. The bypass comes off the moment that it may.
func (o *operator) bypass(ctx context.Context) {
	z := o.plan.Zones[0]
	m := z.Mode(fastTrip)
	// Only a relay that moves can hold a change up.
	spares := slices.DeleteFunc(slices.Clone(m.Spares), func(i int) bool { return z.Defaults(m)[i] == len(z.Relays[i].Ladder) })
	for _, last := range []string{spec.Normal, fastTrip}[bit(o.Short):] {
		r := o.relaysOf(z)[spares[o.script.IntN(len(spares))]]
		o.try(o.begin("cut", r.name))
		o.note(diary.Entry{Kind: diary.Fail, Op: "cut", Node: r.name})
		o.orderMode(z, fastTrip, "1s")
		o.ran(ctx, outcome{"bypass", 2, z.Relays[0].Name}, o.ctl("bypass", z.Relays[0].Name, "--wait", "15s")...)
		o.note(diary.Entry{Kind: diary.Bypass, Node: r.name, Value: 1})
		o.declare(ctx, "bypass", r)
		o.insist(ctx, fastTrip)
		o.try(o.inflict(ctx, failure{"kill", "agents", o.scale(time.Second)}))
		o.insist(ctx, spec.Normal)
		o.insist(ctx, last)
		status, _ := o.run(ctx, o.ctl("reinstate", r.planned.Name, "--wait", "500ms")...)
		o.outcome("bypass", bit(status == 0), 0, "successes in reinstating %s while it is cut off", r.name)
		o.note(diary.Entry{Kind: diary.Heal, Op: "cut", Node: r.name})
		o.try(o.end("cut", r.name))
		o.declare(ctx, "reinstate", r)
		o.note(diary.Entry{Kind: diary.Bypass, Node: r.name})
		o.insist(ctx, spec.Normal)
	}
}

// loseBypass empties every disk while a relay is out. The relay answers meanwhile, as if it were in service.
// First the operator names it in beginning the zone, when no node remembers it. Then they forget to, and only relays' nodes do.
func (o *operator) loseBypass(ctx context.Context) {
	z, tie := o.plan.Zones[1], o.switches()[0]
	spares := slices.DeleteFunc(slices.Clone(z.Mode(fastTrip).Spares), func(i int) bool {
		return slices.Contains(z.Serving(tie.Index).Spares, i) || z.Defaults(z.Mode(fastTrip))[i] == len(z.Relays[i].Ladder)
	})
	passes, gateways := o.passes(ctx, z), slices.DeleteFunc(o.targets("everything"), func(node string) bool { return node[0] != 'r' })
	for _, named := range []bool{true, false} {
		r := o.relaysOf(z)[spares[o.script.IntN(len(spares))]]
		o.unplug(r.name)
		o.orderMode(z, fastTrip, "500ms")
		o.note(diary.Entry{Kind: diary.Bypass, Node: r.name, Value: 1})
		o.declare(ctx, "bypass", r)
		o.insist(ctx, fastTrip)
		o.boot(r.name)
		if named {
			o.unplug(gateways...)
			o.wipeAll()
			o.boot(gateways...)
			o.beginAgain(ctx, fastTrip, "--bypassed", r.planned.Name)
		} else {
			o.loseAll(ctx, fastTrip)
			o.outcome("bypass remembered", bit(o.orderMode(z, spec.Normal, "1s")), 0, "orders that finish before anyone has said whether %s is in service", r.name)
			o.declare(ctx, "bypass", r)
		}
		// With its passes back, in normal, the zone would lease and would supply a transfer.
		o.passAgain(ctx, passes)
		o.insist(ctx, spec.Normal)
		o.try(o.inflict(ctx, failure{"kill", "leaders", 0}))
		sleep(ctx, o.scale(2*spec.Fallback))
		o.throw(tie, spec.Open, false)
		o.outcome("bypass kept", bit(o.ask(tie, spec.Away, "?wait=1s")), 0, "permits for %s while %s is out", tie.Name, r.name)
		o.restore(ctx, tie)
		head := o.relaysOf(z)[0].name
		if !named {
			o.try(o.begin("cut", head))
			o.note(diary.Entry{Kind: diary.Fail, Op: "cut", Node: head})
		}
		o.declare(ctx, "reinstate", r)
		o.note(diary.Entry{Kind: diary.Bypass, Node: r.name})
		if !named {
			// The head's node has missed that, so the next log hears of a bypass that is over.
			o.wipeAll()
			o.note(diary.Entry{Kind: diary.Heal, Op: "cut", Node: head})
			o.try(o.end("cut", head))
			o.beginAgain(ctx, spec.Normal)
			o.declare(ctx, "reinstate", r, "--already")
		}
		o.insist(ctx, spec.Normal)
	}
}

// passes reads the digests of a zone's relays that have one.
func (o *operator) passes(ctx context.Context, z *spec.Zone) map[*relay]string {
	digests := map[*relay]string{}
	for _, r := range o.relaysOf(z) {
		if pass := o.obtain(ctx, diary.Entry{Op: "relay", Path: "GET /relays/" + r.planned.Name}).Pass; pass != "" {
			digests[r] = pass
		}
	}
	return digests
}

func (o *operator) passAgain(ctx context.Context, digests map[*relay]string) {
	for r, digest := range digests {
		o.note(diary.Entry{Kind: diary.Passed, Node: r.name})
		o.try(await(ctx, "the pass of "+r.name, func() bool {
			return o.err != nil || o.byCommand(ctx, diary.Entry{Op: "pass"}, o.ctl("pass", r.planned.Name, digest, "--wait", "15s")...) != nil
		}))
	}
}
