package upkeep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// deployAgain writes the folders for the inventory as it now is, and reloads nothing.
func deployAgain(a *rig.Amender) inventory.Pins {
	g, _ := rig.Unleased()
	layout, err := deploy.LayIn(a.Dir, a.Plan, a.Inv, g)
	require.NoError(a.T, err)
	require.NoError(a.T, layout.Draw(g))
	_, err = layout.Write(a.Dir)
	require.NoError(a.T, err)
	return layout.Pins
}

// Agents tell a node from its old copy only by its count of moves.
func TestAStandbyThatIsAddedAgainElsewhereCountsAsMoved(t *testing.T) {
	const symptom = "it looks like its old copy"
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.WithStandbys(t, w)
		yard, _ := a.Inv.Find("yard")
		standby := node.Standby(1, 0)
		old := deployAgain(a)[standby]
		a.Inv.Machines[yard].Standby = ""
		deployAgain(a)
		a.Inv.Machines[yard].Standby = "depot"
		added := deployAgain(a)[standby]
		require.Equal(t, []string{"spare", "depot"}, []string{old.Machine, added.Machine})
		require.Greater(t, added.Moves, old.Moves, symptom)
	})
}

// The old copy still runs, and the relay takes only one connection.
func TestAMovedNodesOldCopyLeavesItsRelayToTheNewOne(t *testing.T) {
	const symptom = "the new node cannot move its relay"
	rig.InBubble(t, func(t *testing.T, w host.World) {
		const yard = 3
		a := rig.WithStandbys(t, w, func(inv *inventory.Inventory) { inv.Machines[yard].Standby = "" })
		a.Turn(node.Relay(1, 0), "connections oldest")
		spare, _ := a.Inv.Find("spare")
		a.Inv.Machines[yard].Nodes, a.Inv.Machines[spare].Nodes = []string{"r0.*"}, []string{"r1.*"}
		deployAgain(a)
		for _, id := range append(node.Agents(a.Plan.Zones[1]), node.Operator(0)) {
			require.NoError(t, a.Nodes[id].Reload(id))
		}
		stopOldCopy := a.Stops[node.Relay(1, 0)]
		a.Deployment = a.Open()
		for _, id := range a.Deployment.Machines["spare"] {
			a.Start(id)
		}
		a.Call("PUT", rig.RedFlag, rig.FastTrip)
		time.Sleep(time.Minute)
		besideOldCopy := a.IsIn("F2", plan.FastTrip)
		stopOldCopy()
		a.Await("fast trip, without the old copy", func() bool { return a.IsIn("F2", plan.FastTrip) })
		require.True(t, besideOldCopy, symptom)
	})
}
