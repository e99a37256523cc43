package model

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// elements is the protection inside a relay.
type elements struct {
	settings          *protection.Settings
	currents          protection.Currents
	timer             protection.Timer
	pickedUp, tripped bool
	// tested is a pickup that was set by hand.
	tested bool
	// bypassed is set while the current goes round it.
	bypassed bool
	// It is blind until lookAt, trips at tripAt, and is picked up with no current until lingerTo.
	// Each is Never if it does not apply.
	lookAt, tripAt, lingerTo time.Duration
}

func (e *elements) blocked() bool { return e.pickedUp || e.tested }

// Measure sets the currents from now on.
func (r *Relay) Measure(currents protection.Currents) {
	r.currents = currents
	r.measure()
}

// Bypass leads the current round the relay, or through it again.
func (r *Relay) Bypass(on bool) {
	r.bypassed = on
	r.record(history.Record{Kind: map[bool]history.Kind{true: history.Bypassed, false: history.InService}[on]})
	r.measure()
}

// SetPickup holds a relay on a bench picked up, or lets it go.
func (r *Relay) SetPickup(pickedUp bool) {
	r.tested = pickedUp
	r.report()
	r.obey()
}

func (r *Relay) passTo(now time.Duration) {
	if now > r.now && r.pickedUp {
		r.timer.Advance((now - r.now).Seconds())
	}
	r.now = max(r.now, now)
}

// measure applies the present currents to the active group.
func (r *Relay) measure() {
	if r.settings == nil || !r.Up() || r.lookAt != node.Never {
		return
	}
	currents := r.currents
	if r.bypassed {
		currents = protection.Currents{}
	}
	r.timer.Apply(r.settings, currents)
	if !r.timer.PickedUp() {
		r.reset()
		return
	}
	if r.lingerTo != node.Never {
		r.record(history.Record{Kind: history.Dropout})
		r.pickedUp, r.tripped, r.lingerTo = false, false, node.Never
	}
	remainingS := max(0, r.timer.Remaining())
	if !r.pickedUp {
		r.pickedUp = true
		r.record(history.Record{Kind: history.Pickup, OperateS: min(remainingS, math.MaxFloat32)})
		r.report()
	}
	if r.tripAt = node.Never; !r.tripped && remainingS < time.Hour.Seconds() {
		r.tripAt = r.now + time.Duration(math.Ceil(remainingS*float64(time.Second)))
	}
}

// reset is the end of the current that picked the relay up.
func (r *Relay) reset() {
	switch {
	case !r.pickedUp || r.lingerTo != node.Never:
	case r.failures.Lingers > 0:
		r.tripAt, r.lingerTo = node.Never, r.now+r.failures.Lingers
		r.report()
	default:
		r.dropOut()
	}
}

func (r *Relay) trip() {
	r.tripped, r.tripAt = true, node.Never
	r.record(history.Record{Kind: history.Trip})
}

func (r *Relay) dropOut() {
	if r.pickedUp {
		r.record(history.Record{Kind: history.Dropout})
		r.report()
		if r.chosen != 0 {
			r.after(0, r.obey)
		}
	}
	r.timer.Reset()
	r.pickedUp, r.tripped, r.tripAt, r.lingerTo = false, false, node.Never, node.Never
}

// SetTag puts a hot-line tag on, or takes it off. It changes nothing but what the relay shows.
func (r *Relay) SetTag(on bool) {
	if r.tagged != on {
		r.tagged = on
		r.report()
	}
}
