package api_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// writeNewCTs changes the first relay's, which leaves the numbers of its groups as they are.
func (a *amender) writeNewCTs() {
	g, _ := utility()
	next := without(g, "", "")
	next.Relays[0].CTRatio *= 2
	a.write(next)
}

// upToAWave begins the change that has been written, and takes it to its first wave, of which it loads no relay.
func (a *amender) upToAWave() (agents, wave []node.ID) {
	a.give(0, "")
	steps := a.open().Rollout.Steps
	if steps[0].Action == deploy.Withdraw {
		a.next(0, "--wait", "30s")
		a.do(steps[0])
		steps = steps[1:]
	}
	require.Equal(a.t, deploy.LoadRelays, steps[1].Action)
	a.next(0, "--wait", "30s")
	a.stop(steps[0].Nodes...)
	a.next(0, "--wait", "30s")
	return steps[0].Nodes, steps[1].Nodes
}

// do does what the last step taken asks.
func (a *amender) do(step deploy.Step) {
	next, err := a.open().NextPlan()
	require.NoError(a.t, err)
	a.follow(step, next)
}

func (a *amender) loadAll(wave []node.ID) { a.do(deploy.Step{Action: deploy.LoadRelays, Nodes: wave}) }

func (c *cluster) requireDefaultsFor(span time.Duration) {
	for start := time.Now(); time.Since(start) < span; time.Sleep(100 * time.Millisecond) {
		require.Equal(c.t, c.defaults(), c.groups(), "the old plan moves a relay")
	}
}

func (c *cluster) relaysShown() []control.Relay {
	return decoded[control.Zone](c, "GET", c.zone+longWait, "").Relays
}

func withoutStamps(inv *inventory.Inventory) {
	for name, profile := range inv.Profiles {
		profile.Stamp = ""
		inv.Profiles[name] = profile
	}
}

// Each relay of an earlier wave must show its new stamp and default. Or else its node must be stopped, and you must have given
// your word.
//
//reference:rollout What each step checks
func TestAWaveThatWasNeverLoadedStopsTheNextStep(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		_, wave := a.upToAWave()
		require.Contains(t, a.command(0, "status"), "leave its gateway running")
		require.Contains(t, a.next(2, "--wait", "5s", "--loaded", "*"), "and not its new one", "no word outweighs the relay's own")

		a.stop(wave...)
		require.Contains(t, a.next(2, "--loaded", "*"), "does not hear")
		require.Contains(t, a.next(2, "--unheard", "*"), "--loaded")
		a.restart(wave...) // as after a reboot
		a.loadAll(wave)
		a.next(0, "--wait", "30s")
	})
}

func TestARelayThatWasNeverLoadedStopsTheLastStep(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		a.give(0, "")
		steps := a.open().Rollout.Steps
		for _, step := range steps[:len(steps)-1] {
			if a.next(0, "--wait", "30s", "--unheard", "r*", "--loaded", "r*"); step.Action == deploy.LoadRelays {
				a.stop(step.Nodes...)
			} else {
				a.do(step)
			}
		}
		time.Sleep(5 * time.Second)
		require.False(t, decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready, "the agents may start")
		require.Contains(t, a.next(2), "which is not the new plan's")

		a.next(0, "--unchecked")
		a.restart(a.agents()...)
		a.requireDefaultsFor(20 * time.Second)
	})
}

func TestARelayThatIsLoadedBeforeItsWaveStopsTheRollout(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		a.give(0, "")
		a.next(0, "--wait", "30s")
		a.stop(a.open().Rollout.Steps[0].Nodes...)
		a.loadAll([]node.ID{node.Relay(0, 0)})
		require.Contains(t, a.next(2, "--wait", "30s"), "(r0.0) does not show the running plan's stamp")
	})
}

// A node that starts on the old plan writes nothing to a relay that shows a new stamp. If it reads no stamp, it writes only if
// most of its zone's agents have missed the rollout too.
//
//reference:rollout During a change
func TestAGatewayThatMissesARolloutWithItsAgentsSelectsNoGroup(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, head := amending(t, w, utility), node.Relay(0, 0)
		a.writeNewCTs()
		a.give(0, "")
		steps := a.open().Rollout.Steps
		older, unaware := a.backUp(a.dir), a.backUp(filepath.Join(a.data, head.String()))
		for _, step := range steps[:len(steps)-1] {
			a.next(0, "--wait", "30s")
			a.do(step)
		}
		older()
		a.open()
		// Under the next plan, a number that was leased can be a default, which has no timer.
		a.stop(head)
		unaware() // it was off, and saw no fence
		a.turn(head, "watchdog never-falls-back")
		a.setAtPanel(head, 1)
		a.restart(append(a.agents(), head)...)
		time.Sleep(30 * time.Second)
		require.Equal(t, plan.Group(1), a.groups()[0], "it selected the old plan's default")
	})
}

// No file says that a relay was loaded: only the relay can.
//
// Once the agents have been stopped, `abandon` checks that every relay still shows its old stamp, since the folders may be from
// a backup. It cannot tell that for a relay whose stamp no node reads.
//
//reference:rollout Going back
func TestABackupFromBeforeTheFirstWaveIsNotAbandonedAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		a.give(0, "")
		steps := a.open().Rollout.Steps
		a.next(0, "--wait", "30s")
		a.stop(steps[0].Nodes...)
		older := a.backUp(a.dir)
		a.next(0, "--wait", "30s")
		a.loadAll(steps[1].Nodes)
		time.Sleep(2 * time.Second)
		older()
		require.Contains(t, a.abandon(2), "does not show the old plan's stamp")
		a.stop(steps[1].Nodes...)
		require.Contains(t, a.abandon(2), "does not hear")

		a.abandon(0, "--unchecked")
		a.restart(slices.Concat(steps[1].Nodes, steps[0].Nodes)...)
		a.requireDefaultsFor(20 * time.Second)
	})
}

func TestAWrongStampEndsEveryLeaseAndIsToldOf(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		last := len(c.plan.Zones[0].Relays) - 1
		id, planned := node.Relay(0, last), &c.plan.Zones[0].Relays[last]
		require.NotEqual(t, c.defaults(), c.groups())
		require.Equal(t, "checked", c.relaysShown()[last].Settings)

		c.turn(id, "stamp 0")
		time.Sleep(10 * time.Second)
		for _, state := range []string{"read", "its node has died"} {
			c.requireDefaultsFor(10 * time.Second)
			shown := c.relaysShown()
			require.Equal(t, []any{"wrong", true, planned.Stamp}, []any{shown[last].Settings, shown[last].Stale, shown[last].Stamp}, state)
			require.Equal(t, "zone_wrong_settings", shown[0].Why.Code)
			require.Contains(t, string(c.must("GET", c.zone, "")), planned.Name+" is in doubt: its stamp is not its plan's")
			c.stops[id]()
		}
		c.turn(id, fmt.Sprint("stamp ", planned.Stamp))
		c.start(id)
		c.awaitGroups(c.fastest())
	})
}

func TestARelayWithAWrongStampTakesNoModesGroup(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, withModes)
		id, name := a.firstMover()
		a.turn(id, "stamp 0")
		time.Sleep(10 * time.Second)
		before := a.relays[id].Group()
		said := a.call("PUT", a.zone+"/mode?wait=10s", fastTrip)
		require.NotEqual(t, http.StatusOK, said.status)
		require.Equal(t, before, a.relays[id].Group(), name)
	})
}

func TestARelayWithNoStampChangesModeAndIsShownAsUnchecked(t *testing.T) {
	for name, change := range map[string]func(*plan.Plan, *inventory.Inventory){
		"in its profile": func(_ *plan.Plan, inv *inventory.Inventory) { withoutStamps(inv) },
		"in its plan":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				utility := withModes
				if change == nil {
					utility = func() (*grid.Grid, *plan.Plan) {
						g, p := withModes()
						return g, unstamped(t, p)
					}
				}
				c := deployedOn(t, w, utility, change).run()
				c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
				require.Equal(t, c.inMode(plan.FastTrip), c.groups())
				for _, relay := range c.relaysShown() {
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
//
//reference:rollout Giving your word
func TestARelayWithNoStampNeedsAWordForEachLoading(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := &amender{scratch: t.TempDir()}
		a.cluster = deployed(t, w, func(_ *plan.Plan, used *inventory.Inventory) {
			withoutStamps(used)
			a.inv = used
		}).run()
		a.dir = filepath.Dir(filepath.Dir(a.folder))
		g, _ := utility()
		next := without(g, "", "")
		next.Limits.MaxLoad *= 1.3
		a.write(next)
		_, wave := a.upToAWave()
		require.NoFileExists(t, a.files[wave[0]], "nothing would tell its gateway that it has been loaded")
		require.Contains(t, a.next(2, "--loaded", "*"), "still runs")
		a.loadAll(wave)
		require.Contains(t, a.next(2, "--unheard", "*"), "--loaded")

		r := a.open().Rollout
		wave2, number := r.Steps[r.Taken], r.Taken+1
		require.Equal(t, deploy.LoadRelays, wave2.Action)
		a.stop(wave2.Nodes...)
		word := fmt.Sprint(number+1, " loaded ", deploy.Spaced(wave2.Nodes))
		require.Contains(t, a.give(0, fmt.Sprintf("%d\n%d\n", number, number+1), "--loaded", "*", "--unheard", "r*"), "type: "+word)
		require.Equal(t, number, a.open().Rollout.Taken, "one word has served for two waves")
		a.give(0, word+"\n", "--unheard", "r*")
		require.Equal(t, number+1, a.open().Rollout.Taken)
	})
}

// No word was asked at change-grid, since its gateway was to read the stamp.
//
// If a relay's node is down, or its profile names the wrong point for the stamp, leave it stopped and give both `--unheard` and
// `--loaded`.
//
//reference:rollout Giving your word
func TestANewRelayWhoseProfileLosesItsStampNeedsAWord(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		whole, _ := utility()
		const joins = "F1.R3"
		a := amending(t, w, func() (*grid.Grid, *plan.Plan) {
			g := without(whole, "", joins)
			p, err := planner.Plan(g, planner.Options{})
			require.NoError(t, err)
			return g, p
		})
		a.inv.Devices = append(a.inv.Devices, inventory.Device{Node: joins, Profile: a.inv.Devices[0].Profile, Address: "127.0.0.1:6599"})
		a.write(whole)
		a.give(0, "")
		steps := a.open().Rollout.Steps
		for _, step := range steps[:len(steps)-1] {
			a.next(0, "--wait", "30s")
			a.open()
			a.do(step)
		}
		withoutStamps(a.inv)
		a.write(whole)
		a.give(0, "")
		newcomer := steps[len(steps)-3].Nodes[0]
		a.restart(newcomer)
		require.Contains(t, a.next(2, "--wait", "10s"), "no gateway reads the stamp of: "+joins)
		a.next(0, "--loaded", newcomer.String())
	})
}
