package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestARoundOfRenewalsCostsAChangeNoWave(t *testing.T) {
	w := newWorld(3)
	var times []time.Duration
	for phase := range 100 {
		w.setOutput(400)
		began := w.now
		for !slices.Equal(w.groups(), []plan.Group{2, 2, 2}) && w.now < began+time.Second {
			w.run(tick)
		}
		times = append(times, w.now-began)
		w.setOutput(0)
		w.run(time.Second + time.Duration(phase)*tick)
	}
	const wave = 2*tick + deviceTime
	require.Less(t, slices.Max(times), slices.Min(times)+wave)
}

func TestARelayDoesNotStopAtAGroupThatTheNextEpochLeaves(t *testing.T) {
	w := newWorld(3)
	w.setOutput(plan.FullOutput)
	w.run(time.Second)
	for _, id := range w.agents() {
		w.members[id].sync = 30 * tick
	}
	last := w.members[node.Relay(0, 2)]
	last.selections = 0
	w.setOutput(400)
	w.run(10 * tick)
	w.setOutput(0)
	w.run(200 * tick)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	require.Equal(t, 1, last.selections)
}

func TestOnASlowLinkOnlyAReportThatMayMoveRelaysGoesTwice(t *testing.T) {
	w := newWorld(3)
	links := &thinLinks{w, 1e6, 20 * tick, map[node.ID]node.Time{}, map[node.Time][]datagram{}}
	w.members[node.Site(0)].start() // so that it knows of no shorter round trip
	links.run(5*time.Second + 200*tick)
	for _, change := range []struct{ output, copies int }{{300, 1}, {plan.FullOutput, 2}} {
		w.tape = nil
		w.setOutput(change.output)
		links.run(3 * tick)
		reports := slices.DeleteFunc(w.tape, func(d datagram) bool { return d.from != node.Site(0) || d.to != w.leader })
		require.Len(t, reports, change.copies, change.output)
		links.run(200 * tick)
	}
}
