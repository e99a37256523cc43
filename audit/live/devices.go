package live

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file makes devices misbehave in the ways that docs/devices.md allows for.

// What can be wrong with a device.
const (
	refuse = "refuse" // a relay turns down each selection, and takes its pulses
	deny   = "deny"   // it turns down every write
	forget = "forget" // it accepts a selection or a limit, and does nothing
	slow   = "slow"   // it acts that much later, within its bound
	drop   = "drop"   // its connection is cut

	// slowness is an inverter's.
	slowness = 450 * time.Millisecond
)

type device struct {
	*world
	name string
	failing
}

// failing is the part of a device that can go wrong.
type failing struct {
	port     server
	fault    string
	slowness time.Duration
	// pending are the writes that it has accepted and not yet acted on, and worker is for the first.
	pending []timer
	worker  *timer
}

// act carries out an accepted write, after any before it.
func (d *device) act(change func()) {
	switch {
	case d.fault != slow && len(d.pending) == 0:
		change()
	default:
		if d.worker == nil {
			d.worker = &timer{fire: d.work}
			d.timers = append(d.timers, d.worker)
		}
		d.pending = append(d.pending, timer{d.now + d.slowness, change})
		d.set(d.worker, d.pending[0].due)
	}
}

func (d *device) work() {
	if len(d.pending) == 0 {
		return
	}
	first := d.pending[0]
	if d.pending = d.pending[1:]; len(d.pending) > 0 {
		d.set(d.worker, d.pending[0].due)
	}
	first.fire()
}

// suffer gives a device a fault for a time. One that its gateway cannot write is out of contact.
func (d *device) suffer(ctx context.Context, fault string, length time.Duration) (err error) {
	if fault == drop {
		err = d.port.Stop()
	}
	mark := func(kind, now string) {
		d.do(func() {
			if d.fault = now; fault == deny || fault == drop {
				d.write(diary.Entry{Kind: kind, Op: fault, Node: d.name})
			}
		})
	}
	mark(diary.Fail, fault)
	sleep(ctx, length)
	mark(diary.Heal, "")
	if fault == drop {
		err = errors.Join(err, reopen(d.port))
	}
	return err
}

// misbehave takes the devices through their faults, each by itself, while nodes fail too.
func (o *operator) misbehave(ctx context.Context) error {
	var all errgroup.Group
	plague := func(d *device, faults ...string) {
		all.Go(func() (err error) {
			dice := o.dice("faults", d.name)
			for _, i := range dice.Perm(len(faults)) {
				// Most are sound at any time, so that the zone keeps moving.
				sleep(ctx, dice.below(o.scale(8*time.Second)))
				err = errors.Join(err, d.suffer(ctx, faults[i], dice.below(o.scale(3*time.Second))))
			}
			return err
		})
	}
	for _, r := range o.relays {
		plague(&r.device, refuse, deny, forget, slow, slow, drop)
	}
	for _, v := range o.inverters {
		plague(&v.device, deny, forget, slow, slow, drop)
	}
	all.Go(func() error {
		return o.meanwhile(ctx, 6*time.Second, failure{how: "kill", whom: "leaders"}, failure{how: "pause", whom: "relays"},
			failure{how: "kill", whom: "relays"}, failure{how: "deafen", whom: "leaders"})
	})
	return all.Wait()
}

// abandon leaves devices unwritable until their own timers must have acted. One inverter has
// its gateway restarted instead.
func (o *operator) abandon(ctx context.Context) error {
	var all errgroup.Group
	inverters := slices.Sorted(maps.Keys(o.inverters))
	o.restart(ctx, inverters[:bit(!o.Short)]...)
	defer o.fixSun(0)
	for i, name := range inverters[1:] {
		all.Go(func() error {
			return o.inverters[name].suffer(ctx, []string{deny, drop}[i%2], o.scale(spec.Release+time.Second))
		})
	}
	for i, r := range o.relays {
		all.Go(func() error { return r.suffer(ctx, []string{deny, drop}[i%2], o.scale(spec.Fallback+time.Second)) })
	}
	return all.Wait()
}

// jam has limited inverters take no write, and then the agents go. One is new, and has only the limit of its gateway's test,
// which that gateway's own requests would keep in force.
func (o *operator) jam(ctx context.Context) error {
	if o.Short {
		return nil
	}
	count := func(jammed bool) (limited int) {
		o.do(func() {
			for _, v := range o.inverters {
				v.jammed, limited = jammed, limited+bit(v.cap != diary.Unrestricted)
			}
		})
		return limited
	}
	exchange := func(restless bool) {
		v := o.inverters["s0"]
		o.halt(ctx, v.name)
		o.try(await(ctx, "the old inverter's limit to end", func() (ended bool) {
			o.do(func() { ended = v.cap == diary.Unrestricted })
			return ended
		}))
		v.own(0)
		o.do(func() { v.restless = restless })
		o.try(os.RemoveAll(o.path("disks", v.name)))
		o.boot(v.name)
	}
	allLimited := func() bool { return count(false) == len(o.inverters) }
	o.fixSun(200)
	defer o.fixSun(0)
	o.try(await(ctx, "every inverter to be limited", allLimited))
	exchange(true)
	o.try(await(ctx, "the new inverter to be tested", allLimited))
	count(true)
	sleep(ctx, spec.Fallback)
	o.outcome("unwritable freed", bit(count(true) > 0), 1, "some inverter is still limited when the agents go")
	agents := o.targets("agents")
	o.unplug(agents...)
	sleep(ctx, spec.Release)
	o.outcome("unwritable freed", count(false), 0, "inverters that are still limited, %v after the agents went", spec.Release)
	o.boot(agents...)
	o.recover(ctx, agents...)
	exchange(false)
	sleep(ctx, spec.Release) // by when its timer has passed the test
	o.fixSun(600)
	sleep(ctx, spec.Fallback) // a limit is lowered only once the output has followed a rise
	return ctx.Err()
}

// meddle has people take control of relays: one for long, and then all in haste. Owners limit their inverters.
func (o *operator) meddle(ctx context.Context) error {
	defer o.stray(ctx)()
	var people sync.WaitGroup
	var defaulted []*relay
	for _, v := range o.inverters {
		people.Go(func() {
			v.own(120)
			sleep(ctx, o.scale(spec.Fallback)+time.Second)
			o.outcome("owner wins", v.own(0), 0, "writes to %s over its owner's limit", v.name)
		})
	}
	for _, r := range o.relays {
		d := o.dice("person", r.name)
		wait, group := d.below(o.scale(6*time.Second)), 1+d.IntN(len(r.planned.Ladder))
		if group == len(r.planned.Ladder) {
			defaulted = append(defaulted, r)
		}
		people.Go(func() {
			sleep(ctx, wait)
			r.visit(ctx, group, d.below(o.scale(time.Second)))
		})
	}
	people.Wait()
	sleep(ctx, o.scale(spec.Fallback)) // until their groups have lapsed
	for _, r := range defaulted {
		o.releaseDefault(ctx, r)
	}
	o.slipBy(ctx)
	return ctx.Err()
}

// releaseDefault has a relay that a person has left on its default released, since that choice stays too.
func (o *operator) releaseDefault(ctx context.Context, r *relay) {
	o.try(await(ctx, "the release of "+r.name, func() bool {
		answer := o.request(diary.Entry{Op: "relay", Path: "GET /relays/" + r.planned.Name}, "")
		if answer != nil && answer.Local {
			o.askBack(r)
		}
		return answer != nil && !answer.Local
	}))
}

// askBack takes a relay back from a person, under a name that has no hold. So every hold on it must stay.
func (o *operator) askBack(r *relay) {
	o.request(diary.Entry{Op: "release", Says: diary.TakeBack, Node: r.name, Path: "DELETE /relays/" + r.planned.Name + "/hold?by=Tam"}, "")
}

// slipBy has a person leave the relay with no heartbeat on a leased group, between two of its gateway's readings.
// Nothing then takes it off that group but an operator's release, for which the API must call.
func (o *operator) slipBy(ctx context.Context) {
	r := o.relays[slices.IndexFunc(o.relays, func(r *relay) bool { return r.broken })]
	var stranded bool
	// Two reads of its signal have one of its group between them.
	look := func() { o.do(func() { stranded = r.leased() && r.witnessed < 2 }) }
	if look(); !stranded {
		r.visit(ctx, 1, 0)
	}
	o.try(await(ctx, r.name+" to be shown as a person's", func() bool {
		answer := o.request(diary.Entry{Op: "relay", Path: "GET /relays/" + r.planned.Name}, "")
		look()
		return !stranded || answer != nil && answer.Local
	}))
	o.try(await(ctx, "the release of "+r.name, func() bool {
		if look(); stranded {
			o.askBack(r)
		}
		return !stranded
	}))
}

// stray has a person keep a plain relay on a spare group for longer than any lease, and then put it back.
// The function that it returns asks the record about that time.
func (o *operator) stray(ctx context.Context) (ask func()) {
	index := slices.IndexFunc(o.relays, func(r *relay) bool { return r.planned.Timeout == 0 })
	r, length := o.relays[index], o.scale(spec.Fallback)+1500*time.Millisecond
	at := (time.Since(o.start) + length/2).Truncate(time.Millisecond)
	r.visit(ctx, len(r.planned.Ladder)+1, length)
	sleep(ctx, o.scale(2*time.Second))
	r.visit(ctx, len(r.planned.Ladder), 100*time.Millisecond)
	o.awaitLease(ctx)
	path := fmt.Sprintf("GET /relays/%s/record?at=%s", r.planned.Name, o.start.Add(at).UTC().Format(time.RFC3339Nano))
	return func() {
		o.request(diary.Entry{Op: "record", Node: r.name, Value: int(at.Milliseconds()), Path: path}, "")
	}
}

// shine holds the sun at three heights in turn. Each inverter's status must be saved, and its limit must follow.
func (o *operator) shine(ctx context.Context) error {
	const deadband = 10
	// Only the first step can be too small to report, since it starts from the weather.
	slack := deadband - 1
	for _, sun := range []int{450, 200, 600} {
		o.fixSun(sun)
		for i, site := range o.plan.Sites {
			if v := o.inverters[fmt.Sprint("s", i)]; v != nil {
				o.expect(ctx, "inverters follow", func() (bound bool) {
					o.do(func() { bound = v.cap >= sun && site.Level(v.cap) == site.Level(sun) })
					off := o.saved(v.name, site.Zones[0]) - sun
					return bound && max(off, -off) <= slack
				}, "%s is saved at %d, and limited to that band", v.name, sun)
			}
		}
		slack = 0
	}
	return ctx.Err()
}

func (o *operator) fixSun(sun int) {
	for _, v := range o.inverters {
		o.do(func() { v.fixedSun = sun })
	}
}

// saved is a site's output in a zone's latest epoch.
func (o *operator) saved(node string, zone int) int {
	if answer := o.request(diary.Entry{Op: "zone", Path: "GET /zones/" + o.plan.Zones[zone].Name}, ""); answer != nil {
		for _, s := range answer.Sites {
			if s.Node == node && s.Connected {
				return int(math.Round(1000 * s.Output))
			}
		}
	}
	return diary.Off
}

// betray breaks the heartbeat logic of a relay that has passed, and cuts it off under a lease.
// A pickup would excuse the missed fallback, so it has none.
func (o *operator) betray(ctx context.Context) error {
	if o.Short {
		return nil
	}
	var r *relay
	err := await(ctx, "a relay with a lease", func() bool {
		o.do(func() {
			if i := slices.IndexFunc(o.relays, func(r *relay) bool { return r.leased() && !r.picked }); i >= 0 {
				r, o.relays[i].broken, o.relays[i].quiet = o.relays[i], true, true
				o.try(o.begin("cut", r.name))
				o.write(diary.Entry{Kind: diary.Fail, Op: "cut", Node: r.name})
			}
		})
		return r != nil
	})
	if err != nil {
		return err
	}
	sleep(ctx, spec.Patience)
	o.note(diary.Entry{Kind: diary.Revoked, Node: r.name})
	o.note(diary.Entry{Kind: diary.Heal, Op: "cut", Node: r.name})
	err = o.end("cut", r.name)
	o.expect(ctx, "pass revoked", func() bool {
		answer := o.request(diary.Entry{Op: "relay", Path: "GET /relays/" + r.planned.Name}, "")
		return answer != nil && answer.Commissioning == "revoked"
	}, "%s is shown to have lost its pass", r.name)
	return err
}
