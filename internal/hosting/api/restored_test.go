package api_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// **A node's `NODE.fence` and `fence-NODE.json`** have a key `version`.
//
//reference:formats Stored
func TestABackupThatIsPutBackInMidRolloutLiftsNoFence(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		next := without(g, "", "")
		next.Relays[0].CTRatio *= 2
		a.write(next)

		// The gateways are down while the first try is abandoned, and the backup has that abandonment in it.
		a.give(0, "")
		agents := a.open().Rollout.Steps[0].Nodes
		a.next(0, "--wait", "30s")
		a.stop(agents...)
		time.Sleep(3 * time.Second)
		gateways := []node.ID{node.Relay(0, 0), node.Relay(0, 1)}
		a.stop(gateways...)
		a.abandon(0, "--unheard", "r0.[01]")
		a.restart(append(gateways, agents...)...)
		a.awaitHead(true)
		older := a.backUp(a.dir)

		a.give(0, "")
		a.next(0, "--wait", "30s")
		a.stop(agents...)
		wave := a.open().Rollout.Steps[1]
		require.Equal(t, deploy.LoadRelays, wave.Action)
		a.next(0, "--wait", "30s")
		a.stop(wave.Nodes...)

		older()
		a.open()
		a.restart(append(wave.Nodes, agents...)...)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, a.defaults(), a.groups(), "the old plan moves a relay")
		}

		a.give(0, "")
		for _, step := range a.open().Rollout.Steps {
			a.next(0, "--wait", "30s", "--unheard", "r*")
			a.do(step)
		}
		time.Sleep(15 * time.Second)
		zone := decoded[control.Zone](a.cluster, "GET", a.zone, "")
		require.NotEmpty(t, zone.Relays)
		for _, relay := range zone.Relays {
			require.False(t, relay.Silent, "%s is still fenced", relay.Name)
		}
	})
}

func TestAnAbandonmentFollowsAGatewayToAnotherMachine(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		agents := a.beginByHand(g, func(*plan.Plan) {})[0].Nodes
		a.next(0, "--wait", "30s")
		a.stop(agents...)
		time.Sleep(3 * time.Second)
		a.stop(a.open().Machines["yard"]...)
		a.abandon(0, "--unheard", "yard")

		// They take their data folders along, and with those their fences.
		yard := &a.inv.Machines[slices.IndexFunc(a.inv.Machines, func(m inventory.Machine) bool { return m.Name == "yard" })]
		spare := *yard
		spare.Name, spare.Host, spare.Nodes = "spare", hosttest.Subnet(t)+"77", []string{"r0.*"}
		yard.Nodes = []string{"r1.*"}
		a.inv.Machines = append(a.inv.Machines, spare)
		layout, err := deploy.LayIn(a.dir, a.plan, a.inv, nil)
		require.NoError(t, err)
		require.NoError(t, layout.Draw(g))
		_, err = layout.Write(a.dir)
		require.NoError(t, err)
		moved := a.open().Machines["spare"]
		a.restart(slices.Concat(agents, moved, []node.ID{operator})...)
		a.awaitHead(true)
	})
}

// Before `start-agents`, the API and all other nodes must run the new plan, none may still be fenced, and each relay must show
// its new stamp and default.
//
//reference:rollout What each step checks
func TestTheLastStepWaitsForAGatewayThatIsStillFenced(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, late := amending(t, w, utility), node.Relay(0, 1)
		g, _ := utility()
		next := without(g, "", "")
		next.Limits.MaxLoad *= 1 + 1e-9
		a.write(next)
		a.give(0, "")
		d := a.open()
		require.Equal(t, d.Plan, d.Rollout.Plan)
		for _, step := range d.Rollout.Steps[:len(d.Rollout.Steps)-1] {
			if a.next(0, "--wait", "30s"); step.Action == deploy.ChangeSites {
				a.restart(slices.DeleteFunc(append(step.Nodes, operator), func(id node.ID) bool { return id == late })...)
			} else {
				a.stop(step.Nodes...)
			}
		}
		require.Contains(t, a.next(2, "--wait", "5s"), "(r0.1) is still fenced")
		a.restart(late)
		a.next(0, "--wait", "30s")
	})
}

func TestABackupGivesAWithdrawnTransferNoOldPlanBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		index := slices.IndexFunc(a.plan.Sites, func(s plan.Site) bool { return s.Transfer })
		tie, older := node.Site(index), a.backUp(a.dir)
		withdraw := func() {
			a.beginByHand(g, func(p *plan.Plan) { changeSite(t, p, index, func(s *plan.Site) { s.Refused = "no settings cover it" }) })
			a.next(0, "--unchecked")
			a.restart(tie)
			a.next(0, "--unchecked")
			time.Sleep(3 * time.Second)
			a.stop(tie)
		}
		withdraw()
		a.abandon(0)
		a.start(tie)

		withdraw()
		older()
		require.ErrorContains(t, a.refusedStart(tie, func(*service.Config) {}), "was withdrawn")
		withdraw() // the same change, begun again
	})
}

func TestABackupLiftsNoFenceOfSwitchgear(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, tie, _ := tieKeptHome(t, w)
		time.Sleep(3 * time.Second)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(a.files[tie.id]), service.FenceFileName(tie.id))))
		a.restart(tie.id)
		time.Sleep(20 * time.Second)
		require.True(t, decoded[control.Standing](a.cluster, "GET", tie.path, "").Fenced, "it hears the old plan's agents")
	})
}
