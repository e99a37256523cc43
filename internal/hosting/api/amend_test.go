package api_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// amender does to a running cluster what the command amend asks for.
type amender struct {
	*cluster
	inv          *inventory.Inventory
	dir, scratch string
	tab          *pagetest.Tab
	// refusals has what the command said whenever a step was given too early.
	refusals string
	// devices is for equip.
	devices map[string]inventory.Device
}

// without returns a grid that lacks one site and one relay.
func without(g *grid.Grid, site, relay string) *grid.Grid {
	less := *g
	less.Sites = slices.DeleteFunc(slices.Clone(g.Sites), func(s grid.Site) bool { return s.Name == site })
	less.Relays = slices.DeleteFunc(slices.Clone(g.Relays), func(r grid.Relay) bool { return r.Name == relay })
	return &less
}

func (a *amender) write(g *grid.Grid) {
	text, err := toml.Marshal(a.inv)
	require.NoError(a.t, err)
	require.NoError(a.t, os.WriteFile(filepath.Join(a.scratch, "inventory.toml"), text, 0o600))
	require.NoError(a.t, g.WriteFile(filepath.Join(a.scratch, "grid.toml")))
}

// sameScheme names the running plan's, so that a change keeps its ordered pairs.
func (a *amender) sameScheme() string {
	file := filepath.Join(a.folder, plan.FileName)
	defer files.Release(file)
	running, err := plan.Load(file)
	require.NoError(a.t, err)
	return "--scheme=" + running.Scheme
}

// give runs the command with some lines typed into it.
func (a *amender) give(status int, typed string, more ...string) string {
	a.t.Helper()
	var said bytes.Buffer
	args := []string{"amend", a.dir, "--api", a.url, "--grid", filepath.Join(a.scratch, "grid.toml"), "--inventory", filepath.Join(a.scratch, "inventory.toml"), "--out", a.scratch, a.sameScheme()}
	require.Equal(a.t, status, commands.Converse(append(args, more...), strings.NewReader(typed), &said, &said), "%s", &said)
	return said.String()
}

func (a *amender) ctl(command string) string {
	var said bytes.Buffer
	require.Zero(a.t, commands.Converse([]string{"ctl", command, "--api", a.url, "--token-file", filepath.Join(a.folder, api.Read.TokenFile())}, nil, &said, &said), "%s", &said)
	return said.String()
}

// inConsole does nothing where there is no browser, so that the rest of the test still runs.
func (a *amender) inConsole(use func(*pagetest.Tab)) {
	if !pagetest.Available() {
		a.t.Log("there is no browser, so the console is not checked")
		return
	}
	if a.tab == nil {
		a.tab = pagetest.NewTab(a.t)
	}
	a.operate(a.tab)
	use(a.tab)
	a.tab.Open("about:blank")
}

func (a *amender) open() *deploy.Deployment {
	d, err := deploy.Open(a.dir)
	require.NoError(a.t, err)
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			a.files[id] = d.ConfigFile(machine, id)
		}
	}
	return d
}

// load puts new groups into a relay, which keeps its address.
func (a *amender) load(id node.ID, next *plan.Plan) {
	zone := next.Zones[id.Zone()]
	if a.relays[id] != nil {
		a.relays[id].Close()
	}
	a.relays[id] = emulate.NewBench(emulate.SpecFor(relay.SpecOf(zone, id.Index())), slog.New(slog.NewTextHandler(&a.acts[zone.Index], nil)))
	a.t.Cleanup(a.relays[id].Close)
	i := slices.IndexFunc(a.inv.Devices, func(d inventory.Device) bool { return d.Node == id.String() || d.Node == zone.Relays[id.Index()].Name })
	_, err := a.relays[id].ServeIn(a.world, "modbus", a.inv.Devices[i].Address, "")
	require.NoError(a.t, err)
}

// finish takes every step, and asks for the next before it has done what each says.
func (a *amender) finish(during func(deploy.Action)) {
	d := a.open()
	next, err := d.NextPlan()
	require.NoError(a.t, err)
	for i, step := range d.Rollout.Steps {
		require.Contains(a.t, a.give(0, fmt.Sprintln("\n", i+1), "--wait", "30s"), fmt.Sprintf("Step %d.", i+1))
		if a.open(); step.Action != deploy.StartAgents && (step.Action != deploy.ChangeGrid || slices.ContainsFunc(step.Nodes, func(id node.ID) bool { return deploy.Leaves(next, id) })) {
			a.refusals += a.give(0, fmt.Sprintln(i+2))
			require.Equal(a.t, i+1, a.open().Rollout.Taken, "%s was not done", step.Action)
		}
		during(step.Action)
		a.follow(step, next)
	}
	a.plan = next
}

// follow does what a step asks.
func (a *amender) follow(step deploy.Step, next *plan.Plan) {
	if step.Action == deploy.ChangeSites {
		step.Nodes = append(step.Nodes, operator)
	}
	for _, id := range step.Nodes {
		_, gone := os.Stat(a.files[id])
		if staysUp := step.Action == deploy.LoadRelays && gone == nil; a.stops[id] != nil && !staysUp {
			a.stops[id]()
		}
		switch {
		case step.Action == deploy.Withdraw || step.Action == deploy.ChangeSites || step.Action == deploy.StartAgents:
			a.start(id)
		case id.Role() == node.RoleRelay && !deploy.Leaves(next, id):
			a.load(id, next)
		}
	}
}

func (a *amender) showsRelays(zone string) (names []string) {
	for _, r := range decoded[control.Zone](a.cluster, "GET", zone, "").Relays {
		if r.Group != nil && !r.Stale {
			names = append(names, r.Name)
		}
	}
	return names
}

// A site and a relay come, each in the middle of the grid's list, and then others go.
//
// A zone signs under the digest of the plan with which it was last rolled out. So its `certificate.plan` can differ from the
// utility's `plan`, until a rollout concerns all zones.
//
//reference:rollout Amendments
func TestAmendingLeavesTheOtherSubstationRunning(t *testing.T) {
	sweeptest.Long(t)
	inBubble(t, func(t *testing.T, w host.World) {
		whole, _ := planned("testdata/substations.toml")()
		comes, joins, goes, leaves := whole.Sites[1].Name, "F1.R3", whole.Sites[2].Name, "F1.R2"
		a := &amender{scratch: t.TempDir()}
		a.cluster = deployedOn(t, w, func() (*grid.Grid, *plan.Plan) {
			g := without(whole, comes, joins)
			p, err := planner.Plan(g, planner.Options{})
			require.NoError(t, err)
			return g, p
		}, func(_ *plan.Plan, used *inventory.Inventory) { a.inv = used }).run()
		a.dir = filepath.Dir(filepath.Dir(a.folder))
		const far = "/v1/zones/F5"
		// farStays waits until the far zone shows its fastest groups. Since the last call its relays must have done nothing.
		farActs, farPlan := int64(-1), a.plan.Digest
		farStays := func(when deploy.Action) {
			var zone control.Zone
			a.await("the far zone's leases", func() bool {
				zone = decoded[control.Zone](a.cluster, "GET", far+longWait, "")
				return zone.State == control.Live && zone.Adapted > 0 && slices.Equal(shownGroups(zone), assignedIn(a.plan.Zones[4]))
			})
			require.Equal(t, farPlan, zone.Certificate.Plan)
			acts := a.acts[4].Load()
			require.True(t, farActs < 0 || acts == farActs, "a far relay moved by %s", when)
			farActs = acts
		}
		farStays("")
		a.must("PUT", "/v1/relays/F1.R4/hold?by=Ada", "")
		a.must("PUT", "/v1/sites/"+goes+"/hold?by=Bo", "")
		then := time.Now()

		farFiles := func() (text string) {
			for _, id := range append(slices.Clone(a.nodes[node.Agent(4, 0)].Node.Config.Peers), a.nodes[node.Agent(4, 1)].Node.Config.Peers[0]) {
				if content, err := os.ReadFile(a.files[id.ID]); id.ID != operator {
					require.NoError(t, err)
					text += string(content)
				}
			}
			return text
		}
		filesBefore := farFiles()

		a.write(whole)
		require.Contains(t, a.give(2, ""), "relay F1.R3 (r0.4) has no [[device]]")
		a.inv.Devices = append(a.inv.Devices, inventory.Device{Node: joins, Profile: a.inv.Devices[0].Profile, Address: hosttest.Subnet(t) + "1:6502"})
		a.inv.Machines[0].Host += "0"
		a.write(whole)
		require.Contains(t, a.give(2, ""), "which is in none of the zones concerned")
		a.inv.Machines[0].Host = strings.TrimSuffix(a.inv.Machines[0].Host, "0")
		a.write(whole)
		said := a.give(0, "")
		t.Log(said)
		for _, text := range []string{"Left running: ", comes + "\tis new", joins + "\tis new", "\thas new settings"} {
			require.Contains(t, said, text)
		}
		require.NotContains(t, said, "F5")
		require.Contains(t, a.ctl("rollout"), `"what": "has new settings"`)
		a.inConsole(func(tab *pagetest.Tab) {
			tab.Await(shows("A new plan is ready to roll out") + " && " + shows(comes+"is new") + " && " + shows("has new settings"))
		})
		a.finish(func(action deploy.Action) {
			farStays(action)
			switch action {
			case deploy.StopAgents:
				progress := decoded[api.Progress](a.cluster, "GET", "/v1/rollout", "").Rollout
				require.Equal(t, string(action), progress.Steps[progress.Taken-1])
				require.NotContains(t, progress.Zones, "F5")
				require.Contains(t, a.ctl("next-step"), "an agent of F2 still runs")
				a.inConsole(func(tab *pagetest.Tab) {
					tab.Await(shows("Stop these agents, and no others") + " && " + shows("F2 (a1.2)"))
					press(tab, "Check the next step")
					tab.Await(shows("an agent of F2 still runs"))
				})
			case deploy.ChangeSites:
				a.inConsole(func(tab *pagetest.Tab) {
					tab.Await(shows(joins + " (r0.4)"))
					a.stops[operator]()
					press(tab, "Check the next step")
					tab.Await(shows("NOT CHECKED"))
					a.start(operator)
					a.operate(tab)
					press(tab, "Check the next step")
					tab.Await(shows("the gateway of " + joins + " (r0.4) does not run on the new plan"))
				})
			default:
			}
		})
		require.Equal(t, control.NotFound, a.call("GET", "/v1/rollout/next", "").code)
		require.Nil(t, decoded[api.Progress](a.cluster, "GET", "/v1/rollout", "").Rollout)
		a.await("the new relay", func() bool { return slices.Contains(a.showsRelays(a.zone), joins) })
		a.must("PUT", "/v1/sites/"+comes+"/permit"+longWait, full)
		a.must("DELETE", "/v1/transfers/F1-to-F2"+longWait, "")
		a.must("PUT", "/v1/transfers/F2-to-F1"+longWait, "")
		a.must("DELETE", "/v1/transfers/F2-to-F1"+longWait, "")

		a.inv.Devices = slices.DeleteFunc(a.inv.Devices, func(d inventory.Device) bool { return d.Node == "r0.1" })
		a.write(without(whole, goes, leaves))
		a.must("PUT", "/v1/sites/"+goes+"/status"+longWait, full)
		said = a.give(0, "1\n")
		require.Contains(t, said, goes+" is connected: disconnect it")
		require.Contains(t, said, "holds "+goes+": release it")
		a.inConsole(func(tab *pagetest.Tab) {
			press(tab, "Check the next step")
			tab.Await(shows(goes+" is connected: disconnect it") + " && " + shows("holds "+goes+": release it") + " && " + shows(leaves+"goes"))
		})
		require.Equal(t, "Bo", decoded[control.Zone](a.cluster, "GET", a.zone, "").HoldList[1].By)
		a.must("DELETE", "/v1/sites/"+goes+"/hold?by=Bo", "")
		a.must("PUT", "/v1/sites/"+goes+"/status"+longWait, `{"connected": false}`)
		a.await("step 1 to be ready", func() bool { return decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready })
		a.finish(farStays)
		for _, cause := range []string{"an agent of F2 still runs", "still runs, so step", "and not its new one", "the API still has the old plan", "the node of " + goes, "the gateway of " + leaves} {
			require.Contains(t, a.refusals, cause)
		}
		want := []string{whole.Relays[0].Name, "F1.R4", "F1.R5", joins}
		a.await("the relays that are left", func() bool { return slices.Equal(want, a.showsRelays(a.zone)) })
		require.Equal(t, control.NotFound, a.call("GET", "/v1/sites/"+goes, "").code)
		require.NoFileExists(t, filepath.Join(a.dir, "keys", "r0.1.key"))
		lists, _ := filepath.Glob(filepath.Join(a.dir, "machines", "*", "a0.*.revoked"))
		require.Len(t, lists, 3, "so that no older folder brings its key back")
		a.must("GET", a.zone+"/faults", "")

		// A hold and the record still mean the relay that they meant, though its place in the grid has moved twice.
		holds := decoded[control.Zone](a.cluster, "GET", a.zone, "").HoldList
		require.Len(t, holds, 1)
		require.Equal(t, "F1.R4", holds[0].Relay)
		require.True(t, decoded[record.Stay](a.cluster, "GET", "/v1/relays/F1.R4/record?at="+url.QueryEscape(then.Format(time.RFC3339Nano)), "").Held)

		var deployed bytes.Buffer
		require.Zero(t, commands.Converse([]string{"deploy", filepath.Join(a.scratch, plan.FileName), "--out", a.dir,
			"--grid", filepath.Join(a.scratch, "grid.toml"), "--inventory", filepath.Join(a.scratch, "inventory.toml")}, nil, &deployed, &deployed), "%s", &deployed)
		require.Equal(t, filesBefore, farFiles())
		farStays("the end")
	})
}
