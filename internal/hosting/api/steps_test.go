package api_test

import (
	"bytes"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func amending(t *testing.T, w host.World, utility func() (*grid.Grid, *plan.Plan)) *amender {
	a := &amender{scratch: t.TempDir()}
	a.cluster = deployedOn(t, w, utility, func(_ *plan.Plan, used *inventory.Inventory) { a.inv = used }).run()
	a.dir = filepath.Dir(filepath.Dir(a.folder))
	return a
}

// command gives a subcommand of rollout.
func (a *amender) command(status int, name string, more ...string) string {
	a.t.Helper()
	var said bytes.Buffer
	require.Equal(a.t, status, commands.Converse(append([]string{"rollout", name, a.dir}, more...), nil, &said, &said), "%s", &said)
	return said.String()
}

// next gives the next step.
func (a *amender) next(status int, more ...string) string {
	a.t.Helper()
	return a.command(status, "step", append(more, strconv.Itoa(a.open().Rollout.Taken+1), "--api", a.url)...)
}

func (a *amender) abandon(status int, more ...string) string {
	a.t.Helper()
	return a.command(status, "abandon", append(more, "--api", a.url)...)
}

func (a *amender) stop(ids ...node.ID) {
	for _, id := range ids {
		a.stops[id]()
	}
}

// beginByHand begins a rollout to a plan with the same settings, in one wave.
func (a *amender) beginByHand(g *grid.Grid, change func(*plan.Plan)) []deploy.Step {
	next, route := new(*a.plan), planner.Route{Waves: make([][]planner.Place, 1)}
	change(next)
	for id := range a.relays {
		route.Waves[0] = append(route.Waves[0], planner.Place{Zone: id.Zone(), Relay: id.Index()})
	}
	d := a.open()
	prepared, err := d.Prepare(deploy.Change{From: planner.Running{Grid: g, Plan: a.plan}, To: planner.Running{Grid: g, Plan: next}, Route: route}, a.inv)
	require.NoError(a.t, err)
	require.NoError(a.t, prepared.Begin())
	return d.Rollout.Steps
}

// A step names each node that does not answer, and is refused without `--unheard`. In a deployment of the first version, every
// relay's node is unheard until `deploy` has been run again.
//
//reference:rollout Giving your word
func TestNoStepTakesSilenceForConsent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		first, second, agent := node.Relay(0, 1), node.Relay(0, 2), node.Agent(1, 2)
		a.write(without(g, g.Sites[0].Name, ""))
		a.give(0, "")
		a.must("PUT", a.site+"/status"+longWait, full)
		a.stop(first, agent, node.Site(0))
		time.Sleep(10 * time.Second)
		said := a.next(2)
		for _, id := range []node.ID{first, agent, node.Site(0)} {
			require.Contains(t, said, id.String())
		}
		require.Contains(t, a.next(2, "--unheard", "*"), "agent a1.2")
		a.start(agent)
		require.Contains(t, a.next(0, "--unheard", "*", "--wait", "30s"), "new folder: r0.1 s0\n")

		a.stop(append(a.open().Rollout.Steps[0].Nodes, second)...)
		require.Contains(t, a.next(2, "--wait", "10s"), "(r0.2). Start each")
		a.next(0, "--unheard", "r0.2")
	})
}

func TestARolloutRefusesWhatItCannotBearAndHasAWayBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, withModes)
		g, _ := withModes()
		tie, island := a.switchOf(plan.Restoration), a.switchOf(plan.Island)
		index := slices.IndexFunc(a.plan.Sites, func(s plan.Site) bool { return s.Name == tie })
		steps := a.beginByHand(g, func(p *plan.Plan) { changeSite(t, p, index, func(s *plan.Site) { s.Refused = "no settings cover it" }) })
		a.must("PUT", "/v1/transfers/"+tie+longWait, "")
		require.Contains(t, a.next(2), tie+" is asked for or in force")
		a.must("DELETE", "/v1/transfers/"+tie+longWait, "")
		a.next(0, "--wait", "30s")
		require.Equal(t, control.TransferRefused, a.call("PUT", "/v1/transfers/"+tie, "").code)
		require.Equal(t, control.TransferRefused, a.call("PUT", "/v1/islands/"+island, "").code)
		require.Equal(t, control.ModeRefused, a.call("PUT", "/v1/mode", fastTrip).code)
		require.Contains(t, fmt.Sprint(decoded[control.Preview](a.cluster, "GET", "/v1/mode?mode=fast-trip", "").Zones[0].Obstacles), "must stay as it is while its plan is changed")
		require.Empty(t, decoded[control.Preview](a.cluster, "GET", "/v1/mode?mode=normal", "").Zones[0].Obstacles)
		require.Equal(t, control.BypassRefused, a.call("PUT", a.relay+"/bypass", "").code)
		a.restart(node.Site(index))
		a.next(0, "--wait", "30s")

		// The island forms by itself while no agent runs.
		a.stop(steps[1].Nodes...)
		a.call("PUT", "/v1/islands/"+island+"?already=true&wait=1s", "")
		require.Contains(t, a.next(2, "--wait", "10s"), island+" is asked for or in force")
		a.call("DELETE", "/v1/islands/"+island+"?already=true&wait=1s", "")
		a.await("the way on", func() bool { return decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready })
		a.call("PUT", "/v1/islands/"+island+"?already=true&wait=1s", "")
		require.Contains(t, a.abandon(0), "a0.0")
		a.restart(append(steps[1].Nodes, node.Site(index))...)
		a.await("the island's settings", func() bool {
			return slices.ContainsFunc(decoded[struct{ Zones []control.Summary }](a.cluster, "GET", "/v1/utility", "").Zones, func(z control.Summary) bool {
				return z.State == control.Live && z.Mode != nil && *z.Mode != plan.Normal
			})
		})
		a.must("GET", "/v1/transfers/"+tie, "")
	})
}

func TestATransferIsWithdrawnBeforeItsFeedersGetTheirFirstMode(t *testing.T) {
	_, from := utility()
	to, index := new(*from), slices.IndexFunc(from.Sites, func(s plan.Site) bool { return s.Transfer })
	to.Sites = slices.Clone(from.Sites)
	to.Sites[index].Control = plan.Switched
	require.Equal(t, deploy.Step{Action: deploy.Withdraw, Nodes: []node.ID{node.Site(index)}}, deploy.Steps(from, to, planner.Route{}, nil)[0])
}

// heldAfterStepOne gets a hold on a site that goes past an API whose folder has yet to be copied, and returns how to copy it.
func heldAfterStepOne(t *testing.T, w host.World) (a *amender, copyFolder func()) {
	a = amending(t, w, utility)
	g, _ := utility()
	a.write(without(g, g.Sites[0].Name, ""))
	a.give(0, "")
	a.next(0)
	require.Equal(t, control.NotGoverned, a.call("PUT", a.site+"/hold?by=Ada", "").code)
	copyFolder = a.backUp(a.folder)
	require.NoError(t, api.Announce(a.folder, nil, nil))
	a.must("PUT", a.site+"/hold?by=Ada", "")
	return a, copyFolder
}

// Step 1 checks that a site or a relay that goes has no hold, and the API then takes no new one on it.
//
//reference:rollout Amendments
func TestNoHoldIsLeftOnWhatHasGone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, putBack := heldAfterStepOne(t, w)
		require.Contains(t, a.next(2), "has not been copied")
		putBack()
		steps := a.open().Rollout.Steps
		a.stop(steps[0].Nodes...)
		require.Contains(t, a.next(2, "--wait", "10s"), "release it")
		for range steps[1:] {
			a.next(0, "--unchecked")
		}
		a.restart(append(steps[0].Nodes, operator)...)
		a.await("a leader", func() bool { return decoded[control.Zone](a.cluster, "GET", a.zone, "").State == control.Live })
		require.Empty(t, a.holdsOf(0))
	})
}

// A site that gets other zones must have no hold either.
//
//reference:rollout Amendments
func TestAHeldSiteDoesNotChangeZones(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		far := planned("testdata/substations.toml")
		a := amending(t, w, far)
		g, _ := far()
		moved := without(g, "", "")
		moved.Sites[0].Bus = g.Sites[len(g.Sites)-1].Bus
		a.must("PUT", "/v1/sites/"+url.PathEscape(g.Sites[0].Name)+"/hold?by=Ada", "")
		a.write(moved)
		require.Contains(t, a.give(0, "1\n"), "holds "+g.Sites[0].Name+": release it")
	})
}

func TestAnAmendmentThatLeavesThePlanAsItIsFinishes(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		moved := *g
		moved.Buses = slices.Clone(g.Buses)
		moved.Buses[2].X++
		a.write(&moved)
		a.give(0, "")
		require.Equal(t, a.plan.Digest, a.open().Rollout.Plan)
		for _, step := range a.open().Rollout.Steps {
			if a.next(0, "--wait", "30s"); step.Action == deploy.StopAgents {
				a.stop(step.Nodes...)
			} else if step.Action == deploy.ChangeSites {
				a.restart(append(step.Nodes, operator)...)
			}
		}
	})
}

func TestANodeRefusesAPlanThatItHasBeenTakenFrom(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		older := a.backUp(a.dir)
		a.write(without(g, g.Sites[0].Name, ""))
		a.give(0, "")
		a.finish(func(deploy.Action) {})
		older()
		for _, id := range []node.ID{node.Agent(0, 0), node.Relay(0, 0), node.Site(1)} {
			a.stop(id)
			require.ErrorContains(t, a.refusedStart(id, func(*service.Config) {}), fmt.Sprint(id, " has since been given plan"))
		}
	})
}

func TestARevokedTokenEndsThoughTheReloadIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		c.start(operator)
		require.NoError(t, c.deployment.Revoke([]node.ID{operator}))
		require.NoError(t, os.WriteFile(c.files[operator], []byte("{"), 0o600))
		c.reload(operator)
		require.EqualValues(t, "unauthenticated", c.call("GET", c.zone, "").code)
	})
}

func TestATieClosedByHandStopsTheLoading(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		geared := runningGeared(t, w, plan.Restoration, gateway.DNP3)
		a := &amender{cluster: geared.cluster, inv: geared.inventory, dir: filepath.Dir(filepath.Dir(geared.folder))}
		g, _ := withModes()
		steps := a.beginByHand(g, func(p *plan.Plan) {
			changeSite(t, p, geared.id.Index(), func(s *plan.Site) { s.Refused = "no settings cover it" })
		})
		for _, step := range steps[:slices.IndexFunc(steps, func(s deploy.Step) bool { return s.Action == deploy.LoadRelays })] {
			if a.next(0, "--wait", "30s"); step.Action == deploy.Withdraw {
				a.restart(step.Nodes...)
			} else {
				a.stop(step.Nodes...)
			}
		}
		geared.turn("hand away")
		require.Contains(t, a.next(2, "--wait", "10s"), geared.name+" is asked for or in force")
		geared.turn("hand home")
		a.next(0, "--wait", "10s")
		require.Contains(t, steps[len(steps)-2].Nodes, geared.id)
	})
}

func TestATransferIsWithdrawnBeforeItsFeedersLoseTheirLastMode(t *testing.T) {
	_, to := utility()
	from, index := new(*to), slices.IndexFunc(to.Sites, func(s plan.Site) bool { return s.Transfer })
	from.Sites = slices.Clone(to.Sites)
	from.Sites[index].Control = plan.Switched
	require.Equal(t, deploy.Step{Action: deploy.Withdraw, Nodes: []node.ID{node.Site(index)}}, deploy.Steps(from, to, planner.Route{}, nil)[0])
}

// An API that has restarted since the agents stopped knows nothing of their holds and modes. Before the first `load-relays`,
// their zones then count as unheard.
//
//reference:rollout Giving your word
func TestAnAPIThatHasRestartedVouchesForNoStoppedZone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, putBack := heldAfterStepOne(t, w)
		putBack()
		a.stop(a.open().Rollout.Steps[0].Nodes...)
		a.restart(operator)
		require.Contains(t, a.next(2, "--wait", "30s"), "has not heard "+a.plan.Zones[0].Name)
		a.next(0, "--unheard", "a*")
	})
}

// withdrawing returns how to begin a rollout that withdraws a tie, and how to list switchgear for that.
func withdrawing(t *testing.T, w host.World) (a *amender, id node.ID, begin, fit func()) {
	a = amending(t, w, withModes)
	g, _ := withModes()
	tie := a.switchOf(plan.Restoration)
	index := slices.IndexFunc(a.plan.Sites, func(s plan.Site) bool { return s.Name == tie })
	begin = func() {
		a.beginByHand(g, func(p *plan.Plan) { changeSite(t, p, index, func(s *plan.Site) { s.Refused = "no settings cover it" }) })
	}
	return a, node.Site(index), begin, func() {
		gear := emulate.SwitchProfile(gateway.DNP3)
		gear.SwitchMS = 200
		a.inv.Profiles["gear"] = gear
		a.inv.Devices = append(a.inv.Devices, inventory.Device{Node: tie, Profile: "gear", Address: "127.0.0.9:9"})
	}
}

func (a *amender) restartedAtChangeSites() []node.ID {
	steps := a.open().Rollout.Steps
	return steps[slices.IndexFunc(steps, func(s deploy.Step) bool { return s.Action == deploy.ChangeSites })].Nodes
}

func TestAWithdrawnTransferTakesUpAMendedInventory(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, id, begin, fit := withdrawing(t, w)
		begin()
		a.next(0, "--wait", "30s")
		fit()
		mended, err := a.open().Mend(a.inv)
		require.NoError(t, err)
		require.Contains(t, mended, id)
		require.Contains(t, a.restartedAtChangeSites(), id)
	})
}

func TestAWithdrawnTransferThatGetsSwitchgearIsRestartedPastItsFence(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, id, begin, fit := withdrawing(t, w)
		fit()
		begin()
		require.Contains(t, a.restartedAtChangeSites(), id)
	})
}

func TestAStepIsNotCheckedOnAnotherDeployment(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		own, rehearsal := &amender{}, amending(t, w, utility)
		own.cluster = deployedOn(t, w, utility, func(_ *plan.Plan, used *inventory.Inventory) { own.inv = used })
		own.dir, own.url = filepath.Dir(filepath.Dir(own.folder)), rehearsal.url
		g, _ := utility()
		own.beginByHand(g, func(*plan.Plan) {})
		require.Contains(t, own.next(2, "--token-file", filepath.Join(rehearsal.folder, api.Read.TokenFile())), "another deployment")
	})
}

// To remove a dead relay, stop its node and name that with `--unheard`. Its bypass or its local control then stops no step, and
// ends with it. The order is proven with it in service.
//
//reference:rollout Amendments
func TestARelayThatHasDiedCanBeRemoved(t *testing.T) {
	for name, die := range map[string]func(*amender, node.ID, string){
		"bypassed": func(a *amender, id node.ID, name string) {
			a.declareOut(id, name)
			a.must("PUT", a.zone+"/mode"+longWait, normal)
		},
		"in local control": func(a *amender, id node.ID, _ string) {
			a.turn(id, "local on")
			time.Sleep(2 * time.Second)
			a.stop(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				a := amending(t, w, withModes)
				g, _ := withModes()
				id, name := a.firstMover()
				die(a, id, name)
				a.inv.Devices = slices.DeleteFunc(a.inv.Devices, func(d inventory.Device) bool { return d.Node == id.String() || d.Node == name })
				a.write(without(g, "", name))
				a.give(0, "")
				a.next(2)
				a.next(0, "--wait", "30s", "--unheard", id.String())
				next, err := a.open().NextPlan()
				require.NoError(t, err)
				steps := a.open().Rollout.Steps
				for i, step := range steps {
					if i > 0 {
						a.next(0, "--wait", "30s")
					}
					a.open()
					a.follow(step, next)
				}
				a.await("a leader", func() bool { return decoded[control.Zone](a.cluster, "GET", a.zone, "").State == control.Live })
				a.must("PUT", a.zone+"/mode"+longWait, fastTrip)
				require.Zero(t, decoded[control.Zone](a.cluster, "GET", a.zone, "").Local)
			})
		})
	}
}

func TestAgentsThatWereOnlyPausedMoveNoRelayInARollout(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		a.awaitHead(true)
		steps := a.beginByHand(g, func(*plan.Plan) {})
		var thaws []func()
		a.next(0)
		for _, id := range steps[0].Nodes {
			thaws = append(thaws, a.freeze(id))
		}
		a.next(0, "--wait", "30s")
		for _, thaw := range thaws {
			thaw()
		}
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, a.defaults(), a.groups(), "leased while others are loaded")
		}
	})
}

// Before a relay is loaded, every relay's node must be fenced, which it is within a second of its folder's copy. Each relay
// that is not yet loaded must show its old stamp, and the default of its feeder's mode.
//
//reference:rollout What each step checks
func TestNoRelayIsLoadedUntilEveryGatewayIsFenced(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, head := amending(t, w, utility), node.Relay(0, 0)
		g, _ := utility()
		steps := a.beginByHand(g, func(*plan.Plan) {})
		a.next(0)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(a.files[head]), service.FenceFileName(head))))
		a.stop(steps[0].Nodes...)
		require.Contains(t, a.next(2, "--wait", "30s"), "(r0.0) could still obey")
		a.command(0, "step", "1")
		a.await("the way on", func() bool { return decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready })
		a.abandon(0)
		a.restart(steps[0].Nodes...)
		a.awaitHead(true)
	})
}

// islandAfterAWave takes a change through its first wave, and then has an island form by itself.
func islandAfterAWave(t *testing.T, w host.World, begin func(*amender, *grid.Grid)) (*amender, *geared) {
	geared := runningGeared(t, w, plan.Island, gateway.DNP3)
	a := &amender{cluster: geared.cluster, inv: geared.inventory, dir: filepath.Dir(filepath.Dir(geared.folder)), scratch: t.TempDir()}
	g, _ := withModes()
	begin(a, g)
	for _, step := range a.open().Rollout.Steps[:2] {
		a.next(0, "--wait", "30s")
		a.do(step)
	}
	require.Equal(t, deploy.LoadRelays, a.open().Rollout.Steps[2].Action)
	geared.turn("hand away")
	time.Sleep(5 * time.Second)
	return a, geared
}

// An island can form by itself during a rollout. `--after` and `amend` choose an order that keeps the margins there too, so
// finish the rollout. A feeder may keep another mode only if that has its margins in the island as well.
//
//reference:rollout During a change
func TestAnIslandThatFormsBetweenWavesStopsNoStep(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, _ := islandAfterAWave(t, w, func(a *amender, g *grid.Grid) {
			next := without(g, "", "")
			next.Limits.MaxLoad *= 1.25
			a.write(next)
			a.give(0, "")
		})
		for steps := a.open().Rollout.Steps[2:]; steps[0].Action != deploy.StartAgents; steps = steps[1:] {
			if a.next(0, "--wait", "30s"); steps[0].Action == deploy.LoadRelays {
				a.do(steps[0])
			}
		}
	})
}

// If no order is proven in an island that has formed, the next wave waits for it to return. If its feeder has other switchgear,
// that takes a person, since its node waits for the agents.
//
//reference:rollout During a change
func TestAnIslandStopsAWaveThatIsNotProvenInIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, geared := islandAfterAWave(t, w, func(a *amender, g *grid.Grid) {
			running := planner.Running{Grid: g, Plan: a.plan}
			prepared, err := a.open().Prepare(deploy.Change{From: running, To: running, Route: planner.Route{Waves: [][]planner.Place{{{Relay: 0}}, {{Relay: 1}}}}}, a.inv)
			require.NoError(t, err)
			require.NoError(t, prepared.Begin())
		})
		require.Contains(t, a.next(2), geared.name+" is asked for or in force")
		a.next(0, "--unchecked")
		a.stop(node.Relay(0, 1))
		a.next(0) // change-sites loads nothing
	})
}

func TestTheAPIMustRestartThoughThePlanIsTheSame(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		next := without(g, "", "")
		next.Limits.MaxLoad *= 1 + 1e-9
		a.write(next)
		a.give(0, "")
		d := a.open()
		require.Equal(t, d.Plan, d.Rollout.Plan)
		for _, step := range d.Rollout.Steps[:len(d.Rollout.Steps)-1] {
			if a.next(0, "--wait", "30s"); step.Action == deploy.ChangeSites {
				a.restart(step.Nodes...)
			} else {
				a.stop(step.Nodes...)
			}
		}
		require.Contains(t, a.next(2, "--wait", "5s"), "the API still has the old plan: restart it")
		a.restart(operator)
		a.next(0, "--wait", "30s")
	})
}
