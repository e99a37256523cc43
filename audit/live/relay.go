package live

import (
	"context"
	"errors"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file has a relay with the rules of docs/devices.md. Its ports are in other files.

type relay struct {
	device
	planned               *spec.Relay
	group                 int
	picked, local, tagged bool
	pickedAt              time.Duration
	// seen has, for each of those two, since when its gateway's reads have shown it, or 0.
	seen [2]time.Duration
	// raced is set once a selection has followed that read. Only the one that was already on its way may.
	raced [2]bool
	// witnessed counts the reads that have shown local control since a person last chose a group.
	witnessed int
	// wasLeased is its latch. It takes a write only until armedUntil.
	wasLeased  bool
	armedUntil time.Duration
	// stamp is the number that was entered with its settings. Its gateway reads that only if showsStamp is set.
	stamp      int
	showsStamp bool
	// leases counts its moves to a leased group that the diary has.
	leases int
	// pulses counts those that it has taken on a leased group.
	pulses int
	// A bypassed relay protects nothing, so the diary leaves its groups out. A broken one never falls back.
	// A quiet one sees no fault.
	off, bypassed, broken, quiet bool
	heartbeat, dropout           *timer
	// moved, if set, is told of each change of default.
	moved func()
}

func newRelay(w *world, name string, planned *spec.Relay) *relay {
	r := &relay{device: device{world: w, name: name}}
	r.load(planned)
	r.heartbeat = w.newTimer(func() {
		if r.leased() && !r.bypassed && !r.off {
			w.write(diary.Entry{Kind: diary.Lapse, Node: name})
		}
		r.fallBack()
	})
	r.dropout = w.newTimer(func() {
		r.picked, r.seen[0] = false, 0
		r.fallBack()
		w.write(diary.Entry{Kind: diary.Pickup, Node: name})
	})
	return r
}

func (r *relay) load(planned *spec.Relay) {
	r.planned, r.group, r.slowness = planned, len(planned.Ladder), planned.WriteBound/2
}

func (r *relay) leased() bool { return r.planned.Leased(r.group) }

func (r *relay) fallBack() {
	if r.leased() && r.heartbeat.due == 0 && !r.broken && r.planned.Timeout > 0 {
		r.move("fallback", len(r.planned.Ladder))
	}
}

func (r *relay) move(cause string, group int) {
	if r.picked || r.local || r.off || group == r.group {
		return
	}
	was := r.planned.Fallback(r.group)
	r.group = group
	if r.renew(); !r.bypassed {
		r.write(diary.Entry{Kind: diary.Group, Op: cause, Node: r.name, Value: group})
		r.leases += bit(r.leased())
	}
	if r.moved != nil && r.planned.Fallback(group) != was {
		r.moved()
	}
}

func (r *relay) renew() {
	if r.heartbeat.due = 0; r.leased() {
		r.wasLeased = true
		r.set(r.heartbeat, r.now+r.planned.Timeout)
	}
}

func (r *relay) active() (group int) {
	r.do(func() { group = r.group })
	return group
}

// latchPoint follows the pickup, which is point 0, and local control. The hot-line tag comes last. armBit follows the heartbeat's.
const latchPoint, tagPoint, armBit = 2, 3, 1

func (*relay) inputs() int { return tagPoint + 1 }

func (r *relay) signals(numbers ...int) (on []bool) {
	r.do(func() {
		for _, point := range numbers {
			on = append(on, r.show(point))
		}
	})
	return on
}

func (r *relay) peek() (signals []bool, group int, confirmed func()) {
	var at time.Duration
	r.do(func() { signals, group, at = []bool{r.picked, r.local, r.wasLeased, r.tagged}, r.group, r.now })
	return signals, group, func() {
		r.do(func() {
			// To confirm the event of a pickup is to have read it.
			if r.pickedAt <= at {
				r.show(0)
			}
		})
	}
}

func (r *relay) show(point int) (on bool) {
	if point == latchPoint {
		return r.wasLeased
	}
	if point == tagPoint {
		return r.tagged
	}
	if on = []bool{r.picked, r.local}[point]; !on {
		r.seen[point] = 0
	} else if r.seen[point] == 0 {
		r.seen[point], r.raced[point] = r.now, false
	}
	r.witnessed += point * bit(on)
	return on
}

// defies says why a selection that follows a read of a signal cannot have been on its way by then, or is 0.
func (r *relay) defies(point int) int {
	if ![]bool{r.picked, r.local}[point] || r.seen[point] == 0 {
		return 0
	}
	if r.raced[point] {
		return diary.Again
	}
	r.raced[point] = true
	return diary.Late * bit(r.now-r.seen[point] > r.planned.WriteBound)
}

// denies reports whether it turns every write down, and notes one that its gateway must count as failed.
func (r *relay) denies(op string) bool {
	if r.fault == deny && !r.picked && !r.local {
		r.write(diary.Entry{Kind: diary.Denied, Op: op, Node: r.name})
	}
	return r.fault == deny
}

// choose reports whether a selection is accepted.
func (r *relay) choose(group int) (accepted bool) {
	r.do(func() {
		if r.denies(diary.Select) || r.now > r.armedUntil {
			return
		}
		if !r.bypassed {
			r.write(diary.Entry{Kind: diary.Select, Node: r.name, Value: r.defies(0), Code: r.defies(1)})
		}
		if accepted = !r.picked && r.fault != refuse; accepted && r.fault != forget {
			r.act(func() { r.move("grant", group) })
		}
	})
	return accepted
}

func (r *relay) pulse(bit int) (accepted bool) {
	r.do(func() {
		if bit == armBit {
			accepted, r.armedUntil = true, r.now+r.planned.WriteBound*9/10 // as the manual says, it leaves time to switch
		} else if accepted = bit == 0 && !r.denies("pulse") && r.now <= r.armedUntil; accepted {
			r.act(r.renew)
			if r.leased() {
				r.pulses++
			}
		}
	})
	return accepted
}

// pickUp starts a pickup, unless the last is still on. It is for use inside do.
func (r *relay) pickUp(d dice) {
	// The rest of the stagger is for the breaker.
	length := d.below(max(r.planned.Stagger-100*time.Millisecond, time.Millisecond)) + 1
	if !r.picked && !r.off && !r.bypassed && !r.quiet {
		r.picked, r.pickedAt = true, r.now
		r.set(r.dropout, r.now+length)
		r.write(diary.Entry{Kind: diary.Pickup, Node: r.name, Value: 1})
	}
}

// restart cuts its power, until it has booted.
func (r *relay) restart(ctx context.Context, boot time.Duration) error {
	power := func(on bool) {
		r.do(func() {
			if r.off, r.pending = !on, nil; on {
				r.group, r.wasLeased = r.planned.Fallback(r.group), false
			}
			if r.picked {
				r.set(r.dropout, r.now+1)
			}
			if !r.bypassed {
				r.write(diary.Entry{Kind: diary.Power, Node: r.name, Value: bit(on) * r.group})
			}
		})
	}
	err := r.port.Stop()
	power(false)
	sleep(ctx, boot)
	power(true)
	return errors.Join(err, reopen(r.port))
}

// visit has a person take control, choose a group once any pickup is over, and hand control back.
func (r *relay) visit(ctx context.Context, group int, length time.Duration) {
	control := func(local bool) {
		r.local, r.seen[1] = local, 0
		r.renew()
		r.write(diary.Entry{Kind: diary.Local, Node: r.name, Value: bit(local)})
	}
	r.do(func() { control(true) })
	for chosen := false; !chosen && sleep(ctx, time.Millisecond); {
		r.do(func() {
			if chosen = !r.picked; chosen {
				r.group, r.witnessed = group, 0
				r.write(diary.Entry{Kind: diary.Panel, Node: r.name, Value: group})
			}
		})
	}
	sleep(ctx, length)
	r.do(func() { control(false) })
}
