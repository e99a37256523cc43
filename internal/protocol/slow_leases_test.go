package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// leasedChain has every relay on a lease, and a side step for each that waits. Its pairs fall back in order, or each by itself.
func leasedChain(t *testing.T, ordered bool) *world {
	p := withASideStep()
	zone := p.Zones[0]
	zone.Modes[0].SideSteps = append(zone.Modes[0].SideSteps, plan.SideStep{Relay: 1, To: aside})
	for i := range zone.Pairs {
		zone.Pairs[i].Ordered = ordered
	}
	zone.TimeLeases()
	w := worldOf(p)
	w.run(3 * time.Second)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "every relay has a lease")
	return w
}

func (w *world) turnSlow(distance time.Duration) {
	for r := range 3 {
		w.members[node.Relay(0, r)].device.Fail(model.Failures{Distance: distance})
	}
}

// timeReclosing orders a fast trip, and returns for how long each relay stays on normal's groups.
func (w *world) timeReclosing(t *testing.T) (took [3]time.Duration) {
	ordered := w.now
	w.play(t, "order fast-trip")
	for slices.Contains(took[:], 0) {
		require.Less(t, w.now-ordered, 15*time.Second, "a relay goes on reclosing")
		w.run(10 * tick)
		groups := w.groups()
		leased := slices.Min(groups) < 3
		require.False(t, leased && (slices.Contains(groups, 4) || groups[2] > 3), "a curve has changed beside a lease: %v", groups)
		for r, group := range groups {
			if group > 3 && took[r] == 0 {
				took[r] = w.now - ordered
			}
		}
	}
	return took
}

// reclosingBesideSlowLeases is the longest of that, if the relays turn slow at any time from which a lease can last until the order.
func reclosingBesideSlowLeases(t *testing.T, ordered bool, distance time.Duration) (longest [3]time.Duration) {
	for lead := time.Duration(0); lead <= 1500*tick; lead += 150 * tick {
		w := leasedChain(t, ordered)
		w.turnSlow(distance)
		w.run(lead)
		for r, took := range w.timeReclosing(t) {
			longest[r] = max(longest[r], took)
		}
	}
	return longest
}

func TestReclosingStopsInTimeBesideLeasedRelaysThatAnswerSlowly(t *testing.T) {
	for _, distance := range []time.Duration{400 * tick, 650 * tick, time.Second} {
		took := reclosingBesideSlowLeases(t, false, distance)
		require.LessOrEqual(t, slices.Max(took[:]), 5*time.Second, "with answers in %v", distance)
	}
}

// With answers in 850 ms, a selection of the default meets the relay's own fallback, and so must be waited out.
func TestAReportDoesNotPutOffTheReadingThatEndsAWait(t *testing.T) {
	w := leasedChain(t, false)
	w.turnSlow(850 * tick)
	w.run(550 * tick)
	took := w.timeReclosing(t)
	require.LessOrEqual(t, slices.Max(took[:]), 5*time.Second)
}

func TestAnOrderedChainStopsReclosingInTimeWithAnswersUpTo750ms(t *testing.T) {
	for _, distance := range []time.Duration{600 * tick, 750 * tick} {
		require.LessOrEqual(t, reclosingBesideSlowLeases(t, true, distance)[2], 5*time.Second, "with answers in %v", distance)
	}
}

func TestAnOrderForFireReadsASlowRelayAgainUnlessItsLastReadingHasJustCome(t *testing.T) {
	w := slowWorld(t, 50*tick)
	w.turnSlow(time.Second)
	w.run(10 * time.Second)
	tail := w.members[lastRelay]
	for before := tail.commands; tail.commands == before; {
		w.run(tick)
	}
	w.run(1200 * tick)
	tail.device.Fail(model.Failures{Distance: time.Second, LosesReports: true})
	tail.device.TakeControl(4)
	tail.device.ReturnControl()
	w.play(t, "order fast-trip; run 5s")
	require.EqualValues(t, 4, w.groups()[2], "a person's choice is written over")
}

func TestSideStepsDoNotWaitForSlowLeasesToEndInOrder(t *testing.T) {
	for _, distance := range []time.Duration{400 * tick, 650 * tick, time.Second} {
		took := reclosingBesideSlowLeases(t, true, distance)
		require.LessOrEqual(t, max(took[0], took[1]), 5*time.Second, "with answers in %v", distance)
	}
}

func TestALeaderThatFindsAChangeOpenBesideSlowLeasesChangesNoCurve(t *testing.T) {
	w := leasedChain(t, true)
	w.turnSlow(time.Second)
	w.play(t, "order fast-trip; run 2600ms")
	require.EqualValues(t, 1, w.groups()[2], "the tail has its lease still")
	w.play(t, "kill "+w.leader.String())
	w.timeReclosing(t)
}

func TestAnOrderCallsOffALeaseThatASlowRelayHasYetToTake(t *testing.T) {
	w := leasedChain(t, false)
	w.turnSlow(200 * tick)
	w.play(t, "cut r0.0; run 8s; heal r0.0")
	for w.latest.Groups[0] != 1 {
		require.Less(t, w.now, time.Minute, "the head is not leased again")
		w.run(tick)
	}
	w.run(50 * tick)
	w.play(t, "order fast-trip")
	for range 2000 {
		w.run(tick)
		require.GreaterOrEqual(t, w.groups()[0], plan.Group(3))
	}
}
