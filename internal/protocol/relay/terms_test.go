package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// These tests hold the terms of lease.go that no run has needed. journal/mutants.md has the rest.

func TestALeasedSelectionMayNotLeaveAfterItsLastChance(t *testing.T) {
	p := leasedPuppet(0)
	deadline := p.now + 2*time.Second
	p.choose(p.now, 2, deadline, node.CauseGrant)
	require.Equal(t, deadline-threeGroups.Timeout-threeGroups.WriteBound, p.command.By)
}

func TestOnlyARelayWithASoundWatchdogIsLeased(t *testing.T) {
	p := leasedPuppet(0)
	require.True(t, p.mayLease(p.now, node.Never))
	p.trust = doubted
	require.False(t, p.mayLease(p.now, node.Never))
	p.trust, p.spec = trusted, &Spec{Default: 3}
	require.False(t, p.mayLease(p.now, node.Never))
}

func TestAPersonsLeasedGroupIsNeitherAssuredNorPulsed(t *testing.T) {
	p := leasedPuppet(threeGroups.Timeout / 2)
	require.Positive(t, p.assured(p.now))
	p.foreign, p.released = true, true
	require.Zero(t, p.assured(p.now))
	p.keep(p.now)
	require.False(t, p.pending)
}

func TestANodeMakesNoFallbackInAPickupOrForAPerson(t *testing.T) {
	next := func(edit func(*puppet)) device.Op {
		p := leasedPuppet(2 * threeGroups.Timeout)
		p.look(device.Reading{Group: 1})
		p.now += time.Hour
		p.look(device.Reading{Group: 1})
		edit(p)
		p.keep(p.now + retryInterval)
		return p.command.Op
	}
	require.Equal(t, device.Select, next(func(*puppet) {}))
	require.Equal(t, device.Read, next(func(p *puppet) { p.Local = true }))
	require.Equal(t, device.Read, next(func(p *puppet) { p.command.Op = device.Select }), "it reads between two tries")
	require.Equal(t, device.Read, next(func(p *puppet) { p.foreign, p.released, p.Group, p.base = true, true, 3, 4 }), "the way on takes a grant")

	p := leasedPuppet(2 * threeGroups.Timeout)
	p.look(device.Reading{Group: 1, PickedUp: true})
	p.keep(p.now)
	require.False(t, p.pending)
}

func TestOnlyADwellTimeLimitsAMoveBetweenLeases(t *testing.T) {
	p := latePulse()
	p.look(device.Reading{Group: 1})
	require.Equal(t, node.Never, p.lastMove())
	dwelling := threeGroups
	dwelling.Dwell, p.spec = time.Second, &dwelling
	require.Equal(t, longAgo, p.lastMove(), "its timer may have run out")

	p.spec = &threeGroups
	p.choose(p.now, 2, p.now+3*time.Second, node.CauseGrant)
	p.answer(device.Done, device.Reading{Group: 2})
	require.False(t, p.doubtful(), "a selection restarts it for sure")
}

// If a lease ends too near 5 s to wait for the relay's timer, the gateway selects the default itself, T after the last pulse. That
// shows nothing of the relay's logic, so the pass stays.
func TestAFallbackWithNoTimeToSpareIsMadeOnceAndJudgesNothing(t *testing.T) {
	for lands, doubted := range map[bool]bool{true: false, false: true} {
		p, spec := leasedPuppet(0), threeGroups
		spec.Lease, spec.WriteBound, p.spec = plan.LongestLease, 200*ms, &spec
		p.offered, p.deadline = 0, 0
		pulsed, group := p.now, plan.Group(1)
		require.True(t, p.renew(p.now, p.now+spec.Timeout+spec.WriteBound), "at its last chance")
		p.answer(device.Done, device.Reading{Group: group})
		for tries := 0; p.Group == 1; p.now += ms {
			if !p.settled() {
				p.settle(p.now)
			} else {
				p.keep(p.now)
			}
			if p.pending && p.command.Op == device.Select {
				if tries++; tries == 1 {
					require.InDelta(t, spec.Timeout+3*ms, p.now-pulsed, float64(3*ms))
				}
				if lands || tries > 1 {
					group = 3
				}
			}
			if p.pending {
				p.answer(device.Done, device.Reading{Group: group})
			}
		}
		require.Equal(t, doubted, p.trust != trusted)
	}
}
