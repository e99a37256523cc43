package orders_test

import (
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// This file draws what a day of orders is made of.

// habits returns each deed of half a day as often as it is likely. Some are left out and others are made common,
// since an even mix hardly ever gives the long runs of a few deeds that most bugs need.
func (d *orderDay) habits() (deeds []func()) {
	ids := rig.Pick(d.random, []int{0, 1}, []int{0, 1}, []int{0}, []int{1})
	id := func() int { return rig.Pick(d.random, ids...) }
	add := func(weight int, deed func()) { deeds = append(deeds, slices.Repeat([]func(){deed}, weight)...) }
	some := func(weight int, deed func()) { add(weight*rig.Pick(d.random, 0, 0, 1, 3), deed) }
	add(7, func() { d.give(id()) })
	some(4, func() { d.cancel(id()) })
	some(2, d.repeat)
	some(2, func() { d.meddle(id()) })
	some(2, d.hold)
	some(1, d.release)
	some(1, func() { d.override(id()) })
	for _, failure := range likelyFailures {
		some(1, func() { d.toggle(failure) })
	}
	some(1, d.mendAll)
	some(1, d.restartAPI)
	some(6, d.routine)
	if d.rollout {
		some(3, d.waive)
	} else {
		some(3, d.tie)
	}
	return deeds
}

var likelyFailures = []int{firstLeaderless, firstLeaderless, secondLeaderless, eastCutOff, westCutOff, centresParted, centresParted, wrongClock}

// routine is a run of deeds such as people follow, with one failure from some step to its end.
func (d *orderDay) routine() {
	give := func(id int) func() { return func() { d.give(id) } }
	cancel := func(id int) func() { return func() { d.cancel(id) } }
	wait := func() { time.Sleep(shortOrder) }
	var steps []func()
	failure := rig.Pick(d.random, likelyFailures...)
	switch d.random.IntN(7) {
	case 0, 1: // one order replaces another
		steps = []func(){cancel(0), give(1), give(0), rig.Pick(d.random, cancel(1), wait)}
		failure = rig.Pick(d.random, failure, firstLeaderless)
	case 2, 3: // one centre wavers, and the other has the last word
		api := d.random.IntN(2)
		steps = []func(){cancel(1), give(0), d.at(api, give(0)), d.at(api, cancel(0)), d.at(1-api, give(0))}
		failure = rig.Pick(d.random, failure, eastCutOff+api)
	case 4: // a script runs again
		steps = []func(){give(0), cancel(0), give(0), d.repeat, d.repeat}
	case 5: // an order ends under a crew, perhaps by a supervisor's word, and another crew comes
		steps = []func(){cancel(1), give(0), d.hold, cancel(0), rig.Pick(d.random, d.release, func() { d.override(0) }), give(0), d.hold, cancel(0), d.repeat}
	default: // a crew works past an order's end
		steps = []func(){cancel(1), give(1), d.hold, wait, func() { d.meddle(1) }}
	}
	d.mendAll()
	fails := rig.Pick(d.random, 2, d.random.IntN(len(steps)))
	for i, step := range steps {
		if i == fails {
			d.toggle(failure)
		}
		step()
		d.pause()
	}
	d.mendAll()
	time.Sleep(3 * time.Second)
}

// at has a deed's client keep to one API.
func (d *orderDay) at(api int, deed func()) func() {
	return func() {
		d.tried = []int{api}
		deed()
		d.tried = []int{0, 1}
	}
}

func (d *orderDay) pause() {
	time.Sleep(rig.Pick(d.random, time.Millisecond, 700*time.Millisecond, 3*time.Second))
}

func (d *orderDay) repeat() {
	if len(d.done) == 0 {
		return
	}
	from := rig.Pick(d.random, 0, max(0, len(d.done)-3))
	r := rig.Pick(d.random, d.done[from:]...)
	// A restored log has never heard of this hold, so it takes the repeat for a new one.
	if _, crew, isHold := strings.Cut(r.path, "/hold?id="); isHold && r.method == "PUT" && r.given.Before(d.restoredAt) {
		d.crews = append(d.crews, crew)
	}
	d.try(r)
}

func (d *orderDay) restartAPI() {
	api := d.random.IntN(2)
	d.T.Log("restart of API", api)
	d.disturbed++
	reboot(d.TwoAPIs, node.Operator(api))
}
