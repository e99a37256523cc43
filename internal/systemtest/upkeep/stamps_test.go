package upkeep_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// writeNewCTs changes the first relay's, which leaves the numbers of its groups as they are.
func writeNewCTs(a *rig.Amender) {
	g, _ := rig.Utility()
	next := rig.Without(g, "", "")
	next.Relays[0].CTRatio *= 2
	a.Write(next)
}

// upToAWave begins the change that has been written, and takes it to its first wave, of which it loads no relay.
func upToAWave(a *rig.Amender) (agents, wave []node.ID) {
	a.Give(0, "")
	steps := a.Open().Rollout.Steps
	if steps[0].Action == deploy.Withdraw {
		a.Next(0, "--wait", "30s")
		a.Do(steps[0])
		steps = steps[1:]
	}
	require.Equal(a.T, deploy.LoadRelays, steps[1].Action)
	a.Next(0, "--wait", "30s")
	a.Stop(steps[0].Nodes...)
	a.Next(0, "--wait", "30s")
	return steps[0].Nodes, steps[1].Nodes
}

func loadAll(a *rig.Amender, wave []node.ID) {
	a.Do(deploy.Step{Action: deploy.LoadRelays, Nodes: wave})
}

func requireDefaultsFor(c *rig.Cluster, span time.Duration) {
	for start := time.Now(); time.Since(start) < span; time.Sleep(100 * time.Millisecond) {
		require.Equal(c.T, c.Defaults(), c.Groups(), "the old plan moves a relay")
	}
}

func withoutStamps(inv *inventory.Inventory) {
	for name, profile := range inv.Profiles {
		profile.Stamp = ""
		inv.Profiles[name] = profile
	}
}

// Each relay of an earlier wave must show its new stamp and default. Or else its node must be stopped, and you must have given
// your word.
func TestAWaveThatWasNeverLoadedStopsTheNextStep(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		_, wave := upToAWave(a)
		require.Contains(t, a.Command(0, "status"), "leave its gateway running")
		require.Contains(t, a.Next(2, "--wait", "5s", "--loaded", "*"), "and not its new one", "no word outweighs the relay's own")

		a.Stop(wave...)
		require.Contains(t, a.Next(2, "--loaded", "*"), "does not hear")
		require.Contains(t, a.Next(2, "--unheard", "*"), "--loaded")
		a.Restart(wave...) // as after a reboot
		loadAll(a, wave)
		a.Next(0, "--wait", "30s")
	})
}

func TestARelayThatWasNeverLoadedStopsTheLastStep(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		a.Give(0, "")
		steps := a.Open().Rollout.Steps
		for _, step := range steps[:len(steps)-1] {
			if a.Next(0, "--wait", "30s", "--unheard", "r*", "--loaded", "r*"); step.Action == deploy.LoadRelays {
				a.Stop(step.Nodes...)
			} else {
				a.Do(step)
			}
		}
		time.Sleep(5 * time.Second)
		require.False(t, rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready, "the agents may start")
		require.Contains(t, a.Next(2), "which is not the new plan's")

		a.Next(0, "--unchecked")
		a.Restart(a.Agents()...)
		requireDefaultsFor(a.Cluster, 20*time.Second)
	})
}

func TestARelayThatIsLoadedBeforeItsWaveStopsTheRollout(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		a.Give(0, "")
		a.Next(0, "--wait", "30s")
		a.Stop(a.Open().Rollout.Steps[0].Nodes...)
		loadAll(a, []node.ID{node.Relay(0, 0)})
		require.Contains(t, a.Next(2, "--wait", "30s"), "(r0.0) does not show the running plan's stamp")
	})
}

// A node that starts on the old plan writes nothing to a relay that shows a new stamp. If it reads no stamp, it writes only if
// most of its zone's agents have missed the rollout too.
func TestAGatewayThatMissesARolloutWithItsAgentsSelectsNoGroup(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, head := rig.Amending(t, w, rig.Utility), node.Relay(0, 0)
		writeNewCTs(a)
		a.Give(0, "")
		steps := a.Open().Rollout.Steps
		older, unaware := a.BackUp(a.Dir), a.BackUp(filepath.Join(a.Data, head.String()))
		for _, step := range steps[:len(steps)-1] {
			a.Next(0, "--wait", "30s")
			a.Do(step)
		}
		older()
		a.Open()
		// Under the next plan, a number that was leased can be a default, which has no timer.
		a.Stop(head)
		unaware() // it was off, and saw no fence
		a.Turn(head, "watchdog never-falls-back")
		a.SetAtPanel(head, 1)
		a.Restart(append(a.Agents(), head)...)
		time.Sleep(30 * time.Second)
		require.Equal(t, plan.Group(1), a.Groups()[0], "it selected the old plan's default")
	})
}

// No file says that a relay was loaded: only the relay can.
//
// Once the agents have been stopped, `abandon` checks that every relay still shows its old stamp, since the folders may be from
// a backup. It cannot tell that for a relay whose stamp no node reads.
func TestABackupFromBeforeTheFirstWaveIsNotAbandonedAfterIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		a.Give(0, "")
		steps := a.Open().Rollout.Steps
		a.Next(0, "--wait", "30s")
		a.Stop(steps[0].Nodes...)
		older := a.BackUp(a.Dir)
		a.Next(0, "--wait", "30s")
		loadAll(a, steps[1].Nodes)
		time.Sleep(2 * time.Second)
		older()
		require.Contains(t, abandon(a, 2), "does not show the old plan's stamp")
		a.Stop(steps[1].Nodes...)
		require.Contains(t, abandon(a, 2), "does not hear")

		abandon(a, 0, "--unchecked")
		a.Restart(slices.Concat(steps[1].Nodes, steps[0].Nodes)...)
		requireDefaultsFor(a.Cluster, 20*time.Second)
	})
}

func TestAWrongStampEndsEveryLeaseAndIsToldOf(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		last := len(c.Plan.Zones[0].Relays) - 1
		id, planned := node.Relay(0, last), &c.Plan.Zones[0].Relays[last]
		require.NotEqual(t, c.Defaults(), c.Groups())
		require.Equal(t, "checked", c.RelaysShown()[last].Settings)

		c.Turn(id, "stamp 0")
		time.Sleep(10 * time.Second)
		for _, state := range []string{"read", "its node has died"} {
			requireDefaultsFor(c, 10*time.Second)
			shown := c.RelaysShown()
			require.Equal(t, []any{"wrong", true, planned.Stamp}, []any{shown[last].Settings, shown[last].Stale, shown[last].Stamp}, state)
			require.Equal(t, "zone_wrong_settings", shown[0].Why.Code)
			require.Contains(t, string(c.Must("GET", c.Zone, "")), planned.Name+" is in doubt: its stamp is not its plan's")
			c.Stops[id]()
		}
		c.Turn(id, fmt.Sprint("stamp ", planned.Stamp))
		c.Start(id)
		c.AwaitGroups(c.Fastest())
	})
}

func TestARelayWithAWrongStampTakesNoModesGroup(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.WithModes)
		id, name := a.FirstMover()
		a.Turn(id, "stamp 0")
		time.Sleep(10 * time.Second)
		before := a.Relays[id].Group()
		said := a.Call("PUT", a.Zone+"/mode?wait=10s", rig.FastTrip)
		require.NotEqual(t, http.StatusOK, said.Status)
		require.Equal(t, before, a.Relays[id].Group(), name)
	})
}

func TestARelayWithNoStampChangesModeAndIsShownAsUnchecked(t *testing.T) {
	for name, change := range map[string]func(*plan.Plan, *inventory.Inventory){
		"in its profile": func(_ *plan.Plan, inv *inventory.Inventory) { withoutStamps(inv) },
		"in its plan":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				utility := rig.WithModes
				if change == nil {
					utility = func() (*grid.Grid, *plan.Plan) {
						g, p := rig.WithModes()
						return g, unstamped(t, p)
					}
				}
				c := rig.DeployedOn(t, w, utility, change).Run()
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
				for _, relay := range c.RelaysShown() {
					require.Equal(t, "unchecked", relay.Settings)
				}
			})
		})
	}
}

// unstamped returns a plan as an earlier release made it.
func unstamped(t *testing.T, p *plan.Plan) *plan.Plan {
	p = new(changer).copyOf(p)
	for _, zone := range p.Zones {
		for r := range zone.Relays {
			zone.Relays[r].Stamp = plan.NoStamp
		}
	}
	require.NoError(t, p.Seal())
	return p
}

// `--loaded` counts for one wave, and never outweighs a stamp that is read.
func TestARelayWithNoStampNeedsAWordForEachLoading(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := &rig.Amender{Scratch: t.TempDir()}
		a.Cluster = rig.Deployed(t, w, func(_ *plan.Plan, used *inventory.Inventory) {
			withoutStamps(used)
			a.Inv = used
		}).Run()
		a.Dir = filepath.Dir(filepath.Dir(a.Folder))
		g, _ := rig.Utility()
		next := rig.Without(g, "", "")
		next.Limits.MaxLoad *= 1.3
		a.Write(next)
		_, wave := upToAWave(a)
		require.NoFileExists(t, a.Files[wave[0]], "nothing would tell its gateway that it has been loaded")
		require.Contains(t, a.Next(2, "--loaded", "*"), "still runs")
		loadAll(a, wave)
		require.Contains(t, a.Next(2, "--unheard", "*"), "--loaded")

		r := a.Open().Rollout
		wave2, number := r.Steps[r.Taken], r.Taken+1
		require.Equal(t, deploy.LoadRelays, wave2.Action)
		a.Stop(wave2.Nodes...)
		word := fmt.Sprint(number+1, " loaded ", deploy.Spaced(wave2.Nodes))
		require.Contains(t, a.Give(0, fmt.Sprintf("%d\n%d\n", number, number+1), "--loaded", "*", "--unheard", "r*"), "type: "+word)
		require.Equal(t, number, a.Open().Rollout.Taken, "one word has served for two waves")
		a.Give(0, word+"\n", "--unheard", "r*")
		require.Equal(t, number+1, a.Open().Rollout.Taken)
	})
}

// No word was asked at change-grid, since its gateway was to read the stamp.
//
// If a relay's node is down, or its profile names the wrong point for the stamp, leave it stopped and give both `--unheard` and
// `--loaded`.
func TestANewRelayWhoseProfileLosesItsStampNeedsAWord(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		whole, _ := rig.Utility()
		const joins = "F1.R3"
		a := rig.Amending(t, w, func() (*grid.Grid, *plan.Plan) {
			g := rig.Without(whole, "", joins)
			p, err := planner.Plan(g, planner.Options{})
			require.NoError(t, err)
			return g, p
		})
		a.Inv.Devices = append(a.Inv.Devices, inventory.Device{Node: joins, Profile: a.Inv.Devices[0].Profile, Address: "127.0.0.1:6599"})
		a.Write(whole)
		a.Give(0, "")
		steps := a.Open().Rollout.Steps
		for _, step := range steps[:len(steps)-1] {
			a.Next(0, "--wait", "30s")
			a.Open()
			a.Do(step)
		}
		withoutStamps(a.Inv)
		a.Write(whole)
		a.Give(0, "")
		newcomer := steps[len(steps)-3].Nodes[0]
		a.Restart(newcomer)
		require.Contains(t, a.Next(2, "--wait", "10s"), "no gateway reads the stamp of: "+joins)
		a.Next(0, "--loaded", newcomer.String())
	})
}
