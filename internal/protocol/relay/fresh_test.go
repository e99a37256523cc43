package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The node's clock may be slow, so its 50 ms are already too long.
func TestASelectionThatShowsLateEnoughToBeAPersonsIsWaitedOut(t *testing.T) {
	for took, waits := range map[time.Duration]bool{5 * ms: false, 49 * ms: false, 50 * ms: true, 80 * ms: true} {
		p := leasedPuppet(0)
		p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
		p.now += took - ms
		p.answer(device.Done, device.Reading{Group: 2})
		require.Equal(t, waits, p.selectable >= p.now+threeGroups.WriteBound, took)
	}
}

func TestAnUnansweredSelectionIsWaitedOutHoweverSoonItShows(t *testing.T) {
	p := leasedPuppet(0)
	p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
	p.answer(device.Unknown, device.Reading{Group: 2})
	require.GreaterOrEqual(t, p.selectable, p.now+threeGroups.WriteBound)
}

// A selection follows a reading at once. The node reads while it stores the move, or afterwards if its disk is the slower.
func TestAMoveIsReadWhileItIsStoredUnlessTheDiskWasTheSlower(t *testing.T) {
	const reading = 4 * ms
	spec, p := Spec{Default: 1, Others: 1}, &puppet{now: time.Hour}
	memory := node.NewMemory(nil, false, func(map[node.Fact]uint64) {})
	p.state = newState(p.now, &spec, p)
	p.look(device.Reading{Group: 1})
	n, now := &Node{spec: spec, state: p.state, cfg: node.Config{Memory: memory}}, p.now
	for i, c := range []struct {
		disk, ready time.Duration
		readings    int
	}{
		{2 * ms, reading, 1}, {5 * ms, 2 * reading, 2}, {9 * ms, 3 * reading, 3},
		{17 * ms, 17*ms + reading, 4}, {17 * ms, 17*ms + reading, 1}, {9 * ms, 9*ms + reading, 1}, {2 * ms, reading, 1},
	} {
		n.next, n.waiting, n.look = 0, &wire.Grant{Group: 2}, notLooked
		memory.Set(placeFact, 0)
		granted, readings := now, 0
		for ; n.state.pending || n.readyAt(now) > now; memory.Flush() {
			now += ms
			if now == granted+c.disk {
				memory.Stored(true)
			}
			if n.state.pending && now == n.state.sent+reading {
				n.state.answered(now, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 1}})
				readings++
			}
		}
		require.Equal(t, c.ready, now-granted, i)
		require.Equal(t, c.readings, readings, i)
	}
}

// Under an order for fire, the selection leaves as that wait ends. It leaves no sooner, and on no older reading, if the relay has become quicker.
func TestASlowRelayIsReadAsTheWaitForItsLastSelectionEnds(t *testing.T) {
	const usual, wait = 800 * ms, 2 * time.Second
	for reading, want := range map[time.Duration]time.Duration{usual: wait, 790 * ms: wait, 300 * ms: wait, 700 * ms: 2600 * ms} {
		spec, p := Spec{Default: 1, Others: 1}, &puppet{now: time.Hour}
		p.state = newState(p.now, &spec, p)
		p.look(device.Reading{Group: 1})
		p.took, p.selectable = [2]time.Duration{usual, usual}, p.now+wait
		n := &Node{spec: spec, state: p.state, waiting: &wire.Grant{Group: 2, Fire: true}}
		n.cfg.Memory = node.NewMemory(nil, false, func(map[node.Fact]uint64) {})
		now := p.now
		for ; n.state.pending || n.readyAt(now) > now; now += ms {
			if n.state.pending && now+ms == n.state.sent+reading {
				n.state.answered(now+ms, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 1}})
			}
		}
		require.Equal(t, want, now-p.now, reading)
	}
}
