package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// waitsForATail gives the zone two modes for fire, in which its relay waits for a second, and has a side step to group 4.
// The way between them leads through normal.
func waitsForATail(z *plan.Zone) {
	z.Relays[0].Others, z.Relays[0].SwitchTime = make([]protection.Settings, 2), time.Second
	z.Relays = append(z.Relays, z.Relays[0])
	for i, name := range []string{plan.FastTrip, plan.HeadAlone} {
		z.Modes[i] = plan.Mode{Name: name, Kind: plan.Ordered, Moves: []plan.Move{{Relay: 1, To: plan.Group(3 + i)}, {To: 3, After: []int{0}}}, SideSteps: []plan.SideStep{{To: 4}}}
	}
}

func TestAChangeIsHeldUpBySilenceOrByLastingTooLong(t *testing.T) {
	named := func(now node.Time, silent bool) int {
		l := electedOn(node.Modes{Ordered: fastTrip, In: fastTrip, Phase: node.Entering}, wire.SwitchReport{}, waitsForATail)
		l.modes.countdowns.inherited.HoldUp.Set = false // as if it had opened the change itself
		l.modes.change.Answered(0, 0, 2)
		l.leases.relays[1].lost = silent
		l.modes.watchHoldUp(now)
		return int(l.modes.named(0))
	}
	require.Equal(t, 3, named(400*time.Millisecond, true))
	require.Equal(t, 4, named(time.Second, true))
	require.Equal(t, 3, named(2*time.Second, false), "relays that take a second are not made to switch twice")
	require.Equal(t, 4, named(3*time.Second, false))
}

// nearReplica has followers that answer at once. Nothing else may be asked of it.
type nearReplica struct{ Replica }

func (nearReplica) RoundTrip() time.Duration { return 0 }
func (nearReplica) Confirmed() node.Time     { return long }

func (nearReplica) MayLackAHold() bool { return false }
