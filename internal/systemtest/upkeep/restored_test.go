package upkeep_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// **A node's `NODE.fence` and `fence-NODE.json`** have a key `version`.
func TestABackupThatIsPutBackInMidRolloutLiftsNoFence(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		next := rig.Without(g, "", "")
		next.Relays[0].CTRatio *= 2
		a.Write(next)

		// The gateways are down while the first try is abandoned, and the backup has that abandonment in it.
		a.Give(0, "")
		agents := a.Open().Rollout.Steps[0].Nodes
		a.Next(0, "--wait", "30s")
		a.Stop(agents...)
		time.Sleep(3 * time.Second)
		gateways := []node.ID{node.Relay(0, 0), node.Relay(0, 1)}
		a.Stop(gateways...)
		abandon(a, 0, "--unheard", "r0.[01]")
		a.Restart(append(gateways, agents...)...)
		a.AwaitHead(true)
		older := a.BackUp(a.Dir)

		a.Give(0, "")
		a.Next(0, "--wait", "30s")
		a.Stop(agents...)
		wave := a.Open().Rollout.Steps[1]
		require.Equal(t, deploy.LoadRelays, wave.Action)
		a.Next(0, "--wait", "30s")
		a.Stop(wave.Nodes...)

		older()
		a.Open()
		a.Restart(append(wave.Nodes, agents...)...)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, a.Defaults(), a.Groups(), "the old plan moves a relay")
		}

		a.Give(0, "")
		for _, step := range a.Open().Rollout.Steps {
			a.Next(0, "--wait", "30s", "--unheard", "r*")
			a.Do(step)
		}
		time.Sleep(15 * time.Second)
		zone := rig.Decoded[describe.Zone](a.Cluster, "GET", a.Zone, "")
		require.NotEmpty(t, zone.Relays)
		for _, relay := range zone.Relays {
			require.False(t, relay.Silent, "%s is still fenced", relay.Name)
		}
	})
}

func TestAnAbandonmentFollowsAGatewayToAnotherMachine(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		agents := a.BeginByHand(g, func(*plan.Plan) {})[0].Nodes
		a.Next(0, "--wait", "30s")
		a.Stop(agents...)
		time.Sleep(3 * time.Second)
		a.Stop(a.Open().Machines["yard"]...)
		abandon(a, 0, "--unheard", "yard")

		// They take their data folders along, and with those their fences.
		yard := &a.Inv.Machines[slices.IndexFunc(a.Inv.Machines, func(m inventory.Machine) bool { return m.Name == "yard" })]
		spare := *yard
		spare.Name, spare.Host, spare.Nodes = "spare", hosttest.Subnet(t)+"77", []string{"r0.*"}
		yard.Nodes = []string{"r1.*"}
		a.Inv.Machines = append(a.Inv.Machines, spare)
		layout, err := deploy.LayIn(a.Dir, a.Plan, a.Inv, nil)
		require.NoError(t, err)
		require.NoError(t, layout.Draw(g))
		_, err = layout.Write(a.Dir)
		require.NoError(t, err)
		moved := a.Open().Machines["spare"]
		a.Restart(slices.Concat(agents, moved, []node.ID{rig.Operator})...)
		a.AwaitHead(true)
	})
}

// Before `start-agents`, the API and all other nodes must run the new plan, none may still be fenced, and each relay must show
// its new stamp and default.
func TestTheLastStepWaitsForAGatewayThatIsStillFenced(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, late := rig.Amending(t, w, rig.Utility), node.Relay(0, 1)
		g, _ := rig.Utility()
		next := rig.Without(g, "", "")
		next.Limits.MaxLoad *= 1 + 1e-9
		a.Write(next)
		a.Give(0, "")
		d := a.Open()
		require.Equal(t, d.Plan, d.Rollout.Plan)
		for _, step := range d.Rollout.Steps[:len(d.Rollout.Steps)-1] {
			if a.Next(0, "--wait", "30s"); step.Action == deploy.ChangeSites {
				a.Restart(slices.DeleteFunc(append(step.Nodes, rig.Operator), func(id node.ID) bool { return id == late })...)
			} else {
				a.Stop(step.Nodes...)
			}
		}
		require.Contains(t, a.Next(2, "--wait", "5s"), "(r0.1) is still fenced")
		a.Restart(late)
		a.Next(0, "--wait", "30s")
	})
}

func TestABackupGivesAWithdrawnTransferNoOldPlanBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		index := slices.IndexFunc(a.Plan.Sites, func(s plan.Site) bool { return s.Transfer })
		tie, older := node.Site(index), a.BackUp(a.Dir)
		withdraw := func() {
			a.BeginByHand(g, func(p *plan.Plan) {
				rig.ChangeSite(t, p, index, func(s *plan.Site) { s.Refused = "no settings cover it" })
			})
			a.Next(0, "--unchecked")
			a.Restart(tie)
			a.Next(0, "--unchecked")
			time.Sleep(3 * time.Second)
			a.Stop(tie)
		}
		withdraw()
		abandon(a, 0)
		a.Start(tie)

		withdraw()
		older()
		require.ErrorContains(t, refusedStart(a.Cluster, tie, func(*nodeconfig.Config) {}), "was withdrawn")
		withdraw() // the same change, begun again
	})
}

func TestABackupLiftsNoFenceOfSwitchgear(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, tie, _ := tieKeptHome(t, w)
		time.Sleep(3 * time.Second)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(a.Files[tie.ID]), nodeconfig.FenceFileName(tie.ID))))
		a.Restart(tie.ID)
		time.Sleep(20 * time.Second)
		require.True(t, rig.Decoded[sites.Standing](a.Cluster, "GET", tie.Path, "").Fenced, "it hears the old plan's agents")
	})
}
