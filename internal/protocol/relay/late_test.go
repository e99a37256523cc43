package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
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
	n := &Node{spec: threeGroups, link: link.New(node.Config{}), state: p.state, pass: 1, greeted: true, waiting: &wire.Grant{Number: 1, Group: 1}}
	for range 2 {
		n.state.pending = false
		n.Changed(p.now)
		n.Step(p.now)
	}
	require.Nil(t, n.waiting)
}

func TestAReportNeedsNoReadIfTheRelaysOwnReadingFollowsIt(t *testing.T) {
	for _, unvouched := range []bool{false, true} {
		p := leasedPuppet(0)
		p.choose(p.now, 2, p.now+threeGroups.Lease, node.CauseGrant)
		p.stale = true
		p.answered(p.now+ms, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 2}, Unvouched: unvouched})
		p.keep(p.now + ms)
		require.Equal(t, unvouched, p.pending)
	}
}

// If two writes in a row take over 250 ms, and over three times W, to be answered, the relay is not leased again until a pulse is
// answered in time.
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
