package zone

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const headAlone = 2

// extended has the second mode go on from the first one's end, to group 5.
func extended(z *plan.Zone) {
	waitsForATail(z)
	for r := range z.Relays {
		z.Relays[r].Others = make([]protection.Settings, 3)
	}
	z.Modes[1].Moves = slices.Concat(z.Modes[0].Moves, []plan.Move{{Relay: 1, To: 5, After: []int{1}}, {To: 5, After: []int{2}}})
}

func TestAZoneGoesOnToTheLongerFastTripWithoutLeavingItsOwn(t *testing.T) {
	atRest := node.Modes{Ordered: headAlone, In: fastTrip}
	l := electedOn(atRest, wire.SwitchReport{}, extended)
	l.leases.relays[1].Answered = true
	holder := l.people.at[1].holder
	l.people.at[1].holder = astray
	require.Equal(t, atRest, l.next(long))
	l.people.at[1].holder = holder
	l.switches.away = true
	require.True(t, crossing{l.modes}.stays(), "whatever else it waits for")
	l.switches.away = false
	require.Equal(t, node.Modes{Ordered: headAlone, In: headAlone, Phase: node.Entering}, l.next(long))
	require.EqualValues(t, 5, l.modes.named(1))
}

func TestRelaysGoBackOnlyAsFarAsTheShorterFastTrip(t *testing.T) {
	leaving := node.Modes{Ordered: fastTrip, In: headAlone, Phase: node.Leaving}
	l := electedOn(leaving, wire.SwitchReport{}, extended)
	l.modes.change.Answered(0, 0, 3)
	l.modes.change.Answered(1, 0, 5)
	l.leases.relays[1].lost = true
	require.Equal(t, leaving, l.next(long))
	require.EqualValues(t, 3, l.modes.named(0))
	l.modes.noteStep(1, 1, false)
	l.modes.change.Answered(1, 1, 3)
	require.Equal(t, node.Modes{Ordered: fastTrip, In: fastTrip, Phase: node.Entering}, l.next(long))
}

func TestNoRelayGoesBackWhileAnotherMayBeShortOfFastTrip(t *testing.T) {
	l := electedOn(node.Modes{Ordered: fastTrip, In: headAlone, Phase: node.Leaving}, wire.SwitchReport{}, extended)
	l.modes.change.Answered(0, 0, 2)
	require.Equal(t, node.Modes{Ordered: fastTrip, In: headAlone, Phase: node.Entering}, l.next(long))
}

func TestSilenceKeepsAZoneInTheModeForFireThatItHas(t *testing.T) {
	l := electedOn(node.Modes{Ordered: headAlone, In: fastTrip, Phase: node.Leaving}, wire.SwitchReport{}, waitsForATail)
	require.Equal(t, node.Leaving, l.next(long).Phase)
	l.leases.relays[1].lost = true
	require.Equal(t, node.Entering, l.next(long).Phase)
	l.leases.relays[1].lost, l.leases.relays[1].Answered = false, false
	require.Equal(t, node.Entering, l.next(long).Phase)
	l.leases.relays[1].Answered = true
	require.Equal(t, node.Leaving, l.next(long).Phase)

	l.leases.relays[1].lost = true
	require.Equal(t, node.Entering, l.next(long).Phase)
	l.leases.relays[1].lost = false
	require.Equal(t, node.Entering, l.next(long).Phase, "each try through normal recloses, so there is no third")
	l.modes.awaitReadings()
	require.Zero(t, l.modes.words[1].balks, "a repeat of the order allows more")
}

func TestARelayThatTakesNoWritesTurnsACrossingBack(t *testing.T) {
	l := electedOn(node.Modes{Ordered: headAlone, In: fastTrip, Phase: node.Leaving}, wire.SwitchReport{}, waitsForATail)
	require.Equal(t, node.Leaving, l.next(long).Phase)
	l.leases.relays[1].report.Unwritable = true
	require.Equal(t, node.Entering, l.next(long).Phase)
}
