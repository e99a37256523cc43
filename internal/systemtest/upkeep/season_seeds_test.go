package upkeep_test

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
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// season is a changer whose feeders all have a standing order for fast trip. Its truth has them all, and absent names those that are not built.
type season struct {
	*changer
	absent []string
}

// propose begins a change at random, and returns what notes that it is finished. That is nil if the change has no proof.
func (s *season) propose() (adopt func()) {
	whole, absent := rig.Without(s.truth, "", ""), slices.Clone(s.absent)
	kind, feeder := s.IntN(5), whole.Feeders[s.IntN(len(whole.Feeders))].Name
	switch {
	case kind <= 1 && len(absent) > 0 && (kind == 0 || len(absent) > 1) || slices.Contains(absent, feeder):
		kind, absent = 0, absent[1:]
	case kind <= 1:
		absent = append(absent, feeder)
	case kind == 4:
		whole.Limits.MaxLoad *= 0.95 + s.Float64()/5
	default:
		whole = rig.WithNewCTs(whole, s.Plan.ZoneNamed(feeder).Relays[1].Name)
	}
	next := lacking(whole, absent)
	s.Equip(next)
	s.Write(next)
	status, said := s.begin(kind <= 2)
	s.T.Logf("change of kind %d, without %q, exits %d: %s", kind, absent, status, said)
	require.True(s.T, status <= 1 || strings.Contains(said, "already"), said)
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
	gridFile, inventoryFile := filepath.Join(s.Scratch, "grid.toml"), filepath.Join(s.Scratch, "inventory.toml")
	if amends {
		return s.Main("amend", s.Dir, "--grid", gridFile, "--inventory", inventoryFile, "--out", s.Scratch, s.SameScheme())
	}
	return tryRollout(s.Amender)
}

// carryOut reports whether it went on to the end.
func (s *season) carryOut() bool {
	var touched []node.ID
	for _, step := range s.Open().Rollout.Steps {
		s.Next(0, "--wait", "30s")
		if step.Action == deploy.ChangeSites && s.Open().Rollout.Zones == nil { // it asks for every gateway, and lists none
			step.Nodes = append(step.Nodes, s.withFiles(slices.Sorted(maps.Keys(s.Relays)))...)
		}
		s.Do(step)
		touched = append(touched, step.Nodes...)
		if step.Action == deploy.StopAgents && s.IntN(4) == 0 {
			abandon(s.Amender, 0)
			s.Restart(touched...)
			return false
		}
		s.slip(filepath.Join(s.Scratch, plan.FileName))
	}
	s.Plan = s.NextPlan()
	return true
}

// orderAgain puts a new feeder on the list too.
func (s *season) orderAgain() {
	const bridge = "/v1/orders/bridge?wait=30s"
	s.Must("PUT", bridge, rig.FastTrip)
	s.Must("DELETE", rig.RedFlag, "")
	s.Must("PUT", rig.RedFlag, rig.FastTrip)
	s.Must("DELETE", bridge, "")
}

func (s *season) change() (finished bool) {
	adopt := s.propose()
	if adopt == nil {
		return false
	}
	stillInFastTrip := s.WaiveWhatIsLoaded()
	finished = s.carryOut()
	wereAbsent := slices.Clone(s.absent)
	if finished {
		adopt()
	}
	s.ScrapRemoved()
	s.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
	s.ReportSwitches()
	for _, site := range s.Plan.Sites {
		if !site.Transfer && len(site.Zones) > 0 {
			s.Must("PUT", "/v1/sites/"+url.PathEscape(site.Name)+"/status"+rig.LongWait, `{"connected": false}`)
		}
	}
	s.AwaitRedFlagBut(slices.DeleteFunc(wereAbsent, func(name string) bool { return slices.Contains(s.absent, name) }))
	s.orderAgain()
	stillInFastTrip()
	for _, zone := range s.Plan.InService() {
		require.True(s.T, s.IsIn(zone.Name, plan.FastTrip), zone.Name)
	}
	return finished
}

func TestRandomChangesInTheFireSeasonMoveOnlyWhatIsLoaded(t *testing.T) {
	sweeptest.Long(t)
	for seed := *changeFirst; seed < *changeFirst+*changeSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				s := &season{changer: &changer{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), slips: rand.New(rand.NewPCG(uint64(seed), 3))}}
				s.truth, _ = rig.InSeason()
				s.absent = []string{s.truth.Feeders[1+s.IntN(len(s.truth.Feeders)-1)].Name}
				s.Amender = rig.Amending(t, []host.World{w, rig.Served{World: w}}[seed%2], func() (*grid.Grid, *plan.Plan) {
					g := lacking(s.truth, s.absent)
					p, err := planner.Plan(g, planner.Options{})
					require.NoError(t, err)
					return g, p
				})
				s.Must("PUT", rig.RedFlag, rig.FastTrip)
				for finished := 0; finished < 4; {
					if s.change() {
						finished++
					}
				}
			})
		})
	}
}
