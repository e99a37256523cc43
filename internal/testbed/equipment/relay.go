package equipment

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// thawTime is how long a woken relay takes to measure again. Its node checks the lease first.
const thawTime = time.Millisecond

// RelaySpec is what a model relay is built from.
type RelaySpec struct {
	ID         node.ID               `json:"id"`
	Ladder     []protection.Settings `json:"ladder"`
	SwitchTime time.Duration         `json:"switch_time_ns"`
	// Grace is how late Advance may come and still act as of the due time. Any later, and
	// the relay was frozen. It is 0 in virtual time.
	Grace time.Duration `json:"grace_ns"`
}

// Relay is a model of a numerical relay, and a relay.Device. It runs on true time, and
// ignores the times that its node passes: the driver calls Advance before each of the
// node's inputs and steps.
type Relay struct {
	spec   RelaySpec
	wiring Wiring
	ahead  feeds

	now      time.Duration
	group    plan.Group
	currents protection.Currents
	timer    protection.Timer
	// blind is set while it changes group. It measures nothing before lookAt, if that is set.
	blind             bool
	pickedUp, tripped bool
	lookAt, tripAt    time.Duration
	// It trips nothing before thawed.
	thawed time.Duration
}

// NewRelay returns an inactive relay, and asks the grid for its currents.
func NewRelay(now time.Duration, spec RelaySpec, wiring Wiring) *Relay {
	wiring.Signal(Signal{Node: spec.ID, At: now, Kind: Started})
	return &Relay{spec: spec, wiring: wiring, now: now, lookAt: node.Never, tripAt: node.Never}
}

// Feed takes in currents. The driver advances the relay next.
func (r *Relay) Feed(f Feed) { r.ahead = append(r.ahead, f) }

// Due returns the true time at which Advance next has work to do. Select can change it.
func (r *Relay) Due() time.Duration { return min(r.ahead.due(), r.lookAt, r.tripAt) }

// Advance brings the relay up to a true time.
func (r *Relay) Advance(now time.Duration) {
	if r.Due() < now-r.spec.Grace {
		r.thaw(now)
	}
	for due := r.Due(); due <= now; due = r.Due() {
		r.passTo(due)
		switch due {
		case r.tripAt:
			r.trip()
		case r.lookAt:
			r.blind, r.lookAt = false, node.Never
			r.measure()
		default:
			r.currents = r.ahead.take().Currents
			r.measure()
		}
	}
	r.passTo(now)
}

// thaw skips what a frozen relay missed. A pickup goes on only if the current stayed.
func (r *Relay) thaw(now time.Duration) {
	r.passTo(now)
	// Word that the current stopped may still be in the socket of a real process.
	r.thawed = now + thawTime
	r.tripAt = max(r.tripAt, r.thawed)
	for r.ahead.due() <= now {
		if r.currents = r.ahead.take().Currents; r.pickedUp {
			r.measure()
		}
	}
	if !r.pickedUp && (r.lookAt == node.Never || r.lookAt <= now) {
		r.blind, r.lookAt = false, now+thawTime
	}
}

func (r *Relay) passTo(now time.Duration) {
	if now > r.now && r.pickedUp {
		r.timer.Advance((now - r.now).Seconds())
	}
	r.now = max(r.now, now)
}

// measure applies the present currents to the active group.
func (r *Relay) measure() {
	if r.group == plan.Inactive || r.lookAt != node.Never {
		return
	}
	r.timer.Apply(&r.spec.Ladder[r.group-1], r.currents)
	if !r.timer.PickedUp() {
		r.dropOut()
		return
	}
	remainingS := max(0, r.timer.Remaining())
	if !r.pickedUp {
		r.pickedUp = true
		r.record(history.Pickup, min(remainingS, math.MaxFloat32))
	}
	if r.tripAt = node.Never; !r.tripped && remainingS < time.Hour.Seconds() {
		r.tripAt = max(r.thawed, r.now+time.Duration(math.Ceil(remainingS*float64(time.Second))))
	}
}

func (r *Relay) trip() {
	r.tripped, r.tripAt = true, node.Never
	r.record(history.Trip, 0)
	r.wiring.Signal(Signal{Node: r.spec.ID, At: r.now, Kind: Tripped})
}

func (r *Relay) dropOut() {
	if r.pickedUp {
		r.record(history.Dropout, 0)
	}
	r.timer.Reset()
	r.pickedUp, r.tripped, r.tripAt = false, false, node.Never
}

func (r *Relay) record(kind history.Kind, operateS float64) {
	r.wiring.Add(&history.Record{At: r.now, Kind: kind, Node: r.spec.ID, OperateS: operateS})
}

// State says what the relay was doing at the last Advance.
func (r *Relay) State(node.Time) relay.State {
	return relay.State{Group: r.group, Busy: r.blind || r.pickedUp}
}

// Select changes group as of the last Advance, whatever the relay is doing.
func (r *Relay) Select(_ node.Time, group plan.Group) {
	r.dropOut()
	if r.group != plan.Inactive && group != r.group {
		r.wiring.Signal(Signal{Node: r.spec.ID, At: r.now, Kind: Switching})
	}
	r.group, r.blind, r.lookAt = group, true, r.now+r.spec.SwitchTime
}
