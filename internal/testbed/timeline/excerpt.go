package timeline

import (
	"fmt"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const excerptVersion = 1

// excerpt is a station's file: all that a process needs to play it, however large the utility.
type excerpt struct {
	Version int     `json:"version"`
	Utility utility `json:"utility"`
	Station Station `json:"station"`
	// Grid is the text of a grid file.
	Grid string `json:"grid"`
}

func excerptFile(dir string, station int) string {
	return filepath.Join(dir, fmt.Sprintf("station-%d.json.gz", station))
}

// SaveStations writes a file for each station, which holds for the scenario and its seed.
func (t *Timeline) SaveStations(dir string) error {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range t.Stations {
		workers.Go(func() error {
			text, err := s.Part.Excerpt().Text()
			if err != nil {
				return err
			}
			return files.ReplacePacked(excerptFile(dir, s.Index), excerpt{excerptVersion, t.utility, *s, string(text)}, files.Public)
		})
	}
	return workers.Wait()
}

// LoadStations returns a timeline with only some of the stations, from their files.
func LoadStations(dir string, s *scenario.Scenario, stations []int) (*Timeline, error) {
	t := &Timeline{Scenario: s, dice: Dice(s.Seed)}
	for _, index := range stations {
		path, e := excerptFile(dir, index), new(excerpt)
		if err := files.ReadPacked(path, e); err != nil {
			return nil, err
		}
		if e.Version != excerptVersion {
			return nil, fmt.Errorf("%s: version %d, but this program reads version %d", path, e.Version, excerptVersion)
		}
		g, err := grid.Parse(path, e.Grid)
		if err != nil {
			return nil, err
		}
		station := e.Station
		station.Part = g.Parts()[0]
		t.utility, t.Stations = e.Utility, append(t.Stations, &station)
	}
	return t, nil
}

// PartialPlan returns the stations' zones and sites in their places in the plan. The rest is blank.
func (t *Timeline) PartialPlan() *plan.Plan {
	u := &t.utility
	p := &plan.Plan{Version: plan.Version, Digest: u.PlanDigest, Zones: make([]*plan.Zone, u.Zones), Sites: make([]plan.Site, u.sites())}
	for _, s := range t.Stations {
		for _, zone := range s.Zones {
			p.Zones[zone.Index] = zone
		}
		for _, site := range s.Sites {
			p.Sites[site.Index] = site
		}
	}
	return p
}
