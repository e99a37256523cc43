package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// These tests hold those rules of the device model that need a device to answer at one exact moment.
// planted/rules_test.go takes each out in turn.

const ms = time.Millisecond

var threeGroups = Spec{Default: 3, Lease: 4 * time.Second, Stagger: time.Second, Timeout: time.Second, WriteBound: 50 * ms}

// puppet is a node's state beside a device that answers as the test says.
type puppet struct {
	state
	now node.Time
}

func (*puppet) Do(device.Command) {}

func (p *puppet) answer(outcome device.Outcome, reading device.Reading) {
	p.now += ms
	p.answered(p.now, device.Answer{Outcome: outcome, Reading: &reading})
}

// look reads the device once no write can be on its way.
func (p *puppet) look(reading device.Reading) {
	p.now = max(p.now, p.quietUntil)
	p.read(p.now)
	p.answer(device.Done, reading)
}

// leasedPuppet has been on group 1 for so long without a pulse, under a lease of 3 s.
func leasedPuppet(since time.Duration) *puppet {
	p := &puppet{now: time.Hour}
	p.state = newState(p.now, &threeGroups, p)
	p.trust = trusted
	p.look(device.Reading{Group: 3})
	p.choose(p.now, 1, p.now+3*time.Second, node.CauseGrant)
	p.answer(device.Done, device.Reading{Group: 1})
	p.now += since
	return p
}

// latePulse is accepted so near the timeout that the timer may run out before it lands.
func latePulse() *puppet {
	p := leasedPuppet(threeGroups.Timeout - 30*ms)
	p.pulse(p.now, node.Never)
	p.answer(device.Done, device.Reading{Group: 1})
	return p
}

func TestAPulseNearTheTimeoutCountsOnlyOnceItHasLanded(t *testing.T) {
	p := latePulse()
	require.False(t, p.settled())
	p.look(device.Reading{Group: 1})
	require.True(t, p.settled())
}

// The device need not even show the pickup.
func TestAPickupMayHideATimerThatRanOut(t *testing.T) {
	p := latePulse()
	p.look(device.Reading{Group: 1})
	for _, assures := range []bool{false, false, true} {
		p.now += threeGroups.Stagger * 2 / 5
		p.pulse(p.now, node.Never)
		p.answer(device.Done, device.Reading{Group: 1})
		require.Equal(t, assures, p.assured(p.now) > 0)
	}
}

func TestARefusedSelectionLengthensNoLease(t *testing.T) {
	p := leasedPuppet(0)
	before := p.remaining(p.now)
	p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
	p.answer(device.Refused, device.Reading{Group: 1})
	require.LessOrEqual(t, p.remaining(p.now), before)
}

func TestAFallbackDoesNotPassForTheSelectionOfTheDefault(t *testing.T) {
	p := leasedPuppet(threeGroups.Timeout - 31*ms)
	p.look(device.Reading{Group: 1})
	p.choose(p.now, 3, 0, node.CauseGrant)
	p.answer(device.Done, device.Reading{Group: 3})
	p.read(p.now)
	p.answer(device.Done, device.Reading{Group: 3})
	require.False(t, p.settled())
	p.look(device.Reading{Group: 3})
	require.True(t, p.settled())
}

// A relay need not show that a person is at its panel.
//
// When a person takes local control, the feeder ends its other leases, and raises an alarm. A visit between two polls shows only by
// its group, so one that ends a lease looks like an early fallback, and revokes the pass.
func TestARelayInLocalControlIsOnlyRead(t *testing.T) {
	for _, theirs := range []device.Reading{{Group: 2, Local: true}, {Group: 2}} {
		p := leasedPuppet(0)
		p.look(theirs)
		for range 100 {
			if p.now += 100 * ms; p.keep(p.now) == node.Never {
				require.Equal(t, device.Read, p.command.Op)
				p.answer(device.Done, theirs)
			}
		}
	}
}

func TestAGrantRestoresOnlyTheChoiceThatItNames(t *testing.T) {
	for visits, restored := range map[int]bool{1: true, 2: false} {
		p, spec := leasedPuppet(0), threeGroups
		spec.Others, p.spec = 1, &spec
		for range visits {
			p.look(device.Reading{Group: 4, Local: true})
			p.look(device.Reading{Group: 4})
		}
		n := &Node{spec: spec, state: p.state}
		n.obey(p.now, &wire.Grant{Group: 4, From: 4, Restore: true, Choices: 1})
		require.Equal(t, restored, !n.state.local())
	}
}

func TestTheNextPersonMayHaveComeWhileTheNodeWasFrozen(t *testing.T) {
	p := leasedPuppet(0)
	for i, gap := range []time.Duration{0, personInterval, 3 * personInterval} {
		p.now += gap
		p.look(device.Reading{Group: 2, Local: true})
		require.EqualValues(t, max(1, i), p.choices)
	}
}

func TestOnlyAGrantShowsANewNodeWhoseGroupItIs(t *testing.T) {
	p, spec := &puppet{now: time.Hour}, threeGroups
	spec.Others = 2
	p.state = newState(p.now, &spec, p)
	for _, reading := range []device.Reading{{Group: 5, Local: true}, {Group: 4, Local: true}, {Group: 4}} {
		p.look(reading)
	}
	require.True(t, p.found)
	p.choose(p.now, 3, 0, node.CauseGrant)
	p.answer(device.Done, device.Reading{Group: 3})
	require.False(t, p.found)
}

type modelBench = model.Bench

func newModelBench(keepsGroup bool, boot time.Duration) modelBench {
	spec := threeGroups
	return model.NewBench(model.RelaySpec{
		Groups: []model.Group{{Fallback: 3}, {Fallback: 3}, {}}, Start: plan.Group(3), KeepsGroup: keepsGroup,
		Heartbeat: spec.Timeout, FallbackDelay: spec.Stagger, WriteBound: spec.WriteBound, Boot: boot,
	})
}

func commissioned(keepsGroup bool, boot time.Duration) error {
	spec := threeGroups
	spec.Primary = true
	return Commission(spec, newModelBench(keepsGroup, boot), func(string) {})
}

// busyBench oversleeps until a time.
type busyBench struct {
	modelBench
	by, until time.Duration
}

func (b busyBench) SleepUntil(at node.Time) {
	if at-b.Now() > 2*threeGroups.WriteBound && at < b.until {
		at += b.by
	}
	b.Advance(at)
}

func TestABusyBenchNeitherFailsARelayNorPassesIt(t *testing.T) {
	for _, by := range []time.Duration{100 * ms, 700 * ms} { // late for the reading, and for the pulse too
		commission := func(until time.Duration) error {
			return Commission(threeGroups, busyBench{newModelBench(false, 5*time.Second), by, until}, func(string) {})
		}
		require.NoError(t, commission(20*time.Second), by)
		require.ErrorIs(t, commission(node.Never), errLate, by)
	}
}

func TestARelayThatPowersUpOnALeasedGroupGetsNoPass(t *testing.T) {
	require.NoError(t, commissioned(false, 5*time.Second))
	require.ErrorIs(t, commissioned(true, 5*time.Second), errNotCut)
}

func TestAFailedCommissioningLeavesTheRelayOnItsDefault(t *testing.T) {
	b := newModelBench(true, 5*time.Second)
	err := Commission(threeGroups, b, func(string) {})
	require.ErrorIs(t, err, errNotCut)
	require.NotContains(t, err.Error(), "by hand")
	require.Equal(t, threeGroups.Default, b.Read().Group)
}

func TestAPrimaryThatBootsWithinItsTimeoutGetsNoPass(t *testing.T) {
	require.ErrorContains(t, commissioned(false, 500*ms), "back in under")
}

func TestAFastClockCutsNoWaitShort(t *testing.T) {
	p, spec := leasedPuppet(0), threeGroups
	spec.SwitchTime, spec.Dwell = time.Second, time.Second
	p.spec = &spec
	p.now = p.since + 1010*ms - 1 // under a second, on a clock that gains 1%
	require.True(t, p.busy(p.now))
	require.True(t, new(wear).resting(p.now, p.since, &spec))
	require.False(t, p.busy(p.now+20*ms))
}

func TestAPersonsChoiceDoesNotPassForASelection(t *testing.T) {
	p := leasedPuppet(0)
	p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
	p.answer(device.Done, device.Reading{Group: 1})
	for _, local := range []bool{true, false} {
		p.read(p.now)
		p.answer(device.Done, device.Reading{Group: 2, Local: local})
		require.False(t, p.settled())
	}
	p.look(device.Reading{Group: 2})
	require.True(t, p.settled())
}

func TestANodeForgetsABypassOnlyOnTheWordOfALogThatKnows(t *testing.T) {
	leader, out := node.Agent(0, 0), node.Relay(0, 1)
	n := &Node{leader: node.KnownLeader{Term: 1, Leader: leader}}
	n.take(leader, 0, &wire.Grant{Term: 1, Number: 1, Out: out})
	n.take(leader, 0, &wire.Grant{Term: 1, Number: 2, Unknown: true})
	require.Equal(t, out, n.out)
	n.take(leader, 0, &wire.Grant{Term: 1, Number: 3})
	require.Zero(t, n.out)
}
