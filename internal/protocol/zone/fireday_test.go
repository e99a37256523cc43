package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const plainTie, onwardTie = 2, 3

// suppliesOnAFireDay makes the zone's switch a tie, which needs group 4 from normal and group 5 from fast trip.
func suppliesOnAFireDay(z *plan.Zone) {
	z.Sites[0].Island, z.Relays[0].Others, z.Modes[0].Name = false, make([]protection.Settings, 3), plan.FastTrip
	z.Modes = append(z.Modes[:1],
		plan.Mode{Name: "tie", Kind: plan.Restoration, Moves: []plan.Move{{To: 4}}},
		plan.Mode{Name: plan.FireDayName("tie"), Kind: plan.Restoration, From: plan.FastTrip, Moves: []plan.Move{{To: 5}}})
}

func TestAZoneInFastTripServesATieFromThereAndReturnsThere(t *testing.T) {
	atRest := node.Modes{Ordered: fastTrip, In: fastTrip}
	l := electedOn(atRest, asking, suppliesOnAFireDay)
	require.Equal(t, node.Modes{Ordered: fastTrip, In: onwardTie, Phase: node.Entering, Serves: boundary}, l.next(long))
	require.Equal(t, []plan.Group{3}, l.modes.change.May(0))
	require.EqualValues(t, 5, l.modes.named(0))

	l = electedOn(node.Modes{Ordered: fastTrip, In: onwardTie, Phase: node.Leaving, Serves: boundary}, withdrawn, suppliesOnAFireDay)
	l.modes.change.Answered(0, 0, 3)
	require.Equal(t, atRest, l.next(long))
	require.EqualValues(t, 3, l.modes.named(0))
}

func TestATieWaitsUntilFastTripIsComplete(t *testing.T) {
	changing := node.Modes{Ordered: fastTrip, In: fastTrip, Phase: node.Entering}
	l := electedOn(changing, asking, suppliesOnAFireDay)
	require.Equal(t, node.InAnotherMode, l.switches.declines(&l.switches.all[0]))
	changing.Serves = boundary // it was taken up before the order came
	require.Equal(t, changing, electedOn(changing, asking, suppliesOnAFireDay).next(long))
}

func TestAZoneKeepsTheModeThatItHasBegunForATie(t *testing.T) {
	for in, ordered := range map[int]int{plainTie: fastTrip, onwardTie: 0} {
		l := electedOn(node.Modes{Ordered: ordered, In: in, Serves: boundary, Away: true}, asking, suppliesOnAFireDay)
		require.Equal(t, in, l.modes.goal())
		require.Equal(t, in == onwardTie, l.switches.permits(long, &l.switches.all[0]).FromFastTrip)
	}
}

func TestANewLogUnderATieKeepsTheFastTripThatItCameFrom(t *testing.T) {
	l := electedOn(node.Modes{Unknown: true}, closed, suppliesOnAFireDay)
	l.leases.relays[0].report.Group = 5
	require.Equal(t, node.Modes{Ordered: fastTrip, In: onwardTie, Serves: boundary, Away: true}, l.next(long))
}
