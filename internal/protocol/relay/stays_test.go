package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// watcher is a puppet that keeps stays.
type watcher struct {
	*puppet
	stays
}

func newWatcher() *watcher {
	w := &watcher{puppet: &puppet{now: time.Hour}}
	w.state = newState(w.now, &threeGroups, w.puppet)
	w.trust = trusted
	return w
}

func (w *watcher) shows(group plan.Group) {
	w.watch(w.now+ms, &w.state, device.Answer{Reading: &device.Reading{Group: group}}, 1)
	w.answer(device.Done, device.Reading{Group: group})
}

func (w *watcher) readAfter(pause time.Duration, group plan.Group) {
	w.now += pause
	w.read(w.now)
	w.shows(group)
}

func (w *watcher) vouchesFor(at node.Time) bool {
	return w.before.from <= at && at <= w.before.until || w.present.from <= at && at <= w.present.until
}

func TestNoStayCoversAPauseInWhichASelectionMayHaveComeAndGone(t *testing.T) {
	for name, write := range map[string]func(*watcher){
		"its own": func(w *watcher) {
			w.readAfter(100*ms, 3)
			w.choose(w.now, 1, w.now+3*time.Second, node.CauseGrant)
			w.shows(3)
		},
		"its last life's": func(w *watcher) { w.readAfter(0, 3) },
		"from a leased group": func(w *watcher) {
			w.readAfter(100*ms, 3)
			w.choose(w.now, 2, w.now+3*time.Second, node.CauseGrant)
			w.shows(2)
			w.readAfter(100*ms, 2)
			w.choose(w.now, 1, w.now+3*time.Second, node.CauseGrant)
			w.shows(2)
		},
	} {
		for _, pause := range []time.Duration{10 * ms, threeGroups.Timeout, 4 * time.Second} {
			w := newWatcher()
			write(w)
			wrote, brief := w.now, pause < threeGroups.Timeout
			w.readAfter(pause, map[bool]plan.Group{true: w.Group, false: 3}[brief])
			require.Equal(t, brief, w.vouchesFor(wrote+pause/2), "whether it vouches for %v after a write: %s", pause, name)
		}
	}
}

func TestAMoveWhileTheDeviceCouldNotBeReadIsNotDatedByTheNextReading(t *testing.T) {
	w := newWatcher()
	w.readAfter(100*ms, 2)
	w.read(w.now)
	w.answered(w.now, device.Answer{})
	w.readAfter(600*ms, 3)
	require.InDelta(t, 300*ms, w.present.from-w.present.since, float64(5*ms))
}

func TestASelectionThatMayHaveComeAndGoneUnreadLeavesAGapInTheNumbers(t *testing.T) {
	w := newWatcher()
	w.readAfter(100*ms, 3)
	w.choose(w.now, 1, w.now+3*time.Second, node.CauseGrant)
	w.answered(w.now, device.Answer{Outcome: device.Done})
	w.readAfter(600*ms, 3)
	require.Equal(t, w.before.number+2, w.present.number)
}

// It may have lost its power, and have come up on its default much later.
func TestADeviceThatCouldNotBeReadIsNotSaidToHaveFallenBack(t *testing.T) {
	for unread, want := range map[bool]node.Mover{false: node.ByFallback, true: node.Found} {
		w := newWatcher()
		w.readAfter(100*ms, 3)
		w.choose(w.now, 2, w.now+3*time.Second, node.CauseGrant)
		w.shows(2)
		if w.readAfter(100*ms, 2); unread {
			w.read(w.now)
			w.answered(w.now, device.Answer{})
		}
		w.readAfter(15*time.Second, 3)
		require.Equal(t, want, w.present.mover)
	}
}

func TestASwitchThatIsReadLateIsDatedWithinATenthOfASecondOrIsInDoubt(t *testing.T) {
	for _, wait := range []time.Duration{10 * ms, 180 * ms, 240 * ms} {
		w, spec := newWatcher(), threeGroups
		spec.WriteBound, spec.SwitchTime = 250*ms, 0
		w.state = newState(w.now, &spec, w.puppet)
		w.trust = trusted
		w.readAfter(time.Second, 3)
		w.readAfter(100*ms, 3)
		w.choose(w.now, 1, w.now+3*time.Second, node.CauseGrant)
		switched := w.now
		w.now += wait
		w.shows(1)
		stay := w.present
		require.GreaterOrEqual(t, stay.since, switched)
		require.True(t, stay.since-switched <= 100*ms || stay.from-stay.since > 100*ms, "it is late with no doubt after %v", wait)
	}
}

func TestAFallbackThatIsReadLateIsDatedByTheDevicesTimer(t *testing.T) {
	w := newWatcher()
	w.readAfter(100*ms, 3)
	w.choose(w.now, 2, w.now+3*time.Second, node.CauseGrant)
	w.shows(2)
	w.readAfter(100*ms, 2)
	fell := w.pulsed + threeGroups.Timeout
	w.readAfter(4*time.Second, 3)
	require.Equal(t, fell, w.present.since)
}

func TestAMoveThatNoReadingSawIsNotPutDownToAPerson(t *testing.T) {
	for _, visit := range [][2]device.Reading{{{Group: 3}, {Group: 2, Local: true}}, {{Group: 2, Local: true}, {Group: 3}}} {
		for unread, want := range map[bool]node.Mover{false: node.ByPerson, true: node.Found} {
			w := newWatcher()
			w.readAfter(100*ms, 3)
			for i, reading := range visit {
				if w.now += 100 * ms; unread && i > 0 {
					w.read(w.now)
					w.answered(w.now, device.Answer{})
					w.now += 20 * time.Second
				}
				w.read(w.now)
				w.watch(w.now+ms, &w.state, device.Answer{Reading: &reading}, 1)
				w.answer(device.Done, reading)
			}
			require.Equal(t, want, w.present.mover, visit)
		}
	}
}

// A node that runs reads a relay throughout a pickup, so one that has not cannot know that the pickup went on.
func TestAFallbackIsDatedByTheTimerThoughItsNodeFrozeInAPickup(t *testing.T) {
	const frozen = 4 * time.Second
	for _, unseen := range []time.Duration{0, frozen} { // a relay that reports, and one that is polled
		w := newWatcher()
		w.readAfter(100*ms, 3)
		w.choose(w.now, 2, w.now+3*time.Second, node.CauseGrant)
		fell := w.now + threeGroups.Timeout
		w.shows(2)
		w.readAfter(100*ms, 2)
		w.PickedUp = true
		w.now += frozen
		w.read(w.now)
		w.watch(w.now+ms, &w.state, device.Answer{Reading: &device.Reading{Group: 3}, Unseen: unseen}, 1)
		require.Equal(t, fell, w.present.since)
	}
}

// A quiet relay's driver gives no time unseen, though its answer may be most of a second on its way.
func TestAChangeInASlowAnswerIsNotDatedToItsArrival(t *testing.T) {
	w := newWatcher()
	w.readAfter(time.Second, 3)
	w.now += time.Second
	w.read(w.now)
	w.now += 800 * ms
	w.watch(w.now, &w.state, device.Answer{Reading: &device.Reading{Group: 2, Local: true}}, 1)
	require.Equal(t, 400*ms, w.present.from-w.present.since, "operators are told that the time is reckoned")
}

// A relay that ignores its pulses falls back early, and a slow reading hides that.
func TestOnlyAReadingVouchesForALease(t *testing.T) {
	w := newWatcher()
	w.readAfter(100*ms, 3)
	w.choose(w.now, 2, w.now+3*time.Second, node.CauseGrant)
	w.shows(2)
	w.readAfter(100*ms, 2)
	read, due := w.now, w.pulsed+threeGroups.Timeout
	w.readAfter(due-w.now, 3)
	require.True(t, w.vouchesFor(read-2*ms))
	require.False(t, w.vouchesFor(read+ms))
	require.InDelta(t, due, w.present.since, float64(promptReading))
}
