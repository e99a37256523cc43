package api_test

import (
	"maps"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// season is a changer whose feeders all have a standing order for fast trip. Its truth has them all, and absent names those that are not built.
type season struct {
	*changer
	absent []string
}

// propose begins a change at random, and returns what notes that it is finished. That is nil if the change has no proof.
func (s *season) propose() (adopt func()) {
	whole, absent := without(s.truth, "", ""), slices.Clone(s.absent)
	kind, feeder := s.IntN(5), whole.Feeders[s.IntN(len(whole.Feeders))].Name
	switch {
	case kind <= 1 && len(absent) > 0 && (kind == 0 || len(absent) > 1) || slices.Contains(absent, feeder):
		kind, absent = 0, absent[1:]
	case kind <= 1:
		absent = append(absent, feeder)
	case kind == 4:
		whole.Limits.MaxLoad *= 0.95 + s.Float64()/5
	default:
		whole = withNewCTs(whole, s.plan.ZoneNamed(feeder).Relays[1].Name)
	}
	next := lacking(whole, absent)
	s.equip(next)
	s.write(next)
	status, said := s.begin(kind <= 2)
	s.t.Logf("change of kind %d, without %q, exits %d: %s", kind, absent, status, said)
	require.True(s.t, status <= 1 || strings.Contains(said, "already"), said)
	if status != 0 {
		return nil
	}
	return func() { s.truth, s.absent = whole, absent }
}

func lacking(g *grid.Grid, feeders []string) *grid.Grid {
	for _, name := range feeders {
		g = gridtest.WithoutFeeder(g, name)
	}
	return g
}

func (s *season) begin(amends bool) (status int, said string) {
	gridFile, inventoryFile := filepath.Join(s.scratch, "grid.toml"), filepath.Join(s.scratch, "inventory.toml")
	if amends {
		return s.main("amend", s.dir, "--grid", gridFile, "--inventory", inventoryFile, "--out", s.scratch, s.sameScheme())
	}
	return s.tryRollout()
}

// carryOut reports whether it went on to the end.
func (s *season) carryOut() bool {
	var touched []node.ID
	for _, step := range s.open().Rollout.Steps {
		s.next(0, "--wait", "30s")
		if step.Action == deploy.ChangeSites && s.open().Rollout.Zones == nil { // it asks for every gateway, and lists none
			step.Nodes = append(step.Nodes, s.withFiles(slices.Sorted(maps.Keys(s.relays)))...)
		}
		s.do(step)
		touched = append(touched, step.Nodes...)
		if step.Action == deploy.StopAgents && s.IntN(4) == 0 {
			s.abandon(0)
			s.restart(touched...)
			return false
		}
		s.slip(filepath.Join(s.scratch, plan.FileName))
	}
	s.plan = s.nextPlan()
	return true
}

// orderAgain puts a new feeder on the list too.
func (s *season) orderAgain() {
	const bridge = "/v1/orders/bridge?wait=30s"
	s.must("PUT", bridge, fastTrip)
	s.must("DELETE", redFlag, "")
	s.must("PUT", redFlag, fastTrip)
	s.must("DELETE", bridge, "")
}

func (s *season) change() (finished bool) {
	adopt := s.propose()
	if adopt == nil {
		return false
	}
	stillInFastTrip := s.waiveWhatIsLoaded()
	finished = s.carryOut()
	wereAbsent := slices.Clone(s.absent)
	if finished {
		adopt()
	}
	s.scrapRemoved()
	s.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
	s.reportSwitches()
	for _, site := range s.plan.Sites {
		if !site.Transfer && len(site.Zones) > 0 {
			s.must("PUT", "/v1/sites/"+url.PathEscape(site.Name)+"/status"+longWait, `{"connected": false}`)
		}
	}
	s.awaitRedFlagBut(slices.DeleteFunc(wereAbsent, func(name string) bool { return slices.Contains(s.absent, name) }))
	s.orderAgain()
	stillInFastTrip()
	for _, zone := range s.plan.InService() {
		require.True(s.t, s.isIn(zone.Name, plan.FastTrip), zone.Name)
	}
	return finished
}

func TestRandomChangesInTheFireSeasonMoveOnlyWhatIsLoaded(t *testing.T) {
	sweeptest.Long(t)
	for seed := *changeFirst; seed < *changeFirst+*changeSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				s := &season{changer: &changer{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), slips: rand.New(rand.NewPCG(uint64(seed), 3))}}
				s.truth, _ = inSeason()
				s.absent = []string{s.truth.Feeders[1+s.IntN(len(s.truth.Feeders)-1)].Name}
				s.amender = amending(t, []host.World{w, served{w}}[seed%2], func() (*grid.Grid, *plan.Plan) {
					g := lacking(s.truth, s.absent)
					p, err := planner.Plan(g, planner.Options{})
					require.NoError(t, err)
					return g, p
				})
				s.must("PUT", redFlag, fastTrip)
				for finished := 0; finished < 4; {
					if s.change() {
						finished++
					}
				}
			})
		})
	}
}
