package rig

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// Amender does to a running cluster what the command amend asks for.
type Amender struct {
	*Cluster
	Inv          *inventory.Inventory
	Dir, Scratch string
	Tab          *pagetest.Tab
	// Refusals has what the command said whenever a step was given too early.
	Refusals string
	// devices is for equip.
	devices map[string]inventory.Device
}

// Without returns a grid that lacks one site and one relay.
func Without(g *grid.Grid, site, relay string) *grid.Grid {
	less := *g
	less.Sites = slices.DeleteFunc(slices.Clone(g.Sites), func(s grid.Site) bool { return s.Name == site })
	less.Relays = slices.DeleteFunc(slices.Clone(g.Relays), func(r grid.Relay) bool { return r.Name == relay })
	return &less
}

func (a *Amender) Write(g *grid.Grid) {
	text, err := toml.Marshal(a.Inv)
	require.NoError(a.T, err)
	require.NoError(a.T, os.WriteFile(filepath.Join(a.Scratch, "inventory.toml"), text, 0o600))
	require.NoError(a.T, g.WriteFile(filepath.Join(a.Scratch, "grid.toml")))
}

// SameScheme names the running plan's, so that a change keeps its ordered pairs.
func (a *Amender) SameScheme() string {
	file := filepath.Join(a.Folder, plan.FileName)
	defer files.Release(file)
	running, err := plan.Load(file)
	require.NoError(a.T, err)
	return "--scheme=" + running.Scheme
}

// Give runs the command with some lines typed into it.
func (a *Amender) Give(status int, typed string, more ...string) string {
	a.T.Helper()
	var said bytes.Buffer
	args := []string{"amend", a.Dir, "--api", a.URL, "--grid", filepath.Join(a.Scratch, "grid.toml"), "--inventory", filepath.Join(a.Scratch, "inventory.toml"), "--out", a.Scratch, a.SameScheme()}
	require.Equal(a.T, status, commands.Converse(append(args, more...), strings.NewReader(typed), &said, &said), "%s", &said)
	return said.String()
}

func (a *Amender) Open() *deploy.Deployment {
	d, err := deploy.Open(a.Dir)
	require.NoError(a.T, err)
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			a.Files[id] = d.ConfigFile(machine, id)
		}
	}
	return d
}

// Load puts new groups into a relay, which keeps its address.
func (a *Amender) Load(id node.ID, next *plan.Plan) {
	zone := next.Zones[id.Zone()]
	if a.Relays[id] != nil {
		a.Relays[id].Close()
	}
	a.Relays[id] = emulate.NewBench(emulate.SpecFor(relay.SpecOf(zone, id.Index())), slog.New(slog.NewTextHandler(&a.Acts[zone.Index], nil)))
	a.T.Cleanup(a.Relays[id].Close)
	i := slices.IndexFunc(a.Inv.Devices, func(d inventory.Device) bool { return d.Node == id.String() || d.Node == zone.Relays[id.Index()].Name })
	_, err := a.Relays[id].ServeIn(a.World, a.Inv.Profiles[a.Inv.Devices[i].Profile].Protocol, a.Inv.Devices[i].Address, "")
	require.NoError(a.T, err)
}

// Finish takes every step, and asks for the next before it has done what each says.
func (a *Amender) Finish(during func(deploy.Action)) {
	d := a.Open()
	next, err := d.NextPlan()
	require.NoError(a.T, err)
	for i, step := range d.Rollout.Steps {
		require.Contains(a.T, a.Give(0, fmt.Sprintln("\n", i+1), "--wait", "30s"), fmt.Sprintf("Step %d.", i+1))
		if a.Open(); step.Action != deploy.StartAgents && (step.Action != deploy.ChangeGrid || slices.ContainsFunc(step.Nodes, func(id node.ID) bool { return deploy.Leaves(next, id) })) {
			a.Refusals += a.Give(0, fmt.Sprintln(i+2))
			require.Equal(a.T, i+1, a.Open().Rollout.Taken, "%s was not done", step.Action)
		}
		during(step.Action)
		a.Follow(step, next)
	}
	a.Plan = next
}

// Follow does what a step asks.
func (a *Amender) Follow(step deploy.Step, next *plan.Plan) {
	if step.Action == deploy.ChangeSites {
		step.Nodes = append(step.Nodes, Operator)
	}
	for _, id := range step.Nodes {
		_, gone := os.Stat(a.Files[id])
		if staysUp := step.Action == deploy.LoadRelays && gone == nil; a.Stops[id] != nil && !staysUp {
			a.Stops[id]()
		}
		switch {
		case step.Action == deploy.Withdraw || step.Action == deploy.ChangeSites || step.Action == deploy.StartAgents:
			a.Start(id)
		case id.Role() == node.RoleRelay && !id.IsStandby() && !deploy.Leaves(next, id):
			a.Load(id, next)
		}
	}
}

func (*Amender) Main(args ...string) (status int, said string) {
	var out bytes.Buffer
	return commands.Converse(args, nil, &out, &out), out.String()
}

// ReportSwitches says that each is in its normal position.
func (c *Cluster) ReportSwitches() {
	for _, site := range c.Plan.Sites {
		if site.Control == plan.Switched { // none is confirmed until the zone has heard from all
			c.Call("DELETE", "/v1/"+site.Kind()+"s/"+url.PathEscape(site.Name)+"?wait=100ms", "")
		}
	}
}

func (a *Amender) NextPlan() *plan.Plan {
	next, err := a.Open().NextPlan()
	require.NoError(a.T, err)
	return next
}

// BeginFenced begins zones that may hear no relay, and tells each switch where it stands.
func (a *Amender) BeginFenced() {
	a.Call("PUT", "/v1/begin"+LongWait, `{"all": true}`)
	for _, site := range a.Plan.Sites {
		if site.Transfer {
			a.Call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?wait=100ms", "")
		}
	}
}

// Equip gives the inventory a device for each relay of a grid, by its name, and no other.
func (a *Amender) Equip(g *grid.Grid) {
	if a.devices == nil {
		a.devices = map[string]inventory.Device{}
		for _, device := range a.Inv.Devices {
			var id node.ID
			require.NoError(a.T, id.UnmarshalText([]byte(device.Node)))
			device.Node = a.Plan.Zones[id.Zone()].Relays[id.Index()].Name
			a.devices[device.Node] = device
		}
	}
	profile := a.Inv.Devices[0].Profile
	a.Inv.Devices = nil
	for _, relay := range g.Relays {
		if _, known := a.devices[relay.Name]; !known {
			a.devices[relay.Name] = inventory.Device{Node: relay.Name, Profile: profile, Address: fmt.Sprint(a.Inv.Machines[0].Host, ":", 5000+len(a.Relays)+len(a.Inv.Devices)*100)}
		}
		a.Inv.Devices = append(a.Inv.Devices, a.devices[relay.Name])
	}
}

// ScrapRemoved forgets the devices of relays that the plan has no more.
func (a *Amender) ScrapRemoved() {
	for name := range a.devices {
		if !slices.ContainsFunc(a.Plan.Zones, func(z *plan.Zone) bool { return z.RelayNamed(name) != nil }) {
			delete(a.devices, name)
		}
	}
}

// AmendTo carries out a whole amendment, while a feeder elsewhere takes orders. It waives those of the feeders that must be in normal, and no other's relay may move.
func (a *Amender) AmendTo(g *grid.Grid, elsewhere string, added ...string) (said string) {
	a.Equip(g)
	a.Write(g)
	said = a.Give(0, "")
	stillInFastTrip := a.WaiveWhatIsLoaded()
	a.TakeSteps(func(action deploy.Action) {
		if action == deploy.ChangeSites {
			time.Sleep(2 * time.Second) // the API has restarted
		}
		a.TakesOrders(elsewhere)
	})
	a.ScrapRemoved()
	a.ReportSwitches()
	a.AwaitRedFlagBut(added)
	stillInFastTrip()
	return said
}

// AwaitRedFlagBut requires the only order to be unmet on just the feeders that were added after it.
func (c *Cluster) AwaitRedFlagBut(added []string) {
	c.Await("the red flag to be met on its list", func() bool {
		return slices.Equal(slices.Sorted(maps.Keys(c.Unmet())), added) && len(c.StandingOrders()) == 1
	})
}

// WaiveWhatIsLoaded returns the stillness of the other feeders.
func (a *Amender) WaiveWhatIsLoaded() (check func()) {
	var leaving, staying []string
	loadings := slices.Collect(maps.Keys(a.Open().Rollout.Loadings))
	for _, zone := range a.Plan.InService() {
		if slices.ContainsFunc(loadings, func(id node.ID) bool { return id.Zone() == zone.Index }) {
			leaving = append(leaving, zone.Name)
		} else {
			staying = append(staying, zone.Name)
		}
	}
	if len(leaving) > 0 {
		require.Contains(a.T, a.Next(2), "cannot keep that")
		a.Waive(0, leaving...)
	}
	return a.Stillness(staying...)
}

// InSeason has F1 to F5 at one substation, and F6 at another. All have fire risk.
var InSeason = Planned("../testdata/season.toml")

// DuringRedFlag runs a test in both layouts, with every feeder in fast trip for a standing order.
func DuringRedFlag(t *testing.T, test func(*testing.T, *Amender, *grid.Grid)) {
	t.Parallel()
	layouts := map[string]func(host.World) host.World{"each": func(w host.World) host.World { return w }, "served": func(w host.World) host.World { return Served{w} }}
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) {
			if name == "each" {
				sweeptest.Long(t)
			}
			InBubble(t, func(t *testing.T, w host.World) {
				a := Amending(t, layout(w), InSeason)
				g, _ := InSeason()
				a.Must("PUT", RedFlag, FastTrip)
				test(t, a, g)
			})
		})
	}
}

// WithNewCTs returns a grid in which one relay must be loaded.
func WithNewCTs(g *grid.Grid, relay string) *grid.Grid {
	next := Without(g, "", "")
	next.Relays[slices.IndexFunc(next.Relays, func(r grid.Relay) bool { return r.Name == relay })].CTRatio *= 1.25
	return next
}

func (a *Amender) Says(want int, args ...string) string {
	a.T.Helper()
	status, said := a.Main(args...)
	require.Equal(a.T, want, status, said)
	return said
}

func (a *Amender) Waive(status int, feeders ...string) string {
	a.T.Helper()
	return a.Says(status, append([]string{
		"ctl", "mode", "normal", "--for-rollout", "--id", "loading", "--by", "Bo", "--api", a.URL, "--token-file", filepath.Join(a.Folder, api.Operate.TokenFile()),
	}, feeders...)...)
}

// IsIn goes by a feeder's devices.
func (c *Cluster) IsIn(feeder, mode string) bool {
	zone := c.Plan.ZoneNamed(feeder)
	number, _ := zone.Takes(mode)
	for r, end := range zone.Ends(number) {
		if relay := &zone.Relays[r]; !relay.IsFuse() && relay.Fallback(c.Relays[node.Relay(zone.Index, r)].Group()) != end {
			return false
		}
	}
	return true
}

// Stillness returns what requires that no relay of some feeders has done anything since.
func (c *Cluster) Stillness(feeders ...string) (check func()) {
	running := c.Plan
	acts := func() (counts []int64) {
		for _, name := range feeders {
			counts = append(counts, c.Acts[running.ZoneNamed(name).Index].Load())
		}
		return counts
	}
	before := acts()
	return func() { require.Equal(c.T, before, acts(), "a relay of %v has moved", feeders) }
}

// Unmet says why the red flag is, by the feeders' names.
func (c *Cluster) Unmet() map[string]string {
	orders, why := c.StandingOrders(), map[string]string{}
	i := slices.IndexFunc(orders, func(o standing.StandingOrder) bool { return o.ID == "red-flag" })
	require.GreaterOrEqual(c.T, i, 0, "the order is lost")
	for _, part := range orders[i].Unmet {
		why[part.Zone] = part.Why
	}
	return why
}

// TakesOrders requires that of a feeder in fast trip.
func (c *Cluster) TakesOrders(feeder string) {
	c.Must("PUT", "/v1/orders/crew?wait=30s", fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q]}`, feeder))
	c.Must("DELETE", "/v1/orders/crew?wait=30s", "")
}

// TakeSteps does all that is left of a change, and calls after once each step is done.
func (a *Amender) TakeSteps(after func(deploy.Action)) {
	d := a.Open()
	for _, step := range d.Rollout.Steps[d.Rollout.Taken:] {
		a.Next(0, "--wait", "30s")
		a.Do(step)
		after(step.Action)
	}
	a.Plan = a.NextPlan()
}

// Do does what the last step taken asks.
func (a *Amender) Do(step deploy.Step) {
	next, err := a.Open().NextPlan()
	require.NoError(a.T, err)
	a.Follow(step, next)
}

func (c *Cluster) RelaysShown() []describe.Relay {
	return Decoded[describe.Zone](c, "GET", c.Zone+LongWait, "").Relays
}

func Amending(t *testing.T, w host.World, utility func() (*grid.Grid, *plan.Plan)) *Amender {
	a := &Amender{Scratch: t.TempDir()}
	a.Cluster = DeployedOn(t, w, utility, func(_ *plan.Plan, used *inventory.Inventory) { a.Inv = used }).Run()
	a.Dir = filepath.Dir(filepath.Dir(a.Folder))
	return a
}

// Command gives a subcommand of rollout.
func (a *Amender) Command(status int, name string, more ...string) string {
	a.T.Helper()
	var said bytes.Buffer
	require.Equal(a.T, status, commands.Converse(append([]string{"rollout", name, a.Dir}, more...), nil, &said, &said), "%s", &said)
	return said.String()
}

// Next gives the next step.
func (a *Amender) Next(status int, more ...string) string {
	a.T.Helper()
	return a.Command(status, "step", append(more, strconv.Itoa(a.Open().Rollout.Taken+1), "--api", a.URL)...)
}

func (a *Amender) Stop(ids ...node.ID) {
	for _, id := range ids {
		a.Stops[id]()
	}
}

// BeginByHand begins a rollout to a plan with the same settings, in one wave.
func (a *Amender) BeginByHand(g *grid.Grid, change func(*plan.Plan)) []deploy.Step {
	next, route := new(*a.Plan), planner.Route{Waves: make([][]planner.Place, 1)}
	change(next)
	for id := range a.Relays {
		route.Waves[0] = append(route.Waves[0], planner.Place{Zone: id.Zone(), Relay: id.Index()})
	}
	d := a.Open()
	prepared, err := d.Prepare(deploy.Change{From: planner.Running{Grid: g, Plan: a.Plan}, To: planner.Running{Grid: g, Plan: next}, Route: route}, a.Inv)
	require.NoError(a.T, err)
	require.NoError(a.T, prepared.Begin())
	return d.Rollout.Steps
}
