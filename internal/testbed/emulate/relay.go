package emulate

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Elements is the protection inside an emulated relay.
type Elements interface {
	PickedUp() bool
	// Switch changes group unless something is picked up, and reports whether it did. The
	// cause is a grant for any write, a fallback for the watchdog, and outside for the panel.
	Switch(group plan.Group, cause node.Cause) bool
}

// Bench is Elements with no currents, whose pickup is set by hand.
type Bench struct {
	Pickup   atomic.Bool
	Switched func(plan.Group, node.Cause)
}

// PickedUp implements Elements.
func (b *Bench) PickedUp() bool { return b.Pickup.Load() }

// Switch implements Elements.
func (b *Bench) Switch(group plan.Group, cause node.Cause) bool {
	if b.PickedUp() {
		return false
	}
	b.Switched(group, cause)
	return true
}

// RelaySpec describes an emulated relay.
type RelaySpec struct {
	// Groups is how many it has. It starts on Default.
	Groups, Default plan.Group
	// Watchdog gives it a countdown. While that is at zero, it puts itself on Default.
	Watchdog bool
	Elements Elements
}

// Relay is a numerical relay's group selection. It changes no group during a pickup.
type Relay struct {
	spec RelaySpec

	mutex     sync.Mutex
	active    plan.Group
	changedAt time.Time
	// selected is the last group written, which takes effect at due; a zero due is none.
	selected plan.Group
	due      time.Time
	expiry   time.Time
	timer    *time.Timer
	refusing bool
	delay    time.Duration
}

var (
	errBlocked = errors.New("group change blocked")
	errRange   = errors.New("out of range")
)

// NewRelay returns a relay on its default group.
func NewRelay(spec RelaySpec) *Relay {
	r := &Relay{spec: spec, selected: spec.Default}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(time.Hour, func() { r.do(func() {}) })
	r.change(spec.Default, node.CauseStart)
	return r
}

// do runs an action on the relay as of now.
func (r *Relay) do(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.settle()
	action()
	r.settle()
}

// settle carries out what is due, and sets the timer for what is not, or is blocked.
func (r *Relay) settle() {
	now, next := time.Now(), time.Hour
	if r.spec.Watchdog && !now.Before(r.expiry) {
		r.due = time.Time{}
		r.change(r.spec.Default, node.CauseFallback)
	}
	if !r.due.IsZero() && !now.Before(r.due) && r.change(r.selected, node.CauseGrant) {
		r.due = time.Time{}
	}
	if r.spec.Watchdog && r.active != r.spec.Default {
		next = r.expiry.Sub(now)
	}
	if !r.due.IsZero() {
		next = min(next, r.due.Sub(now))
	}
	r.timer.Reset(max(next, time.Millisecond))
}

func (r *Relay) change(group plan.Group, cause node.Cause) bool {
	if group != r.active && r.spec.Elements.Switch(group, cause) {
		r.active, r.changedAt = group, time.Now()
	}
	return group == r.active
}

func (r *Relay) write(group int64) (err error) {
	r.do(func() {
		switch {
		case group < 1 || group > int64(r.spec.Groups):
			err = errRange
		case r.refusing || r.spec.Elements.PickedUp():
			err = errBlocked
		default:
			r.selected, r.due = plan.Group(group), time.Now().Add(r.delay)
		}
	})
	return err
}

func (r *Relay) arm(milliseconds int64) error {
	if milliseconds < 0 || milliseconds > 0xffff {
		return errRange
	}
	r.do(func() { r.expiry = time.Now().Add(time.Duration(milliseconds) * time.Millisecond) })
	return nil
}

// display is what a client can read.
type display struct {
	active, selected plan.Group
	changedAt        time.Time
	countdownMS      int64
}

func (r *Relay) display() (d display) {
	r.do(func() { d = display{r.active, r.selected, r.changedAt, max(0, time.Until(r.expiry).Milliseconds())} })
	return d
}

// Group is the group in force.
func (r *Relay) Group() plan.Group { return r.display().active }

// Load replaces the relay's groups, with the last active and the default, if swap gives its
// elements their new settings. No client may be connected.
func (r *Relay) Load(groups plan.Group, swap func() bool) (done bool) {
	r.do(func() {
		if done = swap(); done {
			r.spec.Groups, r.spec.Default, r.active, r.selected = groups, groups, groups, groups
		}
	})
	return done
}

// Refuse makes the relay turn down every selection, or stop doing so.
func (r *Relay) Refuse(refusing bool) { r.do(func() { r.refusing = refusing }) }

// Slow makes the relay stay on its old group for a time after it accepts a selection.
func (r *Relay) Slow(delay time.Duration) { r.do(func() { r.delay = delay }) }

// Panel changes group from the front panel, and reports whether the relay let it.
func (r *Relay) Panel(group plan.Group) (done bool) {
	r.do(func() { done = group >= 1 && group <= r.spec.Groups && r.change(group, node.CauseOutside) })
	return done
}
