package failures_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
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

func startMachine(c *rig.Cluster, name string) {
	for _, id := range c.Deployment.Machines[name] {
		c.Start(id)
	}
}

func causes(c *rig.Cluster) map[string]census.Cause {
	causes := map[string]census.Cause{}
	for _, m := range rig.Decoded[fleet.Machines](c, "GET", "/v1/machines", "").Machines {
		for _, trouble := range m.Troubles {
			causes[m.Name] = trouble.Cause
		}
	}
	return causes
}

// In the console and with `ctl utility --fold`, a machine's notice stands for every zone's warning about its silent nodes. Two
// more notices name the zones that one more restart would stop, and those with silent relays or sites. A zone's own view keeps
// its warnings.
func TestOneDeadMachineGivesOneNoticeThatNamesIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, kernelless{w})
		notices := func() []reply.Notice {
			utility := rig.Decoded[api.Utility](c, "GET", "/v1/utility?fold=true", "")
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
			machine, folded, unfolded := each[0], each[1]+" 2 zones ("+c.Plan.Zones[0].Name+", F2)", each[2]
			c.Await("no notice", func() bool { return len(notices()) == 0 })
			c.StopMachine(machine)
			time.Sleep(time.Minute)
			require.Equal(t, []reply.Notice{{Severity: "warning", Text: folded}}, notices()[1:])
			require.Contains(t, fmt.Sprint(rig.Decoded[api.Utility](c, "GET", "/v1/utility", "").Zones[0].Attention), unfolded)
			require.Contains(t, notices()[0].Text, "machine "+machine+" gives no sign of life")
			require.Contains(t, string(c.Must("GET", "/metrics", "")), `epochrelay_machine_trouble{cause="silent",machine="`+machine+`"} 1`)
			startMachine(c, machine)
		}
	})
}

func TestANewLeaderDoesNotVouchForADeadAgent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, kernelless{w})
		c.StopMachine("depot")
		time.Sleep(time.Minute)
		c.Restart(c.Deployment.Machines["substation"]...)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			depot := rig.Decoded[fleet.Machines](c, "GET", "/v1/machines", "").Machines[1]
			require.Equal(t, census.Silent, depot.Troubles[0].Cause)
			require.Greater(t, *depot.LastWordS, 60.0)
		}
	})
}

func TestNoMachineIsTroubledByAStormOnLossyLinksOrByARelayThatCannotBeRead(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewLossy(w, 3)
		c := rig.Running(t, links)
		links.Set(0.02, 20*time.Millisecond)
		c.Relays[node.Relay(0, 1)].Close()
		for i := range 200 {
			c.Call("PUT", c.Site+"/status", []string{rig.Full, `{"connected": false}`}[i%2])
			time.Sleep(200 * time.Millisecond)
			require.Empty(t, causes(c))
		}
		require.Equal(t, "1 relay is silent", rig.Decoded[api.Utility](c, "GET", "/v1/utility", "").Zones[0].Attention[0].Text)
	})
}

// The gaps begin a little later each time, so that one of them takes three of the follower's routine questions.
func TestAFollowerThatMissesThreeQuestionsIsNotSilent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		time.Sleep(5 * time.Second)
		follower, before := after(c.Leader(), 1), len(c.Events("agent"))
		for range 30 {
			heal := c.Sever(network, node.Operator(0), follower)
			time.Sleep(2450 * time.Millisecond)
			heal()
			time.Sleep(2390 * time.Millisecond)
		}
		require.Len(t, c.Events("agent"), before)
	})
}

func TestANodeThatIsStoppedUnderServeIsNamed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, rig.Served{World: w})
		c.Stops[node.Relay(0, 1)]()
		time.Sleep(15 * time.Second)
		require.Equal(t, map[string]census.Cause{"yard": census.Stopped}, causes(c))
		require.Contains(t, string(c.Must("GET", "/v1/machines", "")), `"nodes":["r0.1"]`)
	})
}

func TestAMachineThatMissedAnothersRevocationHasTheStaleKey(t *testing.T) {
	for stale, revoked := range map[string][]string{"yard": {"depot", "substation", "a*.0"}, "depot": {"substation", "a*.0"}} {
		t.Run(stale, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w)
				nodes, err := c.Deployment.Select(revoked)
				require.NoError(t, err)
				require.NoError(t, c.Deployment.Revoke(nodes))
				for machine, ids := range c.Deployment.Machines {
					if machine != stale {
						c.Reload(ids...)
					}
				}
				time.Sleep(25 * time.Second)
				require.Equal(t, map[string]census.Cause{stale: census.StaleKey}, causes(c))
			})
		})
	}
}

// The API of an earlier version's deployment knows no machines. Run `deploy` again, copy its folder, and reload it.
func TestAnAPILearnsItsMachinesFromAReload(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		deployAgain := c.BackUp(c.Folder)
		config, err := nodeconfig.Load(c.Files[rig.Operator])
		require.NoError(t, err)
		config.Machines = nil
		require.NoError(t, config.Save(c.Files[rig.Operator]))
		c.Run()
		require.Contains(t, string(c.Call("GET", "/v1/can-stop?machine=depot", "").Body), "run epochrelay deploy again")
		deployAgain()
		c.Reload(rig.Operator)
		time.Sleep(2 * time.Second)
		require.Empty(t, causes(c))
		require.Empty(t, c.Effect("depot"))
	})
}

func TestCanStopCountsOnlyAgentsThatAreConfirmedNow(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		require.Empty(t, c.Effect("depot"))
		require.Equal(t, "stops", c.Effect("depot", "substation"))
		require.True(t, c.CanStop("control").LastAPI)
		require.False(t, c.CanStop("control").Safe)
		require.Contains(t, c.CanStop("yard").Relays, c.Plan.Zones[0].Relays[0].Name)
		require.Contains(t, c.CanStop("yard", "farm").Sites, c.Plan.Sites[0].Name)

		c.StopMachine("substation")
		require.NotEmpty(t, c.Effect("depot"), "at once")
		time.Sleep(10 * time.Second)
		require.Equal(t, "cannot_recover", c.Effect("depot"))
		require.Empty(t, c.Effect("substation"))
		time.Sleep(30 * time.Second)
		require.Equal(t, "stops", c.Effect("depot"))
		require.Contains(t, c.CanStop("depot").Zones[0].Why, "on substation is out")

		startMachine(c, "substation")
		c.Await("a yes", func() bool { return c.Effect("depot") == "" })
		c.StopMachine("depot")
		c.Must("PUT", c.Zone+"/hold?wait=5s", "")

		c.StopMachine("substation")
		require.Equal(t, "unknown", c.Effect("yard"))
	})
}

func TestCanStopRefusesTheOnlyMachineThatReachesTheRelays(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		others := c.AgentsOn("control", "substation")
		var heal func()
		for _, id := range others {
			heal = c.Sever(network, id, c.Deployment.Machines["yard"]...)
		}
		time.Sleep(time.Minute)
		require.Equal(t, "unknown", c.Effect("depot"))
		require.Contains(t, c.CanStop("depot").Zones[0].Why, "on substation is not reaching any relay")
		heal()
		require.Empty(t, c.Effect("depot"))

		c.Stops[node.Relay(0, 0)]()
		require.Empty(t, c.Effect("depot"), "one dead gateway is no reason")

		require.NoError(t, c.Deployment.Revoke(others))
		c.Reload(append(c.AgentsOn("control", "depot", "substation"), rig.Operator)...)
		time.Sleep(time.Second)
		require.NotEmpty(t, c.Effect("depot"), "the gateways lack the others' new keys")
	})
}

func TestAMachineThatNoLeaderMissesIsNamedIfAnAgentCannotReachIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		var heal func()
		for _, id := range c.AgentsOn("depot") {
			heal = c.Sever(network, id, c.Deployment.Machines["farm"]...)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, map[string]census.Cause{"farm": census.Firewall}, causes(c))
		require.Contains(t, string(c.Must("GET", "/v1/machines", "")), "parts it from depot")
		heal()
		time.Sleep(10 * time.Second)
		require.Empty(t, causes(c))
	})
}

func TestAnAPIThatHearsOnlyOneMachineIsNamedAndIsNoSpare(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		c.URL = c.Urls[0]
		heal := c.Sever(c.Network, node.Operator(1), c.AgentsOn("depot", "substation")...)
		time.Sleep(time.Minute)
		require.True(t, c.CanStop("control").LastAPI)
		require.Equal(t, map[string]census.Cause{"depot": census.Firewall}, causes(c.Cluster))
		heal()
		time.Sleep(15 * time.Second)
		require.True(t, c.CanStop("control").Safe)
		require.Empty(t, causes(c.Cluster))
	})
}

// An idle agent saves no state, so only its record shows that its disk would fail it in an election.
func TestCanStopDoesNotCountAnAgentWhoseRecordFails(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		box := c.Boxes(nil)[slices.Min(c.AgentsOn("substation")).Index()]
		c.Await("a yes", func() bool { return c.Effect("depot") == "" })
		box.Fill(true)
		c.Await("the cause", func() bool { return causes(c)["substation"] == census.Disk })
		require.Equal(t, "stops", c.Effect("depot"))
		require.Empty(t, c.Effect("substation"))
	})
}

func TestCanStopKnowsTheWaitOfFiveAgents(t *testing.T) {
	run := rig.WithFiveAgents(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := run(t, w)
		require.Empty(t, c.Effect("depot", "yard"))
		require.Equal(t, "stops", c.Effect("depot", "yard", "farm"))
		c.StopMachine("substation")
		time.Sleep(time.Minute)
		require.Empty(t, c.Effect("depot"))
		require.Equal(t, "cannot_recover", c.Effect("depot", "yard"))
		c.Restart(c.Deployment.Machines["depot"]...)
		time.Sleep(3 * time.Second)
		require.Contains(t, c.CanStop("yard").Zones[0].Why, "on depot is recovering")
		c.Await("a yes", func() bool { return c.Effect("yard") == "" })
	})
}

func TestTheConsoleNamesAMachineAndItsTrouble(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Deployed(t, kernelless{w}, func(_ *plan.Plan, inv *inventory.Inventory) { inv.Machines[1].Centre = "south" + rig.Awkward }).Run()
		c.StopMachine("depot")
		c.StopMachine("yard")
		time.Sleep(20 * time.Second)
		c.Operate(tab)
		tab.Await(rig.Shows("Needs attention (4)") + " && " + rig.Shows("machine depot gives no sign of life"))
		rig.Press(tab, "Machines")
		tab.Await(`document.querySelectorAll('#machines tr').length === 6`)
		first := tab.Eval(`[...document.querySelectorAll('#machines tr')[1].cells].map(cell => cell.textContent).join('|')`)
		require.Contains(t, first, "depot|south"+rig.Awkward+"|")
		require.Contains(t, first, "|"+service.Build()+"|")
		require.Regexp(t, `\|\d+ (s|min) ago\|silent It gives no sign of life`, first)
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
		rig.Press(tab, "← all feeders")
		c.OpenFeeder(tab)
		tab.Await(rig.Shows("(machine depot)") + " && " + rig.Shows("silent (machine yard)"))
	})
}
