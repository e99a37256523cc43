package api_test

import (
	"bytes"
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

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var (
	changeSeeds = flag.Int("change.seeds", 3, "how many `seeds` TestRandomChangesOfPlanKeepEveryMeaning plays")
	changeFirst = flag.Int("change.first", 1, "its first `seed`")
)

// changer takes a running deployment through changes of plan with the commands alone, and keeps its own account of it.
type changer struct {
	*amender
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

func (*amender) main(args ...string) (status int, said string) {
	var out bytes.Buffer
	return commands.Converse(args, nil, &out, &out), out.String()
}

// propose edits the grid at random, and begins a rollout or an amendment to it.
func (c *changer) propose() (next *grid.Grid, planFile string, begun bool) {
	next, out := without(c.truth, "", ""), c.t.TempDir()
	gridFile, inventoryFile := filepath.Join(c.scratch, "grid.toml"), filepath.Join(c.scratch, "inventory.toml")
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
	c.write(next)
	planFile = filepath.Join(out, plan.FileName)
	var status int
	var said string
	if kind <= 3 {
		c.beginning = []string{"amend", c.dir, "--grid", gridFile, "--inventory", inventoryFile, "--out", out, c.sameScheme()}
		status, said = c.main(c.beginning...)
	} else {
		now := filepath.Join(out, "now.toml")
		require.NoError(c.t, c.truth.WriteFile(now))
		planning := []string{"plan", gridFile, "--out", out, "--after", c.planFile, "--after-grid", now, c.sameScheme()}
		if harmful {
			planning = planning[:4]
		}
		if status, said = c.main(planning...); status == 0 {
			c.beginning = []string{"rollout", "begin", c.dir, "--from", c.planFile, "--to", planFile, "--grid", now, "--inventory", inventoryFile}
			status, said = c.main(c.beginning...)
		}
	}
	c.t.Logf("change of kind %d exits %d", kind, status)
	require.True(c.t, harmful && status == 2 || !harmful && status <= 1 || strings.Contains(said, "already"), said)
	return next, planFile, status == 0
}

// clearTheWay does what step 1 may ask for.
func (c *changer) clearTheWay(next *grid.Grid, first deploy.Step) {
	for _, site := range c.truth.Sites {
		if c.held[site.Name] && !slices.ContainsFunc(next.Sites, func(s grid.Site) bool { return s.Name == site.Name }) {
			require.Contains(c.t, c.next(2), "release it")
			c.must("DELETE", "/v1/sites/"+url.PathEscape(site.Name)+"/hold?by=Ada", "")
			delete(c.held, site.Name)
		}
	}
	if c.closed != "" && first.Action == deploy.Withdraw {
		c.must("DELETE", "/v1/transfers/"+c.closed+longWait, "")
		c.closed = ""
	}
}

// leaveNormal orders a mode or a switch that needs one, which must keep step 1 waiting until it has ended.
func (c *changer) leaveNormal() {
	zone := c.plan.Zones[c.IntN(len(c.plan.Zones))]
	if len(zone.Modes) == 0 {
		return
	}
	mode := &zone.Modes[c.IntN(len(zone.Modes))]
	if c.open().Rollout.Modes[zone.Name].Kept[mode.Name] != nil {
		return
	}
	path, order, back := c.zonePath(zone.Index)+"/mode"+longWait, fmt.Sprintf(`{"mode": %q}`, mode.Name), `{"mode": "normal"}`
	method := "PUT"
	if i := slices.IndexFunc(c.plan.Sites, func(s plan.Site) bool {
		return s.Transfer && zone.ModeOf(s.Index) > 0 && &zone.Modes[zone.ModeOf(s.Index)-1] == mode
	}); i >= 0 {
		path, order, back, method = "/v1/"+c.plan.Sites[i].Kind()+"s/"+url.PathEscape(c.plan.Sites[i].Name)+longWait, "", "", "DELETE"
	}
	a := c.call("PUT", path, order)
	if c.t.Logf("%s: %d %s", mode.Name, a.status, a.code); a.status == http.StatusOK {
		c.next(2)
	}
	c.must(method, path, back)
}

// carryOut reports whether it went on to the end.
func (c *changer) carryOut(next *grid.Grid, planFile string) bool {
	steps := c.open().Rollout.Steps
	to, err := c.open().NextPlan()
	require.NoError(c.t, err)
	c.clearTheWay(next, steps[0])
	c.leaveNormal()
	holding := c.copyOf(c.planned)
	var touched []node.ID
	for i, step := range steps {
		if c.next(0, "--wait", "30s"); c.IntN(3) == 0 {
			c.command(0, "step", strconv.Itoa(i+1))
		}
		c.open()
		switch touched = append(touched, step.Nodes...); step.Action {
		case deploy.Withdraw:
			c.restart(step.Nodes[1:]...)
			c.halfDone()
			c.restart(step.Nodes[0])
		case deploy.StopAgents:
			require.NotEqual(c.t, http.StatusOK, c.call("PUT", "/v1/mode", fastTrip).status)
			c.stop(step.Nodes[1:]...)
			c.halfDone()
			if c.stop(step.Nodes...); c.IntN(4) == 0 {
				c.abandon(0)
				c.restart(touched...)
				return false
			}
		case deploy.LoadRelays:
			for done, at := range c.Perm(len(step.Nodes)) {
				if done == len(step.Nodes)-1 && c.open().Rollout.Loadings[step.Nodes[at]].Changes {
					c.halfDone()
				}
				c.loadSafely(step.Nodes[at], to, holding)
			}
		case deploy.ChangeGrid:
			c.stop(slices.DeleteFunc(slices.Clone(step.Nodes), func(id node.ID) bool { return !deploy.Leaves(to, id) })...)
		case deploy.ChangeSites:
			c.halfDone()
			for _, id := range slices.Concat(step.Nodes, slices.Sorted(maps.Keys(c.relays)), []node.ID{operator}) {
				if c.stops[id] != nil {
					c.stops[id]()
				}
				c.start(id)
			}
		case deploy.StartAgents:
			c.restart(step.Nodes...)
		}
		c.slip(planFile)
	}
	c.adopt(next, planFile, to)
	return true
}

// adopt notes that a change has been finished.
func (c *changer) adopt(next *grid.Grid, planFile string, to *plan.Plan) {
	planned, err := plan.Load(planFile)
	require.NoError(c.t, err)
	c.truth, c.planned, c.planFile, c.plan = next, planned, planFile, to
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
	c.load(id, to)
	loaded := to.Zones[id.Zone()].Relays[id.Index()]
	held := holding.Zones[id.Zone()].RelayNamed(loaded.Name)
	c.uncommissioned[loaded.Name] = c.uncommissioned[loaded.Name] || !planner.SameSettings(held, &loaded)
	*held = loaded
	require.NoError(c.t, planner.Suits(c.truth, holding), "with %s loaded", loaded.Name)
}

// judge gives the nodes their statuses again, and compares the zones with the account.
func (c *changer) judge() {
	for zone := range c.plan.Zones {
		c.await("a leader", func() bool {
			return decoded[control.Zone](c.cluster, "GET", c.zonePath(zone), "").State == control.Live
		})
	}
	c.reportSwitches()
	for _, site := range c.plan.Sites {
		if path := "/v1/" + site.Kind() + "s/" + url.PathEscape(site.Name); site.Transfer && site.Name != c.closed {
			c.must("DELETE", path+longWait, "")
		} else if !site.Transfer && len(site.Zones) > 0 {
			c.must("PUT", path+"/status"+longWait, `{"connected": false}`)
		}
	}
	if c.closed != "" {
		c.must("PUT", "/v1/transfers/"+c.closed+longWait, "")
	}
	time.Sleep(8 * time.Second)
	held := map[string]bool{}
	for _, zone := range c.plan.Zones {
		for _, hold := range c.holdsOf(zone.Index) {
			require.Equal(c.t, hold.Reason, hold.Relay+hold.Site)
			held[hold.Reason] = true
		}
		for r := range zone.Relays {
			if relay := &zone.Relays[r]; c.uncommissioned[relay.Name] {
				require.Equal(c.t, relay.Default(), c.relays[node.Relay(zone.Index, r)].Group(), relay.Name)
			}
		}
	}
	require.Equal(c.t, c.held, held)
	c.judgeModes()
	running, err := c.open().Running()
	require.NoError(c.t, err)
	require.Equal(c.t, c.truth.Digest(), running.Grid.Digest())
}

// reportSwitches says that each is in its normal position.
func (c *cluster) reportSwitches() {
	for _, site := range c.plan.Sites {
		if site.Control == plan.Switched { // none is confirmed until the zone has heard from all
			c.call("DELETE", "/v1/"+site.Kind()+"s/"+url.PathEscape(site.Name)+"?wait=100ms", "")
		}
	}
}

// judgeModes requires that fast trip still takes each relay to the group that the running plan has for it.
func (c *changer) judgeModes() {
	for _, zone := range c.plan.Zones {
		at := slices.IndexFunc(zone.Modes, func(m plan.Mode) bool { return m.Name == plan.FastTrip })
		if at < 0 || c.closed != "" {
			continue
		}
		c.must("PUT", c.zonePath(zone.Index)+"/mode"+longWait, fastTrip)
		for r, path := range zone.Paths(&zone.Modes[at]) {
			if device := c.relays[node.Relay(zone.Index, r)]; device != nil && len(path) > 1 {
				require.Equal(c.t, path[len(path)-1], device.Group(), zone.Relays[r].Name)
			}
		}
		c.must("PUT", c.zonePath(zone.Index)+"/mode"+longWait, `{"mode": "normal"}`)
	}
}

// operateAtRandom places two holds, each with its equipment's name as the reason, and may ask for a transfer.
func (c *changer) operateAtRandom() {
	if len(c.plan.Zones[0].Modes) > 0 && c.IntN(3) > 0 {
		return // a hold stops the switches that need a mode
	}
	for kind, name := range map[string]string{"relays": c.truth.Relays[c.IntN(len(c.truth.Relays))].Name, "sites": c.truth.Sites[c.IntN(len(c.truth.Sites))].Name} {
		if !c.held[name] {
			c.must("PUT", "/v1/"+kind+"/"+url.PathEscape(name)+"/hold?by=Ada&reason="+url.QueryEscape(name), "")
			c.held[name] = true
		}
	}
	if place := len(c.truth.Sites) + c.IntN(len(c.truth.Transfers)); c.closed == "" && c.planned.NormalCovers(place) && c.IntN(2) == 0 {
		c.closed = c.planned.Sites[place].Name
		c.must("PUT", "/v1/transfers/"+c.closed+longWait, "")
	}
}

// For rollouts and amendments at length, run `go test ./internal/hosting/api -run RandomChanges -change.seeds 300 -timeout 1h`.
//
//reference:testbed Longer runs
func TestRandomChangesOfPlanKeepEveryMeaning(t *testing.T) {
	sweeptest.Long(t)
	changeAtRandom(t, func(w host.World) host.World { return w }, (*changer).carryOut)
}

func changeAtRandom(t *testing.T, layout func(host.World) host.World, carryOut func(*changer, *grid.Grid, string) bool) {
	for seed := *changeFirst; seed < *changeFirst+*changeSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				first := []func() (*grid.Grid, *plan.Plan){withModes, utility, utility}[seed%3]
				c := &changer{amender: amending(t, layout(w), first), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), held: map[string]bool{}, uncommissioned: map[string]bool{}}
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
