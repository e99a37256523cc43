package spread

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Finished is a share that has been played.
type Finished struct {
	Summary
	history string
}

// Find looks through folders, at any depth, for every machine's finished share of this run.
func (r *Run) Find(folders []string) ([]Finished, error) {
	found := map[string]Finished{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		stem, ours := strings.CutSuffix(path, summarySuffix)
		if err != nil || !ours {
			return err
		}
		share := Finished{history: stem + historySuffix}
		if err := files.ReadJSON(path, &share.Summary); err != nil || share.Run != r.name() {
			return err
		}
		if other, twice := found[share.Machine]; twice && other.Zero != share.Zero {
			return fmt.Errorf("%s and %s are from two different plays of this run", other.history, share.history)
		}
		found[share.Machine] = share
		return nil
	}
	for _, folder := range folders {
		if err := filepath.WalkDir(folder, visit); err != nil {
			return nil, err
		}
	}
	shares := make([]Finished, len(r.Machines))
	for i, name := range r.Machines {
		var ok bool
		if shares[i], ok = found[name]; !ok {
			return nil, fmt.Errorf("no %s of this run was found; %d of %d shares were", name+summarySuffix, len(found), len(shares))
		}
		if i > 0 && shares[i].ParentZero != shares[parentOf(i)].Zero {
			return nil, fmt.Errorf("%s and %s are from two different plays of this run", shares[parentOf(i)].history, shares[i].history)
		}
	}
	return shares, nil
}

// clocks relates each machine's clock to the first's. Errors add up along the tree.
func clocks(shares []Finished) []history.Machine {
	var longestLaunch time.Duration
	for _, share := range shares {
		longestLaunch = max(longestLaunch, share.Zero-share.Launched)
	}
	machines := make([]history.Machine, len(shares))
	for i, share := range shares {
		machines[i] = history.Machine{Name: share.Machine, Origin: share.Zero - longestLaunch, Error: share.Error}
		if i > 0 {
			machines[i].Error += machines[parentOf(i)].Error
		}
	}
	return machines
}

// Merge makes a run's directory from its shares, as if it had been played on one machine, and checks it.
//
// The rest of `prepared/` is for `merge`. That reads the shares as they are packed, and needs little more disk than the history
// that it writes.
//
//reference:testbed Across machines
func (r *Run) Merge(shares []Finished, out string) (*report.Report, *launch.Recording, error) {
	g, err := grid.ReadFile(filepath.Join(r.dir, history.GridFile))
	if err != nil {
		return nil, nil, err
	}
	p, err := plan.Load(filepath.Join(r.dir, history.PlanFile))
	if err != nil {
		return nil, nil, err
	}
	t := timeline.New(r.Scenario, g, p)
	if err := t.Save(out); err != nil {
		return nil, nil, err
	}
	recording := &launch.Recording{
		Header: launch.Header(t, &r.Options, r.Secret), Plan: t.Plan,
		Zero: shares[0].Zero, Length: r.Scenario.Duration, Usage: launch.Usage{},
	}
	if recording.Header.Machines = clocks(shares); r.Version == oldest {
		recording.Header.Version = 1
	}
	for i, share := range shares {
		recording.Files = append(recording.Files, history.Raw{Path: share.history, Machine: i})
		for role, used := range share.Usage {
			recording.Usage.Add(role, used)
		}
	}
	verdict, err := recording.Judge(out)
	return verdict, recording, err
}
