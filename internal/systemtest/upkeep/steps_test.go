package upkeep_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func abandon(a *rig.Amender, status int, more ...string) string {
	a.T.Helper()
	return a.Command(status, "abandon", append(more, "--api", a.URL)...)
}

// A step names each node that does not answer, and is refused without `--unheard`. In a deployment of the first version, every
// relay's node is unheard until `deploy` has been run again.
func TestNoStepTakesSilenceForConsent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		first, second, agent := node.Relay(0, 1), node.Relay(0, 2), node.Agent(1, 2)
		a.Write(rig.Without(g, g.Sites[0].Name, ""))
		a.Give(0, "")
		a.Must("PUT", a.Site+"/status"+rig.LongWait, rig.Full)
		a.Stop(first, agent, node.Site(0))
		time.Sleep(10 * time.Second)
		said := a.Next(2)
		for _, id := range []node.ID{first, agent, node.Site(0)} {
			require.Contains(t, said, id.String())
		}
		require.Contains(t, a.Next(2, "--unheard", "*"), "agent a1.2")
		a.Start(agent)
		require.Contains(t, a.Next(0, "--unheard", "*", "--wait", "30s"), "new folder: r0.1 s0\n")

		a.Stop(append(a.Open().Rollout.Steps[0].Nodes, second)...)
		require.Contains(t, a.Next(2, "--wait", "10s"), "(r0.2). Start each")
		a.Next(0, "--unheard", "r0.2")
	})
}

func TestARolloutRefusesWhatItCannotBearAndHasAWayBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.WithModes)
		g, _ := rig.WithModes()
		tie, island := a.SwitchOf(plan.Restoration), a.SwitchOf(plan.Island)
		index := slices.IndexFunc(a.Plan.Sites, func(s plan.Site) bool { return s.Name == tie })
		steps := a.BeginByHand(g, func(p *plan.Plan) {
			rig.ChangeSite(t, p, index, func(s *plan.Site) { s.Refused = "no settings cover it" })
		})
		a.Must("PUT", "/v1/transfers/"+tie+rig.LongWait, "")
		require.Contains(t, a.Next(2), tie+" is asked for or in force")
		a.Must("DELETE", "/v1/transfers/"+tie+rig.LongWait, "")
		a.Next(0, "--wait", "30s")
		require.Equal(t, reply.TransferRefused, a.Call("PUT", "/v1/transfers/"+tie, "").Code)
		require.Equal(t, reply.TransferRefused, a.Call("PUT", "/v1/islands/"+island, "").Code)
		require.Equal(t, reply.ModeRefused, a.Call("PUT", "/v1/mode", rig.FastTrip).Code)
		require.Contains(t, fmt.Sprint(rig.Decoded[control.Preview](a.Cluster, "GET", "/v1/mode?mode=fast-trip", "").Zones[0].Obstacles), "must stay as it is while its plan is changed")
		require.Empty(t, rig.Decoded[control.Preview](a.Cluster, "GET", "/v1/mode?mode=normal", "").Zones[0].Obstacles)
		require.Equal(t, reply.BypassRefused, a.Call("PUT", a.Relay+"/bypass", "").Code)
		a.Restart(node.Site(index))
		a.Next(0, "--wait", "30s")

		// The island forms by itself while no agent runs.
		a.Stop(steps[1].Nodes...)
		a.Call("PUT", "/v1/islands/"+island+"?already=true&wait=1s", "")
		require.Contains(t, a.Next(2, "--wait", "10s"), island+" is asked for or in force")
		a.Call("DELETE", "/v1/islands/"+island+"?already=true&wait=1s", "")
		a.Await("the way on", func() bool { return rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready })
		a.Call("PUT", "/v1/islands/"+island+"?already=true&wait=1s", "")
		require.Contains(t, abandon(a, 0), "a0.0")
		a.Restart(append(steps[1].Nodes, node.Site(index))...)
		a.Await("the island's settings", func() bool {
			return slices.ContainsFunc(rig.Decoded[struct{ Zones []describe.Summary }](a.Cluster, "GET", "/v1/utility", "").Zones, func(z describe.Summary) bool {
				return z.State == picture.Live && z.Mode != nil && *z.Mode != plan.Normal
			})
		})
		a.Must("GET", "/v1/transfers/"+tie, "")
	})
}

func TestATransferIsWithdrawnBeforeItsFeedersGetTheirFirstMode(t *testing.T) {
	_, from := rig.Utility()
	to, index := new(*from), slices.IndexFunc(from.Sites, func(s plan.Site) bool { return s.Transfer })
	to.Sites = slices.Clone(from.Sites)
	to.Sites[index].Control = plan.Switched
	require.Equal(t, deploy.Step{Action: deploy.Withdraw, Nodes: []node.ID{node.Site(index)}}, deploy.Steps(from, to, planner.Route{}, nil)[0])
}

// heldAfterStepOne gets a hold on a site that goes past an API whose folder has yet to be copied, and returns how to copy it.
func heldAfterStepOne(t *testing.T, w host.World) (a *rig.Amender, copyFolder func()) {
	a = rig.Amending(t, w, rig.Utility)
	g, _ := rig.Utility()
	a.Write(rig.Without(g, g.Sites[0].Name, ""))
	a.Give(0, "")
	a.Next(0)
	require.Equal(t, reply.NotGoverned, a.Call("PUT", a.Site+"/hold?by=Ada", "").Code)
	copyFolder = a.BackUp(a.Folder)
	require.NoError(t, api.Announce(a.Folder, nil, nil))
	a.Must("PUT", a.Site+"/hold?by=Ada", "")
	return a, copyFolder
}

// Step 1 checks that a site or a relay that goes has no hold, and the API then takes no new one on it.
func TestNoHoldIsLeftOnWhatHasGone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, putBack := heldAfterStepOne(t, w)
		require.Contains(t, a.Next(2), "has not been copied")
		putBack()
		steps := a.Open().Rollout.Steps
		a.Stop(steps[0].Nodes...)
		require.Contains(t, a.Next(2, "--wait", "10s"), "release it")
		for range steps[1:] {
			a.Next(0, "--unchecked")
		}
		a.Restart(append(steps[0].Nodes, rig.Operator)...)
		a.Await("a leader", func() bool { return rig.Decoded[describe.Zone](a.Cluster, "GET", a.Zone, "").State == picture.Live })
		require.Empty(t, a.HoldsOf(0))
	})
}

// A site that gets other zones must have no hold either.
func TestAHeldSiteDoesNotChangeZones(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		far := rig.Planned("../testdata/substations.toml")
		a := rig.Amending(t, w, far)
		g, _ := far()
		moved := rig.Without(g, "", "")
		moved.Sites[0].Bus = g.Sites[len(g.Sites)-1].Bus
		a.Must("PUT", "/v1/sites/"+url.PathEscape(g.Sites[0].Name)+"/hold?by=Ada", "")
		a.Write(moved)
		require.Contains(t, a.Give(0, "1\n"), "holds "+g.Sites[0].Name+": release it")
	})
}

func TestAnAmendmentThatLeavesThePlanAsItIsFinishes(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		moved := *g
		moved.Buses = slices.Clone(g.Buses)
		moved.Buses[2].X++
		a.Write(&moved)
		a.Give(0, "")
		require.Equal(t, a.Plan.Digest, a.Open().Rollout.Plan)
		for _, step := range a.Open().Rollout.Steps {
			if a.Next(0, "--wait", "30s"); step.Action == deploy.StopAgents {
				a.Stop(step.Nodes...)
			} else if step.Action == deploy.ChangeSites {
				a.Restart(append(step.Nodes, rig.Operator)...)
			}
		}
	})
}

func TestANodeRefusesAPlanThatItHasBeenTakenFrom(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		older := a.BackUp(a.Dir)
		a.Write(rig.Without(g, g.Sites[0].Name, ""))
		a.Give(0, "")
		a.Finish(func(deploy.Action) {})
		older()
		for _, id := range []node.ID{node.Agent(0, 0), node.Relay(0, 0), node.Site(1)} {
			a.Stop(id)
			require.ErrorContains(t, refusedStart(a.Cluster, id, func(*nodeconfig.Config) {}), fmt.Sprint(id, " has since been given plan"))
		}
	})
}

func TestARevokedTokenEndsThoughTheReloadIsRefused(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		c.Start(rig.Operator)
		require.NoError(t, c.Deployment.Revoke([]node.ID{rig.Operator}))
		require.NoError(t, os.WriteFile(c.Files[rig.Operator], []byte("{"), 0o600))
		c.Reload(rig.Operator)
		require.EqualValues(t, "unauthenticated", c.Call("GET", c.Zone, "").Code)
	})
}

func TestATieClosedByHandStopsTheLoading(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		geared := rig.RunningGeared(t, w, plan.Restoration, gateway.DNP3)
		a := &rig.Amender{Cluster: geared.Cluster, Inv: geared.Inventory, Dir: filepath.Dir(filepath.Dir(geared.Folder))}
		g, _ := rig.WithModes()
		steps := a.BeginByHand(g, func(p *plan.Plan) {
			rig.ChangeSite(t, p, geared.ID.Index(), func(s *plan.Site) { s.Refused = "no settings cover it" })
		})
		for _, step := range steps[:slices.IndexFunc(steps, func(s deploy.Step) bool { return s.Action == deploy.LoadRelays })] {
			if a.Next(0, "--wait", "30s"); step.Action == deploy.Withdraw {
				a.Restart(step.Nodes...)
			} else {
				a.Stop(step.Nodes...)
			}
		}
		geared.Turn("hand away")
		require.Contains(t, a.Next(2, "--wait", "10s"), geared.Name+" is asked for or in force")
		geared.Turn("hand home")
		a.Next(0, "--wait", "10s")
		require.Contains(t, steps[len(steps)-2].Nodes, geared.ID)
	})
}

func TestATransferIsWithdrawnBeforeItsFeedersLoseTheirLastMode(t *testing.T) {
	_, to := rig.Utility()
	from, index := new(*to), slices.IndexFunc(to.Sites, func(s plan.Site) bool { return s.Transfer })
	from.Sites = slices.Clone(to.Sites)
	from.Sites[index].Control = plan.Switched
	require.Equal(t, deploy.Step{Action: deploy.Withdraw, Nodes: []node.ID{node.Site(index)}}, deploy.Steps(from, to, planner.Route{}, nil)[0])
}

// An API that has restarted since the agents stopped knows nothing of their holds and modes. Before the first `load-relays`,
// their zones then count as unheard.
func TestAnAPIThatHasRestartedVouchesForNoStoppedZone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, putBack := heldAfterStepOne(t, w)
		putBack()
		a.Stop(a.Open().Rollout.Steps[0].Nodes...)
		a.Restart(rig.Operator)
		require.Contains(t, a.Next(2, "--wait", "30s"), "has not heard "+a.Plan.Zones[0].Name)
		a.Next(0, "--unheard", "a*")
	})
}

// withdrawing returns how to begin a rollout that withdraws a tie, and how to list switchgear for that.
func withdrawing(t *testing.T, w host.World) (a *rig.Amender, id node.ID, begin, fit func()) {
	a = rig.Amending(t, w, rig.WithModes)
	g, _ := rig.WithModes()
	tie := a.SwitchOf(plan.Restoration)
	index := slices.IndexFunc(a.Plan.Sites, func(s plan.Site) bool { return s.Name == tie })
	begin = func() {
		a.BeginByHand(g, func(p *plan.Plan) {
			rig.ChangeSite(t, p, index, func(s *plan.Site) { s.Refused = "no settings cover it" })
		})
	}
	return a, node.Site(index), begin, func() {
		gear := emulate.SwitchProfile(gateway.DNP3)
		gear.SwitchMS = 200
		a.Inv.Profiles["gear"] = gear
		a.Inv.Devices = append(a.Inv.Devices, inventory.Device{Node: tie, Profile: "gear", Address: "127.0.0.9:9"})
	}
}

func restartedAtChangeSites(a *rig.Amender) []node.ID {
	steps := a.Open().Rollout.Steps
	return steps[slices.IndexFunc(steps, func(s deploy.Step) bool { return s.Action == deploy.ChangeSites })].Nodes
}

func TestAWithdrawnTransferTakesUpAMendedInventory(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, id, begin, fit := withdrawing(t, w)
		begin()
		a.Next(0, "--wait", "30s")
		fit()
		mended, err := a.Open().Mend(a.Inv)
		require.NoError(t, err)
		require.Contains(t, mended, id)
		require.Contains(t, restartedAtChangeSites(a), id)
	})
}

func TestAWithdrawnTransferThatGetsSwitchgearIsRestartedPastItsFence(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, id, begin, fit := withdrawing(t, w)
		fit()
		begin()
		require.Contains(t, restartedAtChangeSites(a), id)
	})
}

func TestAStepIsNotCheckedOnAnotherDeployment(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		own, rehearsal := &rig.Amender{}, rig.Amending(t, w, rig.Utility)
		own.Cluster = rig.DeployedOn(t, w, rig.Utility, func(_ *plan.Plan, used *inventory.Inventory) { own.Inv = used })
		own.Dir, own.URL = filepath.Dir(filepath.Dir(own.Folder)), rehearsal.URL
		g, _ := rig.Utility()
		own.BeginByHand(g, func(*plan.Plan) {})
		require.Contains(t, own.Next(2, "--token-file", filepath.Join(rehearsal.Folder, api.Read.TokenFile())), "another deployment")
	})
}

// To remove a dead relay, stop its node and name that with `--unheard`. Its bypass or its local control then stops no step, and
// ends with it. The order is proven with it in service.
func TestARelayThatHasDiedCanBeRemoved(t *testing.T) {
	for name, die := range map[string]func(*rig.Amender, node.ID, string){
		"bypassed": func(a *rig.Amender, id node.ID, name string) {
			a.DeclareOut(id, name)
			a.Must("PUT", a.Zone+"/mode"+rig.LongWait, rig.Normal)
		},
		"in local control": func(a *rig.Amender, id node.ID, _ string) {
			a.Turn(id, "local on")
			time.Sleep(2 * time.Second)
			a.Stop(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a := rig.Amending(t, w, rig.WithModes)
				g, _ := rig.WithModes()
				id, name := a.FirstMover()
				die(a, id, name)
				a.Inv.Devices = slices.DeleteFunc(a.Inv.Devices, func(d inventory.Device) bool { return d.Node == id.String() || d.Node == name })
				a.Write(rig.Without(g, "", name))
				a.Give(0, "")
				a.Next(2)
				a.Next(0, "--wait", "30s", "--unheard", id.String())
				next, err := a.Open().NextPlan()
				require.NoError(t, err)
				steps := a.Open().Rollout.Steps
				for i, step := range steps {
					if i > 0 {
						a.Next(0, "--wait", "30s")
					}
					a.Open()
					a.Follow(step, next)
				}
				a.Await("a leader", func() bool { return rig.Decoded[describe.Zone](a.Cluster, "GET", a.Zone, "").State == picture.Live })
				a.Must("PUT", a.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				require.Zero(t, rig.Decoded[describe.Zone](a.Cluster, "GET", a.Zone, "").Local)
			})
		})
	}
}

func TestAgentsThatWereOnlyPausedMoveNoRelayInARollout(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		a.AwaitHead(true)
		steps := a.BeginByHand(g, func(*plan.Plan) {})
		var thaws []func()
		a.Next(0)
		for _, id := range steps[0].Nodes {
			thaws = append(thaws, a.Freeze(id))
		}
		a.Next(0, "--wait", "30s")
		for _, thaw := range thaws {
			thaw()
		}
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, a.Defaults(), a.Groups(), "leased while others are loaded")
		}
	})
}

// Before a relay is loaded, every relay's node must be fenced, which it is within a second of its folder's copy. Each relay
// that is not yet loaded must show its old stamp, and the default of its feeder's mode.
func TestNoRelayIsLoadedUntilEveryGatewayIsFenced(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, head := rig.Amending(t, w, rig.Utility), node.Relay(0, 0)
		g, _ := rig.Utility()
		steps := a.BeginByHand(g, func(*plan.Plan) {})
		a.Next(0)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(a.Files[head]), nodeconfig.FenceFileName(head))))
		a.Stop(steps[0].Nodes...)
		require.Contains(t, a.Next(2, "--wait", "30s"), "(r0.0) could still obey")
		a.Command(0, "step", "1")
		a.Await("the way on", func() bool { return rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready })
		abandon(a, 0)
		a.Restart(steps[0].Nodes...)
		a.AwaitHead(true)
	})
}

// islandAfterAWave takes a change through its first wave, and then has an island form by itself.
func islandAfterAWave(t *testing.T, w host.World, begin func(*rig.Amender, *grid.Grid)) (*rig.Amender, *rig.Geared) {
	geared := rig.RunningGeared(t, w, plan.Island, gateway.DNP3)
	a := &rig.Amender{Cluster: geared.Cluster, Inv: geared.Inventory, Dir: filepath.Dir(filepath.Dir(geared.Folder)), Scratch: t.TempDir()}
	g, _ := rig.WithModes()
	begin(a, g)
	for _, step := range a.Open().Rollout.Steps[:2] {
		a.Next(0, "--wait", "30s")
		a.Do(step)
	}
	require.Equal(t, deploy.LoadRelays, a.Open().Rollout.Steps[2].Action)
	geared.Turn("hand away")
	time.Sleep(5 * time.Second)
	return a, geared
}

// An island can form by itself during a rollout. `--after` and `amend` choose an order that keeps the margins there too, so
// finish the rollout. A feeder may keep another mode only if that has its margins in the island as well.
func TestAnIslandThatFormsBetweenWavesStopsNoStep(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, _ := islandAfterAWave(t, w, func(a *rig.Amender, g *grid.Grid) {
			next := rig.Without(g, "", "")
			next.Limits.MaxLoad *= 1.25
			a.Write(next)
			a.Give(0, "")
		})
		for steps := a.Open().Rollout.Steps[2:]; steps[0].Action != deploy.StartAgents; steps = steps[1:] {
			if a.Next(0, "--wait", "30s"); steps[0].Action == deploy.LoadRelays {
				a.Do(steps[0])
			}
		}
	})
}

// If no order is proven in an island that has formed, the next wave waits for it to return. If its feeder has other switchgear,
// that takes a person, since its node waits for the agents.
func TestAnIslandStopsAWaveThatIsNotProvenInIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, geared := islandAfterAWave(t, w, func(a *rig.Amender, g *grid.Grid) {
			running := planner.Running{Grid: g, Plan: a.Plan}
			prepared, err := a.Open().Prepare(deploy.Change{From: running, To: running, Route: planner.Route{Waves: [][]planner.Place{{{Relay: 0}}, {{Relay: 1}}}}}, a.Inv)
			require.NoError(t, err)
			require.NoError(t, prepared.Begin())
		})
		require.Contains(t, a.Next(2), geared.Name+" is asked for or in force")
		a.Next(0, "--unchecked")
		a.Stop(node.Relay(0, 1))
		a.Next(0) // change-sites loads nothing
	})
}

func TestTheAPIMustRestartThoughThePlanIsTheSame(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		next := rig.Without(g, "", "")
		next.Limits.MaxLoad *= 1 + 1e-9
		a.Write(next)
		a.Give(0, "")
		d := a.Open()
		require.Equal(t, d.Plan, d.Rollout.Plan)
		for _, step := range d.Rollout.Steps[:len(d.Rollout.Steps)-1] {
			if a.Next(0, "--wait", "30s"); step.Action == deploy.ChangeSites {
				a.Restart(step.Nodes...)
			} else {
				a.Stop(step.Nodes...)
			}
		}
		require.Contains(t, a.Next(2, "--wait", "5s"), "the API still has the old plan: restart it")
		a.Restart(rig.Operator)
		a.Next(0, "--wait", "30s")
	})
}
