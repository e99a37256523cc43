package upkeep_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var (
	changeSeeds = flag.Int("change.seeds", 3, "how many `seeds` TestRandomChangesOfPlanKeepEveryMeaning plays")
	changeFirst = flag.Int("change.first", 1, "its first `seed`")
)

// changer takes a running deployment through changes of plan with the commands alone, and keeps its own account of it.
type changer struct {
	*rig.Amender
	*rand.Rand
	// slips has draws of its own, so that a seed's changes are the same without them.
	slips *rand.Rand
	// truth is the grid as it is, and planned the running plan, which is in planFile.
	truth    *grid.Grid
	planned  *plan.Plan
	planFile string
	// held has the names of the relays and sites that are, and uncommissioned those of relays that were loaded.
	held, uncommissioned map[string]bool
	// closed is the transfer that is in force, if any.
	closed string
	gone   []grid.Site
	// beginning is the command that began the last change.
	beginning []string
}

// propose edits the grid at random, and begins a rollout or an amendment to it.
func (c *changer) propose() (next *grid.Grid, planFile string, begun bool) {
	next, out := rig.Without(c.truth, "", ""), c.T.TempDir()
	gridFile, inventoryFile := filepath.Join(c.Scratch, "grid.toml"), filepath.Join(c.Scratch, "inventory.toml")
	kind, harmful := c.IntN(7), false
	switch i := c.IntN(len(next.Sites)); {
	case kind == 0 && len(next.Sites) > 2:
		c.gone, next.Sites = append(c.gone, next.Sites[i]), slices.Delete(next.Sites, i, i+1)
	case kind <= 1:
		site := next.Sites[i]
		site.Name, site.KVA = fmt.Sprint("site-", c.Uint32()), site.KVA/2
		if len(c.gone) > 0 && !slices.ContainsFunc(next.Sites, func(s grid.Site) bool { return s.Name == c.gone[0].Name }) {
			site.Name = c.gone[0].Name
		}
		next.Sites = slices.Insert(next.Sites, c.IntN(len(next.Sites)), site)
	case kind == 2:
		next.Relays[c.IntN(len(next.Relays))].CTRatio *= 2
	case kind == 3:
		next.Sites[i].Name = fmt.Sprint("renamed-", c.Uint32())
	case kind == 4:
		next.Transfers, harmful = slices.Clone(next.Transfers), true
		if slices.Reverse(next.Transfers); c.IntN(2) == 0 {
			next.Transfers[0].Name = "renamed"
		}
	default:
		next.Limits.MaxLoad *= 0.9 + c.Float64()/5
	}
	c.Write(next)
	planFile = filepath.Join(out, plan.FileName)
	var status int
	var said string
	if kind <= 3 {
		c.beginning = []string{"amend", c.Dir, "--grid", gridFile, "--inventory", inventoryFile, "--out", out, c.SameScheme()}
		status, said = c.Main(c.beginning...)
	} else {
		now := filepath.Join(out, "now.toml")
		require.NoError(c.T, c.truth.WriteFile(now))
		planning := []string{"plan", gridFile, "--out", out, "--after", c.planFile, "--after-grid", now, c.SameScheme()}
		if harmful {
			planning = planning[:4]
		}
		if status, said = c.Main(planning...); status == 0 {
			c.beginning = []string{"rollout", "begin", c.Dir, "--from", c.planFile, "--to", planFile, "--grid", now, "--inventory", inventoryFile}
			status, said = c.Main(c.beginning...)
		}
	}
	c.T.Logf("change of kind %d exits %d", kind, status)
	require.True(c.T, harmful && status == 2 || !harmful && status <= 1 || strings.Contains(said, "already"), said)
	return next, planFile, status == 0
}

// clearTheWay does what step 1 may ask for.
func (c *changer) clearTheWay(next *grid.Grid, first deploy.Step) {
	for _, site := range c.truth.Sites {
		if c.held[site.Name] && !slices.ContainsFunc(next.Sites, func(s grid.Site) bool { return s.Name == site.Name }) {
			require.Contains(c.T, c.Next(2), "release it")
			c.Must("DELETE", "/v1/sites/"+url.PathEscape(site.Name)+"/hold?by=Ada", "")
			delete(c.held, site.Name)
		}
	}
	if c.closed != "" && first.Action == deploy.Withdraw {
		c.Must("DELETE", "/v1/transfers/"+c.closed+rig.LongWait, "")
		c.closed = ""
	}
}

// leaveNormal orders a mode or a switch that needs one, which must keep step 1 waiting until it has ended.
func (c *changer) leaveNormal() {
	zone := c.Plan.Zones[c.IntN(len(c.Plan.Zones))]
	if len(zone.Modes) == 0 {
		return
	}
	mode := &zone.Modes[c.IntN(len(zone.Modes))]
	if c.Open().Rollout.Modes[zone.Name].Kept[mode.Name] != nil {
		return
	}
	path, order, back := c.ZonePath(zone.Index)+"/mode"+rig.LongWait, fmt.Sprintf(`{"mode": %q}`, mode.Name), `{"mode": "normal"}`
	method := "PUT"
	if i := slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool {
		return s.Transfer && zone.ModeOf(s.Index) > 0 && &zone.Modes[zone.ModeOf(s.Index)-1] == mode
	}); i >= 0 {
		path, order, back, method = "/v1/"+c.Plan.Sites[i].Kind()+"s/"+url.PathEscape(c.Plan.Sites[i].Name)+rig.LongWait, "", "", "DELETE"
	}
	a := c.Call("PUT", path, order)
	if c.T.Logf("%s: %d %s", mode.Name, a.Status, a.Code); a.Status == http.StatusOK {
		c.Next(2)
	}
	c.Must(method, path, back)
}

// carryOut reports whether it went on to the end.
func (c *changer) carryOut(next *grid.Grid, planFile string) bool {
	steps := c.Open().Rollout.Steps
	to, err := c.Open().NextPlan()
	require.NoError(c.T, err)
	c.clearTheWay(next, steps[0])
	c.leaveNormal()
	holding := c.copyOf(c.planned)
	var touched []node.ID
	for i, step := range steps {
		if c.Next(0, "--wait", "30s"); c.IntN(3) == 0 {
			c.Command(0, "step", strconv.Itoa(i+1))
		}
		c.Open()
		switch touched = append(touched, step.Nodes...); step.Action {
		case deploy.Withdraw:
			c.Restart(step.Nodes[1:]...)
			c.halfDone()
			c.Restart(step.Nodes[0])
		case deploy.StopAgents:
			require.NotEqual(c.T, http.StatusOK, c.Call("PUT", "/v1/mode", rig.FastTrip).Status)
			c.Stop(step.Nodes[1:]...)
			c.halfDone()
			if c.Stop(step.Nodes...); c.IntN(4) == 0 {
				abandon(c.Amender, 0)
				c.Restart(touched...)
				return false
			}
		case deploy.LoadRelays:
			for done, at := range c.Perm(len(step.Nodes)) {
				if done == len(step.Nodes)-1 && c.Open().Rollout.Loadings[step.Nodes[at]].Changes {
					c.halfDone()
				}
				c.loadSafely(step.Nodes[at], to, holding)
			}
		case deploy.ChangeGrid:
			c.Stop(slices.DeleteFunc(slices.Clone(step.Nodes), func(id node.ID) bool { return !deploy.Leaves(to, id) })...)
		case deploy.ChangeSites:
			c.halfDone()
			for _, id := range slices.Concat(step.Nodes, slices.Sorted(maps.Keys(c.Relays)), []node.ID{rig.Operator}) {
				if c.Stops[id] != nil {
					c.Stops[id]()
				}
				c.Start(id)
			}
		case deploy.StartAgents:
			c.Restart(step.Nodes...)
		}
		c.slip(planFile)
	}
	c.adopt(next, planFile, to)
	return true
}

// adopt notes that a change has been finished.
func (c *changer) adopt(next *grid.Grid, planFile string, to *plan.Plan) {
	planned, err := plan.Load(planFile)
	require.NoError(c.T, err)
	c.truth, c.planned, c.planFile, c.Plan = next, planned, planFile, to
}

func (*changer) copyOf(p *plan.Plan) *plan.Plan {
	copied := *p
	copied.Zones = nil
	for _, zone := range p.Zones {
		copied.Zones = append(copied.Zones, new(*zone))
		copied.Zones[zone.Index].Relays = slices.Clone(zone.Relays)
	}
	return &copied
}

// loadSafely loads a relay, and proves what all then hold on the true grid.
func (c *changer) loadSafely(id node.ID, to, holding *plan.Plan) {
	c.Load(id, to)
	loaded := to.Zones[id.Zone()].Relays[id.Index()]
	held := holding.Zones[id.Zone()].RelayNamed(loaded.Name)
	c.uncommissioned[loaded.Name] = c.uncommissioned[loaded.Name] || !planner.SameSettings(held, &loaded)
	*held = loaded
	require.NoError(c.T, planner.Suits(c.truth, holding), "with %s loaded", loaded.Name)
}

// judge gives the nodes their statuses again, and compares the zones with the account.
func (c *changer) judge() {
	for zone := range c.Plan.Zones {
		c.Await("a leader", func() bool {
			return rig.Decoded[describe.Zone](c.Cluster, "GET", c.ZonePath(zone), "").State == picture.Live
		})
	}
	c.ReportSwitches()
	for _, site := range c.Plan.Sites {
		if path := "/v1/" + site.Kind() + "s/" + url.PathEscape(site.Name); site.Transfer && site.Name != c.closed {
			c.Must("DELETE", path+rig.LongWait, "")
		} else if !site.Transfer && len(site.Zones) > 0 {
			c.Must("PUT", path+"/status"+rig.LongWait, `{"connected": false}`)
		}
	}
	if c.closed != "" {
		c.Must("PUT", "/v1/transfers/"+c.closed+rig.LongWait, "")
	}
	time.Sleep(8 * time.Second)
	held := map[string]bool{}
	for _, zone := range c.Plan.Zones {
		for _, hold := range c.HoldsOf(zone.Index) {
			require.Equal(c.T, hold.Reason, hold.Relay+hold.Site)
			held[hold.Reason] = true
		}
		for r := range zone.Relays {
			if relay := &zone.Relays[r]; c.uncommissioned[relay.Name] {
				require.Equal(c.T, relay.Default(), c.Relays[node.Relay(zone.Index, r)].Group(), relay.Name)
			}
		}
	}
	require.Equal(c.T, c.held, held)
	c.judgeModes()
	running, err := c.Open().Running()
	require.NoError(c.T, err)
	require.Equal(c.T, c.truth.Digest(), running.Grid.Digest())
}

const despiteHolds = "&despite_holds=true"

// judgeModes requires that fast trip still takes each relay to the group that the running plan has for it.
func (c *changer) judgeModes() {
	for _, zone := range c.Plan.Zones {
		at := slices.IndexFunc(zone.Modes, func(m plan.Mode) bool { return m.Name == plan.FastTrip })
		if at < 0 || c.closed != "" {
			continue
		}
		c.Must("PUT", c.ZonePath(zone.Index)+"/mode"+rig.LongWait, rig.FastTrip)
		for r, path := range zone.Paths(&zone.Modes[at]) {
			if device := c.Relays[node.Relay(zone.Index, r)]; device != nil && len(path) > 1 {
				require.Equal(c.T, path[len(path)-1], device.Group(), zone.Relays[r].Name)
			}
		}
		c.Must("PUT", c.ZonePath(zone.Index)+"/mode"+rig.LongWait+despiteHolds, rig.Normal)
	}
}

// operateAtRandom places two holds, each with its equipment's name as the reason, and may ask for a transfer.
func (c *changer) operateAtRandom() {
	if len(c.Plan.Zones[0].Modes) > 0 && c.IntN(3) > 0 {
		return // a hold stops the switches that need a mode
	}
	for kind, name := range map[string]string{"relays": c.truth.Relays[c.IntN(len(c.truth.Relays))].Name, "sites": c.truth.Sites[c.IntN(len(c.truth.Sites))].Name} {
		if !c.held[name] {
			c.Must("PUT", "/v1/"+kind+"/"+url.PathEscape(name)+"/hold?by=Ada&reason="+url.QueryEscape(name), "")
			c.held[name] = true
		}
	}
	if place := len(c.truth.Sites) + c.IntN(len(c.truth.Transfers)); c.closed == "" && c.planned.NormalCovers(place) && c.IntN(2) == 0 {
		c.closed = c.planned.Sites[place].Name
		c.Must("PUT", "/v1/transfers/"+c.closed+rig.LongWait, "")
	}
}

// For rollouts and amendments at length, run `go test ./internal/systemtest/upkeep -run RandomChanges -change.seeds 300 -timeout 1h`.
func TestRandomChangesOfPlanKeepEveryMeaning(t *testing.T) {
	sweeptest.Long(t)
	changeAtRandom(t, func(w host.World) host.World { return w }, (*changer).carryOut)
}

func changeAtRandom(t *testing.T, layout func(host.World) host.World, carryOut func(*changer, *grid.Grid, string) bool) {
	for seed := *changeFirst; seed < *changeFirst+*changeSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				first := []func() (*grid.Grid, *plan.Plan){rig.WithModes, rig.Utility, rig.Utility}[seed%3]
				c := &changer{Amender: rig.Amending(t, layout(w), first), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), held: map[string]bool{}, uncommissioned: map[string]bool{}}
				c.slips = rand.New(rand.NewPCG(uint64(seed), 1))
				c.truth, c.planned = first()
				c.planFile = filepath.Join(t.TempDir(), plan.FileName)
				require.NoError(t, c.planned.Save(c.planFile))
				for finished := 0; finished < 3; c.judge() {
					c.operateAtRandom()
					if next, planFile, begun := c.propose(); begun && carryOut(c, next, planFile) {
						finished++
					}
				}
			})
		})
	}
}
