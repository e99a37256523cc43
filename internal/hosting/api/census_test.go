package api_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// kernelless is a world in which no machine refuses a connection.
type kernelless struct{ host.World }

func (w kernelless) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := w.World.Dial(ctx, network, address)
	if err != nil {
		return nil, os.ErrDeadlineExceeded
	}
	return conn, nil
}

func (c *cluster) stopMachine(name string) {
	for _, id := range c.deployment.Machines[name] {
		c.stops[id]()
	}
}

func (c *cluster) startMachine(name string) {
	for _, id := range c.deployment.Machines[name] {
		c.start(id)
	}
}

func (c *cluster) causes() map[string]census.Cause {
	causes := map[string]census.Cause{}
	for _, m := range decoded[control.Machines](c, "GET", "/v1/machines", "").Machines {
		for _, trouble := range m.Troubles {
			causes[m.Name] = trouble.Cause
		}
	}
	return causes
}

func (c *cluster) canStop(machines ...string) control.Stopping {
	return decoded[control.Stopping](c, "GET", "/v1/can-stop?machine="+strings.Join(machines, "&machine="), "")
}

// effect is that of stopping some machines on the first zone that it harms, or else empty.
func (c *cluster) effect(machines ...string) string {
	answer := c.canStop(machines...)
	require.Equal(c.t, len(answer.Zones) == 0, answer.Safe, answer.Message)
	if answer.Safe {
		return ""
	}
	return answer.Zones[0].Effect
}

// In the console and with `ctl utility --fold`, a machine's notice stands for every zone's warning about its silent nodes. Two
// more notices name the zones that one more restart would stop, and those with silent relays or sites. A zone's own view keeps
// its warnings.
//
//reference:deployment Finding a machine's trouble
func TestOneDeadMachineGivesOneNoticeThatNamesIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, kernelless{w})
		notices := func() []control.Notice {
			utility := decoded[api.Utility](c, "GET", "/v1/utility?fold=true", "")
			for _, zone := range utility.Zones {
				utility.Attention = append(utility.Attention, zone.Attention...)
			}
			return utility.Attention
		}
		for _, each := range [][3]string{
			{"depot", "one more agent's restart would stop", "one more agent's restart would stop it"},
			{"yard", "relays or sites are silent in", "5 relays are silent"},
			{"farm", "relays or sites are silent in", "have no known status"},
		} {
			machine, folded, unfolded := each[0], each[1]+" 2 zones ("+c.plan.Zones[0].Name+", F2)", each[2]
			c.await("no notice", func() bool { return len(notices()) == 0 })
			c.stopMachine(machine)
			time.Sleep(time.Minute)
			require.Equal(t, []control.Notice{{Severity: "warning", Text: folded}}, notices()[1:])
			require.Contains(t, fmt.Sprint(decoded[api.Utility](c, "GET", "/v1/utility", "").Zones[0].Attention), unfolded)
			require.Contains(t, notices()[0].Text, "machine "+machine+" gives no sign of life")
			require.Contains(t, string(c.must("GET", "/metrics", "")), `epochrelay_machine_trouble{cause="silent",machine="`+machine+`"} 1`)
			c.startMachine(machine)
		}
	})
}

func TestANewLeaderDoesNotVouchForADeadAgent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, kernelless{w})
		c.stopMachine("depot")
		time.Sleep(time.Minute)
		c.restart(c.deployment.Machines["substation"]...)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			depot := decoded[control.Machines](c, "GET", "/v1/machines", "").Machines[1]
			require.Equal(t, census.Silent, depot.Troubles[0].Cause)
			require.Greater(t, *depot.LastWordS, 60.0)
		}
	})
}

func TestNoMachineIsTroubledByAStormOnLossyLinksOrByARelayThatCannotBeRead(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		links := newLossy(w, 3)
		c := running(t, links)
		links.set(0.02, 20*time.Millisecond)
		c.relays[node.Relay(0, 1)].Close()
		for i := range 200 {
			c.call("PUT", c.site+"/status", []string{full, `{"connected": false}`}[i%2])
			time.Sleep(200 * time.Millisecond)
			require.Empty(t, c.causes())
		}
		require.Equal(t, "1 relay is silent", decoded[api.Utility](c, "GET", "/v1/utility", "").Zones[0].Attention[0].Text)
	})
}

// The gaps begin a little later each time, so that one of them takes three of the follower's routine questions.
func TestAFollowerThatMissesThreeQuestionsIsNotSilent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		time.Sleep(5 * time.Second)
		follower, before := after(c.leader(), 1), len(c.events("agent"))
		for range 30 {
			heal := c.sever(network, node.Operator(0), follower)
			time.Sleep(2450 * time.Millisecond)
			heal()
			time.Sleep(2390 * time.Millisecond)
		}
		require.Len(t, c.events("agent"), before)
	})
}

func TestANodeThatIsStoppedUnderServeIsNamed(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, served{w})
		c.stops[node.Relay(0, 1)]()
		time.Sleep(15 * time.Second)
		require.Equal(t, map[string]census.Cause{"yard": census.Stopped}, c.causes())
		require.Contains(t, string(c.must("GET", "/v1/machines", "")), `"nodes":["r0.1"]`)
	})
}

func TestAMachineThatMissedAnothersRevocationHasTheStaleKey(t *testing.T) {
	for stale, revoked := range map[string][]string{"yard": {"depot", "substation", "a*.0"}, "depot": {"substation", "a*.0"}} {
		t.Run(stale, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := running(t, w)
				nodes, err := c.deployment.Select(revoked)
				require.NoError(t, err)
				require.NoError(t, c.deployment.Revoke(nodes))
				for machine, ids := range c.deployment.Machines {
					if machine != stale {
						c.reload(ids...)
					}
				}
				time.Sleep(25 * time.Second)
				require.Equal(t, map[string]census.Cause{stale: census.StaleKey}, c.causes())
			})
		})
	}
}

// The API of an earlier version's deployment knows no machines. Run `deploy` again, copy its folder, and reload it.
//
//reference:deployment Finding a machine's trouble
func TestAnAPILearnsItsMachinesFromAReload(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		deployAgain := c.backUp(c.folder)
		config, err := service.Load(c.files[operator])
		require.NoError(t, err)
		config.Machines = nil
		require.NoError(t, config.Save(c.files[operator]))
		c.run()
		require.Contains(t, string(c.call("GET", "/v1/can-stop?machine=depot", "").body), "run epochrelay deploy again")
		deployAgain()
		c.reload(operator)
		time.Sleep(2 * time.Second)
		require.Empty(t, c.causes())
		require.Empty(t, c.effect("depot"))
	})
}

func TestCanStopCountsOnlyAgentsThatAreConfirmedNow(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		require.Empty(t, c.effect("depot"))
		require.Equal(t, "stops", c.effect("depot", "substation"))
		require.True(t, c.canStop("control").LastAPI)
		require.False(t, c.canStop("control").Safe)
		require.Contains(t, c.canStop("yard").Relays, c.plan.Zones[0].Relays[0].Name)
		require.Contains(t, c.canStop("yard", "farm").Sites, c.plan.Sites[0].Name)

		c.stopMachine("substation")
		require.NotEmpty(t, c.effect("depot"), "at once")
		time.Sleep(10 * time.Second)
		require.Equal(t, "cannot_recover", c.effect("depot"))
		require.Empty(t, c.effect("substation"))
		time.Sleep(30 * time.Second)
		require.Equal(t, "stops", c.effect("depot"))
		require.Contains(t, c.canStop("depot").Zones[0].Why, "on substation is out")

		c.startMachine("substation")
		c.await("a yes", func() bool { return c.effect("depot") == "" })
		c.stopMachine("depot")
		c.must("PUT", c.zone+"/hold?wait=5s", "")

		c.stopMachine("substation")
		require.Equal(t, "unknown", c.effect("yard"))
	})
}

// agentsOn lists those of some machines.
func (c *cluster) agentsOn(machines ...string) []node.ID {
	ids, err := c.deployment.Select(machines)
	require.NoError(c.t, err)
	return slices.DeleteFunc(ids, func(id node.ID) bool { return id.Role() != node.RoleAgent })
}

func TestCanStopRefusesTheOnlyMachineThatReachesTheRelays(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		others := c.agentsOn("control", "substation")
		var heal func()
		for _, id := range others {
			heal = c.sever(network, id, c.deployment.Machines["yard"]...)
		}
		time.Sleep(time.Minute)
		require.Equal(t, "unknown", c.effect("depot"))
		require.Contains(t, c.canStop("depot").Zones[0].Why, "on substation is not reaching any relay")
		heal()
		require.Empty(t, c.effect("depot"))

		c.stops[node.Relay(0, 0)]()
		require.Empty(t, c.effect("depot"), "one dead gateway is no reason")

		require.NoError(t, c.deployment.Revoke(others))
		c.reload(append(c.agentsOn("control", "depot", "substation"), operator)...)
		time.Sleep(time.Second)
		require.NotEmpty(t, c.effect("depot"), "the gateways lack the others' new keys")
	})
}

func TestAMachineThatNoLeaderMissesIsNamedIfAnAgentCannotReachIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		var heal func()
		for _, id := range c.agentsOn("depot") {
			heal = c.sever(network, id, c.deployment.Machines["farm"]...)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, map[string]census.Cause{"farm": census.Firewall}, c.causes())
		require.Contains(t, string(c.must("GET", "/v1/machines", "")), "parts it from depot")
		heal()
		time.Sleep(10 * time.Second)
		require.Empty(t, c.causes())
	})
}

func TestAnAPIThatHearsOnlyOneMachineIsNamedAndIsNoSpare(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		c.url = c.urls[0]
		heal := c.sever(c.network, node.Operator(1), c.agentsOn("depot", "substation")...)
		time.Sleep(time.Minute)
		require.True(t, c.canStop("control").LastAPI)
		require.Equal(t, map[string]census.Cause{"depot": census.Firewall}, c.causes())
		heal()
		time.Sleep(15 * time.Second)
		require.True(t, c.canStop("control").Safe)
		require.Empty(t, c.causes())
	})
}

// An idle agent saves no state, so only its record shows that its disk would fail it in an election.
func TestCanStopDoesNotCountAnAgentWhoseRecordFails(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		box := c.boxes(nil)[slices.Min(c.agentsOn("substation")).Index()]
		c.await("a yes", func() bool { return c.effect("depot") == "" })
		box.fill(true)
		c.await("the cause", func() bool { return c.causes()["substation"] == census.Disk })
		require.Equal(t, "stops", c.effect("depot"))
		require.Empty(t, c.effect("substation"))
	})
}

func withFiveAgents(t *testing.T) (run func(*testing.T, host.World) *cluster) {
	g, err := scenario.ReadGrid(example + "grid.toml")
	require.NoError(t, err)
	for i := range g.Feeders {
		g.Feeders[i].Agents = 5
	}
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	fiveAgents := func() (*grid.Grid, *plan.Plan) { return g, p }
	return func(t *testing.T, w host.World) *cluster {
		return deployedOn(t, w, fiveAgents, func(_ *plan.Plan, inv *inventory.Inventory) {
			for i := range inv.Machines {
				inv.Machines[i].Runs = []string{inventory.Agents, inventory.Field}
			}
		}).run()
	}
}

func TestCanStopKnowsTheWaitOfFiveAgents(t *testing.T) {
	run := withFiveAgents(t)
	inBubble(t, func(t *testing.T, w host.World) {
		c := run(t, w)
		require.Empty(t, c.effect("depot", "yard"))
		require.Equal(t, "stops", c.effect("depot", "yard", "farm"))
		c.stopMachine("substation")
		time.Sleep(time.Minute)
		require.Empty(t, c.effect("depot"))
		require.Equal(t, "cannot_recover", c.effect("depot", "yard"))
		c.restart(c.deployment.Machines["depot"]...)
		time.Sleep(3 * time.Second)
		require.Contains(t, c.canStop("yard").Zones[0].Why, "on depot is recovering")
		c.await("a yes", func() bool { return c.effect("yard") == "" })
	})
}

func TestTheConsoleNamesAMachineAndItsTrouble(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := deployed(t, kernelless{w}, func(_ *plan.Plan, inv *inventory.Inventory) { inv.Machines[1].Centre = "south" + awkward }).run()
		c.stopMachine("depot")
		c.stopMachine("yard")
		time.Sleep(20 * time.Second)
		c.operate(tab)
		tab.Await(shows("Needs attention (4)") + " && " + shows("machine depot gives no sign of life"))
		press(tab, "Machines")
		tab.Await(`document.querySelectorAll('#machines tr').length === 6`)
		first := tab.Eval(`[...document.querySelectorAll('#machines tr')[1].cells].map(cell => cell.textContent).join('|')`)
		require.Contains(t, first, "depot|south"+awkward+"|")
		require.Contains(t, first, "|"+service.Build()+"|")
		require.Regexp(t, `\|\d+ (s|min) ago\|silent It gives no sign of life`, first)
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
		press(tab, "← all feeders")
		c.openFeeder(tab)
		tab.Await(shows("(machine depot)") + " && " + shows("silent (machine yard)"))
	})
}
