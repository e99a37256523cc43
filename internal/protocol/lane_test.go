package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// until runs a world for as long as something takes, which must be under a second.
func (w *world) until(t *testing.T, done func() bool) time.Duration {
	t.Helper()
	began := w.now
	for !done() {
		require.Less(t, w.now-began, time.Second)
		w.run(tick)
	}
	return w.now - began
}

// saveOutput changes the site's output, and returns how long it takes to learn that this is saved.
func (w *world) saveOutput(t *testing.T, output int) time.Duration {
	t.Helper()
	w.events = nil
	w.setOutput(output)
	return w.until(t, w.toldSaved)
}

func (w *world) toldSaved() bool { return w.tells("saved in epoch") }

func (w *world) tells(text string) bool {
	return slices.ContainsFunc(w.events, func(e string) bool { return strings.Contains(e, text) })
}

func (w *world) sentBySite() []datagram {
	return slices.DeleteFunc(slices.Clone(w.tape), func(d datagram) bool { return d.from != node.Site(0) })
}

// justTicked returns a zone whose site is in its lower band. Under a load, it has just started an epoch at the start of a tick.
func justTicked(t *testing.T, p *plan.Plan, load float64) *world {
	t.Helper()
	w := worldOf(p)
	w.setOutput(100)
	w.run(3 * time.Second)
	for w.tape = nil; len(w.sentBySite()) == 0; { // so that no renewal falls in the test
		w.run(tick)
	}
	w.run(100 * tick)
	w.load = load
	for output := range 3 {
		w.saveOutput(t, 110+output)
	}
	return w
}

// A leader that puts a change off says at once that it has heard it, and for how long. Until then the site neither repeats it
// nor alerts the followers. Only the epoch's certificate makes it saved.
func TestASiteWhoseChangeIsPutOffWaitsQuietly(t *testing.T) {
	w := justTicked(t, chain(3), 1)
	w.tape = nil
	require.InDelta(t, 160*tick, w.saveOutput(t, 200), float64(10*tick))
	require.Len(t, w.sentBySite(), 1)
}

func TestALostReportIsRepeatedAsSoonUnderALoad(t *testing.T) {
	repeat := func(load float64) time.Duration {
		w := justTicked(t, chain(3), load)
		w.members[node.Site(0)].mute = true
		w.setOutput(200)
		w.run(3 * tick)
		w.members[node.Site(0)].mute, w.tape = false, nil
		return w.until(t, func() bool {
			return slices.ContainsFunc(w.sentBySite(), func(d datagram) bool { return d.to == w.leader })
		})
	}
	require.InDelta(t, repeat(0), repeat(1), float64(2*tick))
}

func TestAChangeThatIsPutOffOutlastsItsLeader(t *testing.T) {
	w := justTicked(t, chain(3), 1)
	w.events = nil
	w.setOutput(200)
	w.run(10 * tick)
	require.False(t, w.toldSaved())
	w.members[w.leader].cut = true
	require.Less(t, w.until(t, w.toldSaved), 400*tick)
}

func TestAMoveWaitsForNoTick(t *testing.T) {
	move := func(load float64) time.Duration {
		w := justTicked(t, chain(3), load)
		w.setOutput(900)
		return w.until(t, func() bool { return slices.Equal(w.groups(), []plan.Group{3, 3, 3}) })
	}
	require.InDelta(t, move(0), move(1), float64(deviceTime))
}

// A relay whose move is called off is told at once.
func TestTheEndOfAMoveThatIsCalledOffWaitsForNoTick(t *testing.T) {
	w := justTicked(t, chain(3), 1)
	before, tail := w.latest.Epoch, w.members[node.Relay(0, 2)]
	w.members[node.Relay(0, 0)].cut = true // so that the tail's turn does not come
	w.setOutput(900)
	w.until(t, func() bool { return w.latest.Epoch == before+1 })
	w.setOutput(200)
	require.Less(t, w.until(t, func() bool { return tail.epoch == before+2 }), 20*tick)
}

// An order, a hold and a switch wait for no tick.
func TestAnOrderAHoldAndASwitchWaitForNoTick(t *testing.T) {
	for outcome, deed := range map[string]func(*world){
		"on group 5":          func(w *world) { w.order(t, plan.FastTrip) },
		"[3 3 3]":             func(w *world) { w.order(t, "hold") },
		"s1   status 2 saved": func(w *world) { w.members[node.Site(1)].request("ask") },
	} {
		takes := func(load float64) time.Duration {
			w := justTicked(t, chainWithModes(3), 0)
			w.load, w.events = load, nil
			deed(w)
			return w.until(t, func() bool {
				w.setOutput(100 + int(w.now/(20*tick)%100)) // so that each tick is used
				return w.tells(outcome)
			})
		}
		require.InDelta(t, takes(0), takes(1), float64(10*tick), outcome)
	}
}

// inLull returns a busy zone whose relays are all on their defaults, just after the start of a tick.
func inLull(t *testing.T, load float64) *world {
	t.Helper()
	w := worldOf(chain(3))
	w.setOutput(900)
	w.run(3 * time.Second)
	w.load = load
	for output := range 12 {
		w.saveOutput(t, 910+output)
	}
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	return w
}

func TestAFallThatMovesARelayEndsALull(t *testing.T) {
	move := func(load float64) time.Duration {
		w := inLull(t, load)
		w.setOutput(0)
		return w.until(t, func() bool { return w.groups()[2] < 3 })
	}
	require.InDelta(t, move(0), move(1), float64(deviceTime))
}

func TestASiteIsAnsweredInALull(t *testing.T) {
	w := inLull(t, 1)
	w.tape = nil
	require.InDelta(t, 160*tick, w.saveOutput(t, 950), float64(10*tick))
	require.Len(t, w.sentBySite(), 1, "it was told that its change had been heard")
}

func TestAHoldEndsALull(t *testing.T) {
	logged := func(load float64) time.Duration {
		w := inLull(t, load)
		before := w.latest.Epoch
		w.order(t, "hold")
		return w.until(t, func() bool { return w.latest.Epoch > before })
	}
	require.InDelta(t, logged(0), logged(1), float64(2*tick))
}

func TestAPersonAtARelayEndsALull(t *testing.T) {
	logged := func(load float64) time.Duration {
		w := inLull(t, load)
		before := w.latest.Epoch
		w.play(t, "panel-1 r0.2")
		return w.until(t, func() bool { return w.latest.Epoch > before })
	}
	require.InDelta(t, logged(0), logged(1), float64(2*tick))
}
