package live

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file makes devices misbehave in the ways that docs/devices.md allows for.

// What can be wrong with a device.
const (
	refuse = "refuse" // a relay turns down each selection, and takes its watchdog
	deny   = "deny"   // it turns down every write
	forget = "forget" // it accepts a selection or a limit, and does nothing
	slow   = "slow"   // it acts that much later, within its switch_ms
	drop   = "drop"   // its connection is cut

	slowness = 450 * time.Millisecond
	// spareGroups lie beyond every ladder.
	spareGroups = 2
)

// server is a device's network port.
type server interface {
	Start() error
	Stop() error
}

// mishap is the part of a device that can go wrong.
type mishap struct {
	port  server
	fault string
	// pending are the writes that it has accepted and not yet acted on, and worker is for the first.
	pending []timer
	worker  *timer
}

// act carries out an accepted write, after any before it.
func (d *device) act(change func()) {
	switch {
	case d.fault == forget:
	case d.fault != slow && len(d.pending) == 0:
		change()
	default:
		if d.worker == nil {
			d.worker = &timer{fire: d.work}
			d.timers = append(d.timers, d.worker)
		}
		d.pending = append(d.pending, timer{d.now + slowness, change})
		d.worker.due = d.pending[0].due
	}
}

func (d *device) work() {
	if len(d.pending) == 0 {
		return
	}
	first := d.pending[0]
	if d.pending = d.pending[1:]; len(d.pending) > 0 {
		d.worker.due = d.pending[0].due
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
		err = errors.Join(err, d.port.Start())
	}
	return err
}

// panel chooses another group by hand. The relay takes none in a pickup, or with its watchdog at zero.
func (r *relay) panel() {
	r.do(func() {
		if group := 1 + rand.N(r.top+spareGroups); group != r.group && !r.picked && (r.plain || r.watchdog.due > 0) {
			r.group = group
			r.write(diary.Entry{Kind: diary.Panel, Node: r.name, Value: group})
		}
	})
}

// misbehave takes the devices through their faults, each by itself, while nodes fail too.
func (o *operator) misbehave(ctx context.Context) error {
	var all errgroup.Group
	plague := func(d *device, faults ...string) {
		all.Go(func() (err error) {
			for _, i := range rand.Perm(len(faults)) {
				// Most are sound at any time, so that the zone keeps moving.
				sleep(ctx, rand.N(o.scale(8*time.Second)))
				err = errors.Join(err, d.suffer(ctx, faults[i], rand.N(o.scale(3*time.Second))))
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
	o.restart(ctx, inverters[:bit(!o.Short)]...) // it is then silent for 13 s
	o.fixSun(0)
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

// meddle changes groups at the relays' panels.
func (o *operator) meddle(ctx context.Context) error {
	defer o.strayInFault()()
	for end := time.Now().Add(o.scale(6 * time.Second)); time.Now().Before(end) && sleep(ctx, 100*time.Millisecond); {
		o.relays[rand.N(len(o.relays))].panel()
	}
	sleep(ctx, o.scale(3*time.Second)) // one may wait for a dropout
	return ctx.Err()
}

// strayInFault puts a plain relay on a spare group just before a long pickup, which keeps it there.
// The function that it returns asks the record about that time.
func (o *operator) strayInFault() (ask func()) {
	const pickup = 1400 * time.Millisecond
	index := slices.IndexFunc(o.relays, func(r *relay) bool { return r.plain })
	r, at := o.relays[index], time.Duration(0)
	o.do(func() {
		r.group, r.picked, r.dropout.due, at = r.top+1, true, o.now+pickup, (o.now + pickup/2).Truncate(time.Millisecond)
		o.write(diary.Entry{Kind: diary.Panel, Node: r.name, Value: r.group})
		o.write(diary.Entry{Kind: diary.Pickup, Node: r.name, Value: 1})
	})
	path := fmt.Sprintf("GET /relays/%s/record?at=%s", o.plan.Zones[0].Relays[index].Name, o.start.Add(at).UTC().Format(time.RFC3339Nano))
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
