package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// hear is answer by way of the check for a group that is ahead of its settings.
func (p *puppet) hear(reading device.Reading) {
	if !p.premature(p.now+ms, device.Answer{Outcome: device.Done, Reading: &reading}) {
		p.answer(device.Done, reading)
	}
}

func TestAGroupThatMayBeAheadOfItsSettingsWaitsOutTheWriteBound(t *testing.T) {
	for name, begin := range map[string]func(*puppet) plan.Group{
		"a selection": func(p *puppet) plan.Group {
			p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
			return 2
		},
		"a fallback": func(p *puppet) plan.Group {
			p.read(p.now)
			return 3
		},
	} {
		p := leasedPuppet(0)
		began, shown := p.now, device.Reading{Group: begin(p), Early: true}
		for p.hear(shown); !p.settled(); p.hear(shown) {
			require.EqualValues(t, 1, p.Group, name)
			p.now += 5 * ms
			p.read(p.now)
		}
		require.Equal(t, shown.Group, p.Group, name)
		require.InDelta(t, 55*ms, p.now-began, float64(5*ms), name)
	}
}

// overrun has a selection take effect a while after it was given up.
func (p *puppet) overrun(to plan.Group, after time.Duration) {
	from := p.Reading
	p.choose(p.now, to, p.now+threeGroups.Lease, node.CauseGrant)
	p.answer(device.Unknown, from)
	p.look(from)
	p.now += after
	p.look(device.Reading{Group: to})
}

func TestALateSelectionIsUndoneAtOnce(t *testing.T) {
	withMode := threeGroups
	withMode.Others = 1
	for _, c := range []struct {
		from, late, undo plan.Group
		after            time.Duration
	}{{3, 1, 3, 7 * time.Second}, {3, 4, 3, time.Second}, {1, 2, 1, 100 * ms}, {1, 2, 3, 2500 * ms}} {
		p := leasedPuppet(0)
		p.spec = &withMode
		if c.from == 3 {
			p.now += withMode.Timeout
		}
		p.look(device.Reading{Group: c.from})
		p.overrun(c.late, c.after)
		require.True(t, p.overran, c)
		require.False(t, p.sure() || p.local(), c)
		require.Equal(t, node.Never, p.keep(p.now), c)
		require.Equal(t, []any{device.Select, c.undo}, []any{p.command.Op, p.command.Group}, c)
		p.answer(device.Done, device.Reading{Group: c.undo})
		require.True(t, p.sure(), c)
	}
}

func TestARelayThatHasOverrunStillChangesMode(t *testing.T) {
	p, spec := leasedPuppet(0), threeGroups
	spec.Others, p.spec = 1, &spec
	p.look(device.Reading{Group: 3})
	p.overrun(4, 7*time.Second)
	p.keep(p.now)
	p.answer(device.Done, device.Reading{Group: 3})
	p.choose(p.now, 4, 0, node.CauseGrant)
	for _, group := range []plan.Group{3, 3, 4} {
		p.answer(device.Done, device.Reading{Group: group})
		require.Equal(t, group == 4, p.settled())
		p.now += 3500 * ms
		p.read(p.now)
	}
	require.True(t, p.sure())
}

func TestALostWriteAfterAnOverrunIsWaitedForOnlyAsLong(t *testing.T) {
	p, spec := leasedPuppet(0), threeGroups
	spec.Others, p.spec = 1, &spec
	p.look(device.Reading{Group: 3})
	p.overrun(4, time.Second)
	p.keep(p.now)
	p.answer(device.Done, device.Reading{Group: 3})
	p.choose(p.now, 4, 0, node.CauseGrant)
	p.answer(device.Unknown, device.Reading{Group: 3})
	require.InDelta(t, 1300*ms, p.quietUntil-p.now, float64(200*ms))
}

func TestAPersonsGroupIsNotTakenForALateSelection(t *testing.T) {
	p := leasedPuppet(0)
	p.overrun(2, longestWrite+time.Second)
	require.True(t, p.local() && !p.overran)

	p = leasedPuppet(0)
	p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
	p.answer(device.Unknown, device.Reading{Group: 1})
	for _, r := range []device.Reading{{Group: 1}, {Group: 1, Local: true}, {Group: 2}} {
		p.look(r)
	}
	require.True(t, p.local() && !p.overran)
}

func TestAStreamOfReportsKeepsBackNeitherPulsesNorGrants(t *testing.T) {
	p := leasedPuppet(0)
	for pulses := 0; pulses < 3; {
		p.stale = true
		require.Equal(t, node.Never, p.keep(p.now))
		if p.command.Op == device.Pulse {
			pulses++
		}
		p.now += 20 * ms
		p.answer(device.Done, device.Reading{Group: 1})
		require.Positive(t, p.assured(p.now))
	}
	n := &Node{spec: threeGroups, state: p.state, pass: 1, greeted: true, waiting: &wire.Grant{Number: 1, Group: 1}}
	for range 2 {
		n.state.pending = false
		n.Changed(p.now)
		n.Step(p.now)
	}
	require.Nil(t, n.waiting)
}

func TestASluggishRelayIsTriedUntilItMends(t *testing.T) {
	p := leasedPuppet(0)
	for _, sluggish := range []bool{false, true} {
		p.pulse(p.now, node.Never)
		p.now += 400 * ms
		p.answer(device.Done, device.Reading{Group: 1})
		require.Equal(t, sluggish, p.sluggish())
	}
	p.look(device.Reading{Group: 3})
	p.now = p.keep(p.now)
	for _, op := range []device.Op{device.Read, device.Pulse} {
		p.keep(p.now)
		require.Equal(t, op, p.command.Op)
		p.answer(device.Done, device.Reading{Group: 3})
	}
	require.False(t, p.sluggish())
}

// A store that hides the move would hide a person too.
func TestAMoveThatIsNotShownIsRepeatedOnlyForAWhile(t *testing.T) {
	for unmoved, want := range map[bool]int{true: 4, false: 0} {
		p := leasedPuppet(0)
		p.choose(p.now, 3, 0, node.CauseGrant)
		began, repeats := p.now, 0
		for p.now < began+time.Minute {
			if p.now += 10 * ms; p.pending {
				p.answered(p.now, device.Answer{Outcome: []device.Outcome{device.Done, device.Refused}[repeats%2], Doubt: device.Stale, Unmoved: unmoved})
			}
			if !p.settled() {
				p.settle(p.now)
			} else if p.keep(p.now); p.pending && p.command.Op == device.Select {
				repeats++
				require.Less(t, p.now-began, repeatFor)
			}
		}
		require.Equal(t, want, repeats)
	}
}

// retried has a selection given up, and shown as soon as its retry has been accepted.
func retried() (p *puppet, lastRead node.Time) {
	p, spec := leasedPuppet(0), threeGroups
	spec.WriteBound, p.spec = 200*ms, &spec
	p.choose(p.now, 2, p.now+spec.Lease, node.CauseGrant)
	p.answer(device.Unknown, device.Reading{Group: 1})
	p.look(device.Reading{Group: 1})
	lastRead = p.readAt
	p.now += 100 * ms
	p.choose(p.now, 2, p.now+spec.Lease, node.CauseGrant)
	p.answer(device.Done, device.Reading{Group: 2})
	return p, lastRead
}

func TestALateSelectionDoesNotPassForItsRetry(t *testing.T) {
	p, lastRead := retried()
	require.GreaterOrEqual(t, p.selectable, p.wrote+p.spec.WriteBound, "the retry may yet land")
	require.Equal(t, lastRead, p.pulsed, "the first may have restarted the timer")

	p.now += longestWrite - 50*ms
	p.Group, p.base = 3, 3
	p.look(device.Reading{Group: 2})
	require.True(t, p.overran, "the retry may be as late")
}

func TestOneLostWriteHoldsUpOnlyTheMoveAfterItsRetry(t *testing.T) {
	p, _ := retried()
	for _, group := range []plan.Group{1, 2, 1, 2} {
		p.now = max(p.now, p.selectable)
		p.look(p.Reading)
		p.choose(p.now, group, p.now+p.spec.Lease, node.CauseGrant)
		p.answer(device.Done, device.Reading{Group: group})
		require.LessOrEqual(t, p.selectable, p.now, "the next move waits")
	}
}
