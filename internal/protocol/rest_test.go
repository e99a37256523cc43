package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// driver is that of a relay. Once it has hung, it answers nothing.
type driver struct {
	*member
	hung bool
}

func (d *driver) Do(command device.Command) {
	if !d.hung {
		d.member.Do(command)
	}
}

// resting returns a zone in fast trip, whose relays' nodes have their processes speak for them.
func resting(t *testing.T) (w *world, tail *driver) {
	w = worldOf(chainWithModes(3))
	for r := range 3 {
		tail = &driver{member: w.members[node.Relay(0, r)]}
		spec := relay.SpecOf(w.plan.Zones[0], r)
		n := relay.Start(w.now, tail.config(), spec, spec.Pass(tail.id.String()), tail)
		n.Join(tail.join())
		tail.machine, tail.due = n, 0
	}
	w.play(t, "run 6s; order fast-trip; run 10s")
	w.events, w.tape = nil, nil
	return w, tail
}

// heardOf is how long ago the leader takes a relay to have last been on its group.
func (w *world) heardOf(m *driver) time.Duration {
	return w.members[w.leader].machine.(*agent.Agent).Heard(w.now)[m.id.Index()]
}

// A relay that needs no lease, and whose node shares a process, is polled only every 15 s. Its node reads it every second in a
// mode and every 2 s in `normal`, and its process vouches for those readings.
func TestAnIdleRelayRestsOnItsProcessesBeat(t *testing.T) {
	w, tail := resting(t)
	before := tail.commands
	for range 600 {
		w.run(100 * tick)
		require.Less(t, w.heardOf(tail), 3*time.Second)
	}
	own := slices.DeleteFunc(w.tape, func(d datagram) bool { return d.to != tail.id || link.IsBeat(d.bytes) })
	require.Len(t, own, 4)
	require.InDelta(t, 60, tail.commands-before, 4)
	require.Empty(t, w.events)

	w.play(t, "order normal; run 200ms")
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}

func TestNoBeatVouchesForADeviceThatHasStoppedAnswering(t *testing.T) {
	for phase := range 10 {
		w, tail := resting(t)
		w.run(time.Duration(phase) * 110 * tick)
		tail.hung = true
		for waited := tick; waited <= 3300*tick; waited += tick {
			w.run(tick)
			require.GreaterOrEqual(t, w.heardOf(tail), waited)
		}
		require.True(t, w.give(t, wire.Ask{}).Relays[2].Silent)
	}
}

func TestARestingRelaysDeadNodeIsShownSilentInTime(t *testing.T) {
	for phase := range 10 {
		w, tail := resting(t)
		w.run(time.Duration(phase) * 110 * tick)
		tail.machine = nil
		w.run(2 * time.Second)
		require.True(t, w.give(t, wire.Ask{}).Relays[2].Silent)
		require.GreaterOrEqual(t, w.heardOf(tail), 2*time.Second)
	}
}

func TestALostReportOfARestingRelayIsAskedFor(t *testing.T) {
	w, tail := resting(t)
	w.play(t, "panel-1 r0.2")
	w.runWithout(100*tick, func(d datagram) bool { return d.from == tail.id })
	w.run(1500 * tick)
	require.True(t, w.give(t, wire.Ask{}).Relays[2].Local)
	require.EqualValues(t, 1, w.give(t, wire.Ask{}).Relays[2].Group)
}

// Such a relay's node reports each of its polls unasked, after a silence too long for a brief datagram.
func TestAQuietRelayGoesOnRestingAfterItsPolls(t *testing.T) {
	w := quietWorld(withASideStep())
	for r := range 3 {
		m := w.members[node.Relay(0, r)]
		m.machine.(*relay.Node).Join(m.join())
	}
	w.play(t, "order fast-trip; run 200s")
	w.tape = nil
	w.run(time.Minute)
	own := slices.DeleteFunc(w.tape, func(d datagram) bool { return d.to != headRelay || link.IsBeat(d.bytes) })
	require.InDelta(t, 4, len(own), 1)
}
