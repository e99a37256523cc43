package modes_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
)

// `plan` names each relay with `accept_blind`. A change is finished, or a switch closed, only once that relay sees again.
func TestARelayThatIsBlindForLongMovesOnlyIfTheGridSaysSo(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Seed: 1, FireRisk: new(1.0)})
	for _, accepted := range []bool{false, true} {
		g.Relays[3].SwitchTime, g.Relays[3].AcceptBlind = time.Second, accepted
		p, text := planned(t, g, planner.Leases)
		moves := named(t, p.Zones[0], plan.FastTrip).Moves
		require.Equal(t, accepted, slices.ContainsFunc(moves, func(m plan.Move) bool { return m.Relay == 3 }))
		require.Equal(t, accepted, strings.Contains(strings.Join(modes.Summary(p), " "), "blind in a change of mode: F1.R4."))
		_, err := verified(t, g, text)
		require.NoError(t, err)
		if g.Relays[3].AcceptBlind = false; accepted {
			_, err = verified(t, g, text)
			require.ErrorContains(t, err, "trails F1.R4")
		}
	}
}
