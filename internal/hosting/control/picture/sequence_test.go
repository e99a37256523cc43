package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// watched is a zone of one relay and one site, whose leader's clock reads 0 at zero.
type watched struct {
	*Zone
	zero time.Time
	view wire.View
}

func newWatched() *watched {
	zero := time.Now()
	planned := &plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}, Sites: []plan.Site{{Name: "tie", Transfer: true, Zones: []int{0}}}}
	return &watched{NewZone(planned, NewLog(1), zero), zero, wire.View{Term: 1, Certificate: &node.Certificate{Groups: []plan.Group{1}}}}
}

// show brings a view that was sent at a time, after a delay.
func (w *watched) show(sent, delay time.Duration, siteSeq uint64, moves ...wire.Move) {
	w.view.Read++
	w.view.Moved += uint64(len(moves))
	view := w.view
	view.Now, view.Moves, view.Relays, view.Sites = sent, moves, make([]wire.RelayView, 1), []wire.SiteView{{Saved: node.Change{Seq: siteSeq}}}
	w.hear(w.zero.Add(sent+delay), delay, 0, &view, view.Read+1)
}

func (w *watched) events() []*Event {
	events, _ := w.log.Between(nil, w.zero, w.zero.Add(time.Hour))
	return events
}

func TestARelaysEventsFollowItsStaysWhateverTheirDates(t *testing.T) {
	const ms = time.Millisecond
	w := newWatched()
	w.show(0, 0, 1, wire.Move{Stay: 1, Group: 1})
	w.show(1000*ms, 0, 1, wire.Move{Stay: 2, Group: 3, Seen: 980 * ms}, wire.Move{Stay: 3, Group: 2, Seen: 940 * ms})
	w.show(1100*ms, 0, 1, wire.Move{Stay: 4, Group: 1, Seen: 900 * ms})
	var groups []int
	for _, e := range w.events() {
		groups = append(groups, *e.Group)
	}
	require.Equal(t, []int{3, 2, 1}, groups)
}

func TestAnEventHasADoubtIfEveryViewHasComeLate(t *testing.T) {
	for _, first := range []time.Duration{0, time.Second} {
		w := newWatched()
		w.show(0, first, 1, wire.Move{Stay: 1, Group: 1})
		w.show(time.Second/4, time.Second, 1, wire.Move{Stay: 2, Group: 2, Seen: time.Second / 5})
		require.Equal(t, first > 0, w.events()[0].Doubt != "")
	}
}

func TestARequestThatCameAndWentBetweenTwoLooksIsMissed(t *testing.T) {
	w := newWatched()
	w.show(0, 0, 1)
	w.show(time.Second, 0, 3)
	require.Len(t, w.events(), 1)
	require.Equal(t, []any{"missed", "tie"}, []any{w.events()[0].Kind, w.events()[0].Site})
}

func TestAWatcherGoesByAViewFromASlowLinkAndNotFromAQueue(t *testing.T) {
	const step, delay = 300 * time.Millisecond, time.Second
	w, sent := newWatched(), time.Duration(0)
	isRecent := func(delay time.Duration) bool {
		sent += step
		w.show(sent, delay, 1)
		now := w.zero.Add(sent + delay)
		return w.State(now, w.Judged(now, w.view.Read+1, true)) == Live
	}
	require.True(t, isRecent(0))
	require.False(t, isRecent(delay))
	for sent < 10*time.Second {
		isRecent(delay)
	}
	require.True(t, isRecent(delay))
	require.False(t, isRecent(2*delay))
}
