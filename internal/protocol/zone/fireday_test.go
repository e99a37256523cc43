package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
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

func TestAReleasedRelayGoesByABaseThatIsRuledOut(t *testing.T) {
	const normal, fast, onward, islanded = 2, 3, 5, 6
	hasAnIsland := func(z *plan.Zone) {
		z.Sites = append(z.Sites, plan.Site{Index: 1, Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}})
		z.Modes = append(z.Modes, plan.Mode{Kind: plan.Island, Switch: 1, Moves: []plan.Move{{To: islanded}}})
		z.Relays[0].Others = make([]protection.Settings, 4)
	}
	// With one relay, a single move would mend any state.
	hasTwoRelays := func(z *plan.Zone) {
		z.Relays = append(z.Relays, z.Relays[0])
		for i, m := range z.Modes {
			z.Modes[i].Moves = []plan.Move{m.Moves[0], {Relay: 1, To: m.Moves[0].To}}
		}
	}
	inTie := node.Modes{In: onwardTie, Serves: boundary}
	for name, c := range map[string]struct {
		logged      node.Modes
		tie, island plan.Position
		from, to    plan.Group
		byHand      bool
	}{
		"up it, under an island":                  {inTie, plan.Open, plan.Away, normal, fast, false},
		"down it, under a tie closed by hand":     {node.Modes{}, plan.Away, plan.Home, fast, normal, false},
		"past it, under the tie that is served":   {inTie, plan.Away, plan.Home, normal, onward, false},
		"up it, beside a tie with leave to close": {node.Modes{In: onwardTie, Serves: boundary, Away: true}, plan.Away, plan.Home, normal, fast, true},
	} {
		l := electedOn(c.logged, wire.SwitchReport{Answered: 1, Position: c.tie}, suppliesOnAFireDay, hasAnIsland, hasTwoRelays)
		l.switches.all[0].attended = c.byHand
		l.switches.all[1].standing = wire.SwitchReport{Answered: 1, Position: c.island}
		for r := range l.zone.Relays {
			l.leases.hear(&link.Message{From: node.Relay(0, r), Newest: true}, &wire.RelayReport{Group: c.from, Local: true, Choices: 1})
		}
		l.releaseAt(long, 0)
		require.Equal(t, c.to, l.people.turn(0).Group, name)
	}
}
