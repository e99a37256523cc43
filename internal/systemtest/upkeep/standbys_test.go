package upkeep_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// followsWithoutTheYard requires that the standbys alone carry out an order.
func followsWithoutTheYard(a *rig.Amender) {
	a.StopMachine("yard")
	a.Must("PUT", "/v1/orders/proof"+rig.LongWait, `{"mode": "fast-trip", "zones": ["F2"]}`)
	require.True(a.T, a.IsIn("F2", plan.FastTrip))
}

func TestCanStopCountsOnAStandbyOnlyOnceItHasAnswered(t *testing.T) {
	rig.InEachLayout(t, func(t *testing.T, w host.World) {
		a := rig.WithStandbys(t, w)
		a.Must("PUT", rig.RedFlag, rig.Between(30*time.Minute, time.Hour))
		require.Equal(t, len(a.Relays), a.Machine("spare").StandingBy)
		require.Zero(t, a.Machine("yard").StandingBy)

		answer := a.CanStop("yard")
		require.True(t, answer.Safe, answer.Message)
		require.Empty(t, answer.Relays)
		require.Len(t, answer.TakenOver, len(a.Relays))
		answer = a.CanStop("spare")
		require.True(t, answer.Safe, answer.Message)
		require.Empty(t, slices.Concat(answer.Relays, answer.TakenOver))
		require.Equal(t, "misses_order", a.Effect("yard", "spare"))

		lone := node.Standby(1, 0)
		a.Stop(lone)
		answer = a.CanStop("yard")
		require.False(t, answer.Safe)
		require.Equal(t, []string{"F2.R1"}, answer.Relays)
		a.Await("the census", func() bool { return len(a.Machine("spare").Troubles) > 0 })
		require.Equal(t, []node.ID{lone}, a.Machine("spare").Troubles[0].Nodes)
		a.Start(lone)

		a.HandOver()
		a.Await("no trouble", func() bool { return len(a.Machine("spare").Troubles)+len(a.Machine("yard").Troubles) == 0 })
		require.Zero(t, a.Machine("spare").StandingBy)
		require.Len(t, a.CanStop("spare").TakenOver, len(a.Relays))
		a.StopMachine("yard")
		require.Equal(t, "misses_order", a.Effect("spare"))
		a.Must("DELETE", rig.RedFlag, "")
		require.Equal(t, "no_standby", a.Effect("spare"), "a script that reboots both in turn must wait for the first")
	})
}

func TestStandbysTakeOverAfterARotationAndAfterARestore(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.WithStandbys(t, rig.Served{World: w})
		key := filepath.Join(a.Deployment.Folder("spare"), "r1.0b.key")
		old, err := os.ReadFile(key)
		require.NoError(t, err)
		all := slices.Sorted(maps.Keys(a.Files))
		for _, step := range []func() error{func() error { return a.Deployment.Announce(all) }, a.Deployment.Switch, a.Deployment.Retire} {
			require.NoError(t, step())
			a.Reload(all...)
		}
		rotated, _ := os.ReadFile(key)
		require.NotEqual(t, old, rotated)
		followsWithoutTheYard(a)

		g, _ := rig.Unleased()
		a.Write(g)
		a.ArchiveWith(filepath.Join(a.Scratch, "inventory.toml"))(rig.Nobody)
		a.StopMachine("yard")
		require.True(t, a.BeginRestored().Begun)
		a.Await("its mode", func() bool { return rig.Decoded[describe.Zone](a.Cluster, "GET", "/v1/zones/F2", "").Mode != nil })
		a.Must("DELETE", "/v1/orders/proof"+rig.LongWait+"&despite_holds=true", "")
		require.True(t, a.IsIn("F2", plan.Normal))
	})
}

// The standbys serve as it begins. Where no stamp is read, both nodes must stop for the loading.
func TestARolloutFencesAndRestartsBothNodes(t *testing.T) {
	sweeptest.Long(t)
	for name, change := range map[string]func(*inventory.Inventory){"stamps": func(*inventory.Inventory) {}, "no stamps": withoutStamps} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a := rig.WithStandbys(t, rig.Served{World: w}, change)
				a.HandOver()
				g, _ := rig.Unleased()
				a.Write(rig.WithNewCTs(g, "F2.R2"))
				status, said := tryRollout(a)
				require.Zero(t, status, said)
				standby := node.Standby(1, 1)
				a.Stop(standby)
				require.Contains(t, a.Next(2), "does not hear, or has no status from: F2.R2 (r1.1b)")
				a.Start(standby)

				for _, step := range a.Open().Rollout.Steps {
					a.Next(0, "--wait", "30s", "--loaded", "yard")
					if step.Action == deploy.ChangeSites { // which asks for every gateway, and so lists none
						step.Nodes = slices.Concat(step.Nodes, a.Deployment.Machines["yard"], a.Deployment.Machines["spare"])
					}
					switch others := slices.DeleteFunc(slices.Clone(step.Nodes), func(id node.ID) bool { return id == standby }); {
					case step.Action == deploy.StopAgents:
						requireFence(a, step, standby)
					case step.Action == deploy.ChangeSites:
						a.Do(deploy.Step{Action: step.Action, Nodes: others})
						require.Contains(t, a.Next(2), "(r1.1b) does not run on the new plan")
					case len(others) < len(step.Nodes) && name == "no stamps":
						a.Do(deploy.Step{Action: step.Action, Nodes: others})
						require.Contains(t, a.Next(2, "--loaded", "yard"), "(r1.1b) still runs")
					}
					a.Do(step)
				}
				a.Plan = a.NextPlan()
				a.ReportSwitches()
				followsWithoutTheYard(a)
			})
		})
	}
}

// requireFence has a node miss the copy that brings its fence.
func requireFence(a *rig.Amender, step deploy.Step, id node.ID) {
	fence, aside := filepath.Join(filepath.Dir(a.Files[id]), id.String()+".fence"), filepath.Join(a.Scratch, "fence")
	a.Stop(id)
	require.NoError(a.T, os.Rename(fence, aside))
	a.Start(id)
	a.Do(step)
	require.Contains(a.T, a.Next(2, "--wait", "30s"), "("+id.String()+") could still obey")
	require.NoError(a.T, os.Rename(aside, fence))
}

func TestAnAmendmentAddsAndRemovesStandbysWithTheirRelays(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.WithStandbys(t, rig.Served{World: w})
		g, _ := rig.Unleased()
		all := len(a.Relays)
		for i, amended := range []*grid.Grid{rig.Without(g, "", "F2.R4"), g} {
			a.Equip(amended)
			a.Write(amended)
			a.Give(0, "")
			a.TakeSteps(func(deploy.Action) {})
			a.ScrapRemoved()
			a.ReportSwitches()
			machines := a.Open().Machines
			require.Len(t, machines["spare"], all-1+i)
			for _, id := range machines["yard"] {
				require.Contains(t, machines["spare"], id.Twin())
			}
		}
		a.Deployment = a.Open()
		followsWithoutTheYard(a)
	})
}

// Each time the machines are reloaded in the order that deploy asks for.
func TestStandbysAreAddedAndTakenAwayInAFastTrip(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		const yard = 3
		a := rig.WithStandbys(t, rig.Served{World: w}, func(inv *inventory.Inventory) { inv.Machines[yard].Standby = "" })
		a.Must("PUT", rig.RedFlag, rig.FastTrip)
		still := a.Stillness(a.Plan.Zones[0].Name, "F2")
		redeploy := func(standby string) {
			g, _ := rig.Unleased()
			a.Inv.Machines[yard].Standby = standby
			layout, err := deploy.LayIn(a.Dir, a.Plan, a.Inv, g)
			require.NoError(t, err)
			require.NoError(t, layout.Draw(g))
			_, err = layout.Write(a.Dir)
			require.NoError(t, err)
			a.Deployment = a.Open()
			a.Reload(rig.Operator)
			for _, machine := range []string{"control", "depot", "substation", "yard"} {
				require.NoError(t, a.Servers[a.Deployment.Folder(machine)].Reload())
				time.Sleep(5 * time.Second)
			}
			for _, id := range a.Deployment.Machines["spare"] {
				a.Start(id)
			}
			a.Await("the order to be met", func() bool { return len(a.Unmet()) == 0 })
		}
		term := func() uint64 { return *rig.Decoded[describe.Zone](a.Cluster, "GET", "/v1/zones/F2", "").Term }
		before := term()
		redeploy("spare")
		require.Equal(t, before, term(), "no agent has restarted")
		require.Len(t, a.CanStop("yard").TakenOver, len(a.Relays))
		a.HandOver()
		a.StopMachine("spare")
		redeploy("")
		require.Len(t, a.CanStop("yard").Relays, len(a.Relays))
		still()
		a.Must("DELETE", rig.RedFlag, "")
		require.True(t, a.IsIn("F2", plan.Normal))
	})
}

func TestAFencedStandbyIsNotCountedOn(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.WithStandbys(t, w)
		fenced := node.Standby(1, 0)
		a.Stop(fenced)
		fence := filepath.Join(filepath.Dir(a.Files[fenced]), fenced.String()+".fence")
		require.NoError(t, os.WriteFile(fence, []byte(`{"version": 1, "turn": 1, "number": 1}`), 0o600))
		a.Start(fenced)
		answer := a.CanStop("yard")
		require.False(t, answer.Safe)
		require.Equal(t, []string{"F2.R1"}, answer.Relays)
		a.Await("the trouble", func() bool { return len(a.Machine("spare").Troubles) > 0 })
		spare := a.Machine("spare")
		require.Contains(t, spare.Troubles[0].Text, "would not take over")
		require.Equal(t, len(a.Relays)-1, spare.StandingBy)
	})
}

func TestCanStopDoesNotCountOnAServerThatHasJustStopped(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.WithStandbys(t, w)
		a.StopMachine("yard")
		answer := a.CanStop("spare")
		require.False(t, answer.Safe)
		require.Len(t, answer.Relays, len(a.Relays))
	})
}

// Whatever has befallen either server, one that can-stop allows to go is then stopped, and an order must still be carried out.
func TestAServerThatCanStopAllowsIsNotMissed(t *testing.T) {
	sweeptest.Long(t)
	lone := node.Standby(1, 0)
	for name, c := range map[string]struct {
		befall  func(*rig.Amender)
		allowed []string
	}{
		"nothing":              {func(*rig.Amender) {}, []string{"yard", "spare"}},
		"a takeover":           {func(a *rig.Amender) { a.HandOver() }, []string{"yard", "spare"}},
		"a stopped standby":    {func(a *rig.Amender) { a.Stop(lone) }, []string{"spare"}},
		"a stopped first node": {func(a *rig.Amender) { a.Stop(lone.Principal()) }, []string{"yard"}},
		"a restarted standby":  {func(a *rig.Amender) { a.Stop(lone); a.Start(lone) }, []string{"yard", "spare"}},
	} {
		for _, machine := range []string{"yard", "spare"} {
			t.Run(name+", "+machine, func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					a := rig.WithStandbys(t, w)
					c.befall(a)
					answer := a.CanStop(machine)
					require.Equal(t, slices.Contains(c.allowed, machine), answer.Safe, answer.Message)
					if answer.Safe {
						a.StopMachine(machine)
						a.Must("PUT", "/v1/orders/proof"+rig.LongWait, `{"mode": "fast-trip", "zones": ["F2"]}`)
						require.True(t, a.IsIn("F2", plan.FastTrip))
					}
				})
			})
		}
	}
}

// The leader has missed the reload, so it still has the old node's address. The new node has yet to start.
func TestANodeThatWasMovedGetsNoGrantFromALeaderWithAnOldFolder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		const yard = 3
		a := rig.WithStandbys(t, w, func(inv *inventory.Inventory) { inv.Machines[yard].Standby = "" })
		agents := rig.Decoded[describe.Zone](a.Cluster, "GET", "/v1/zones/F2", "").Agents
		spare, _ := a.Inv.Find("spare")
		a.Inv.Machines[yard].Nodes, a.Inv.Machines[spare].Nodes = []string{"r0.*"}, []string{"r1.*"}
		g, _ := rig.Unleased()
		layout, err := deploy.LayIn(a.Dir, a.Plan, a.Inv, g)
		require.NoError(t, err)
		require.NoError(t, layout.Draw(g))
		_, err = layout.Write(a.Dir)
		require.NoError(t, err)
		for i, id := range node.Agents(a.Plan.Zones[1]) {
			if !agents[i].Leads {
				require.NoError(t, a.Nodes[id].Reload(id))
			}
		}
		time.Sleep(time.Second)
		still := a.Stillness("F2")
		a.Call("PUT", rig.RedFlag, rig.FastTrip)
		time.Sleep(10 * time.Second)
		require.Contains(t, a.Unmet(), "F2")
		still()
	})
}

func TestCanStopCountsOnStandbysOverSlowLinks(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		a := rig.WithStandbys(t, network)
		network.Spoil(800*time.Millisecond, 801*time.Millisecond, 0)
		time.Sleep(time.Minute)
		answer := a.CanStop("yard")
		require.True(t, answer.Safe, answer.Message)
	})
}
