package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// inTimedFastTrip is a zone whose order ends in the evening.
func inTimedFastTrip(t *testing.T) *world {
	w := fireDay()
	w.enter(t, allDay)
	require.True(t, w.clocksSay(morning, morning))
	return w
}

// electAnother stops as the new leader sends its first epoch.
func (w *world) electAnother(t *testing.T) *member {
	began := w.now
	for w.leader = 0; w.leader == 0; w.run(tick) {
		require.Less(t, w.now-began, 10*time.Second)
	}
	return w.members[w.leader]
}

func (w *world) requireEndWaitsForBriefing(t *testing.T) {
	w.run(8 * time.Second)
	require.True(t, w.clocksSay(evening, evening), "it may have missed an order")
	w.give(t, wire.Ask{Briefs: w.give(t, wire.Ask{}).Certificate.Epoch})
	require.False(t, w.clocksSay(evening, evening))
}

func TestALeaderWhoseEpochsAreLostHidesNoTimeWithoutOne(t *testing.T) {
	w := inTimedFastTrip(t)
	for _, cut := range []bool{true, false} {
		for _, id := range w.agents() {
			w.members[id].cut = cut
		}
		if cut {
			w.run(5 * time.Second)
		}
	}
	brief, withEpoch := w.electAnother(t), 0
	for _, d := range w.flying {
		if slices.Contains(w.agents(), d.to) {
			withEpoch = max(withEpoch, len(d.bytes))
		}
	}
	for range 300 {
		w.flying = slices.DeleteFunc(w.flying, func(d datagram) bool { return d.from == brief.id && len(d.bytes) > withEpoch*3/4 })
		w.run(tick)
	}
	brief.cut, w.flying = true, nil
	w.requireEndWaitsForBriefing(t)
}

func TestARunOfLeadersThatCertifyNothingIsATimeWithoutOne(t *testing.T) {
	w := inTimedFastTrip(t)
	w.members[w.leader].start()
	for end := w.now + 3*time.Second; w.now < end; {
		brief := w.electAnother(t)
		w.run(tick) // the others get its epoch
		brief.start()
	}
	w.requireEndWaitsForBriefing(t)
}

func TestABriefingIsAboutNoLaterGap(t *testing.T) {
	for _, gap := range []time.Duration{1300 * time.Millisecond, 5 * time.Second} { // the leader outlasts the shorter
		w := inTimedFastTrip(t)
		var late wire.Ask
		for range 2 {
			late.Briefs = w.give(t, wire.Ask{}).Certificate.Epoch
			for _, cut := range []bool{true, false} {
				for _, id := range w.agents() {
					w.members[id].cut = cut
				}
				w.run(gap)
			}
		}
		require.True(t, w.give(t, late).Unbriefed)
		w.requireEndWaitsForBriefing(t)
	}
}
