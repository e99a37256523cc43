package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Flaws says, by its path, why each of some files cannot be read.
type Flaws map[string]error

// Causes lists them in the order of their files.
func (f Flaws) Causes() (causes []string) {
	for _, file := range slices.Sorted(maps.Keys(f)) {
		causes = append(causes, f[file].Error())
	}
	return causes
}

func try[T any](flaws Flaws, file string, read func(string) (T, error)) {
	if _, err := read(file); err != nil {
		flaws[file] = err
	}
}

// Flaws reads every file that a restored copy of the folder would need. Keys and tokens are not among those, since it gets new ones.
func (d *Deployment) Flaws() Flaws {
	flaws := Flaws{}
	try(flaws, filepath.Join(d.dir, revokedFile), keys.LoadRevoked)
	try(flaws, filepath.Join(d.dir, keptRevoked), keys.LoadRevoked)
	try(flaws, filepath.Join(d.dir, users.FileName), users.Load)
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			try(flaws, d.revokedFileOf(machine, id), keys.LoadRevoked)
			file := d.ConfigFile(machine, id)
			try(flaws, file, loadWhole)
			if errors.Is(flaws[file], fs.ErrNotExist) && d.Rollout != nil && d.Rollout.mayWithhold(id) {
				delete(flaws, file)
			}
		}
	}
	for _, folder := range d.apiFolders() {
		try(flaws, filepath.Join(folder, plan.FileName), plan.Load)
		try(flaws, filepath.Join(folder, api.GridFile), grid.ReadFile)
	}
	if d.Rollout != nil {
		try(flaws, d.staged(plan.FileName), plan.Load)
		try(flaws, d.staged(stagedGrid), grid.ReadFile)
		try(flaws, d.staged(stagedConfigs), func(string) (any, error) { return d.stagedConfigs() })
	}
	return flaws
}

// loadWhole also refuses a configuration whose list of APIs is missing, without which a node would start.
func loadWhole(file string) (*nodeconfig.Config, error) {
	c, err := nodeconfig.Load(file)
	if err == nil && c.APIs != "" {
		err = fmt.Errorf("%s: %s is missing", file, c.APIs)
	}
	return c, err
}

// mayWithhold reports whether the steps so far can have left a node with no configuration.
func (r *Rollout) mayWithhold(id node.ID) bool {
	if r.has(ChangeSites) {
		return id.Role() == node.RoleAgent && r.concerns(id.Zone())
	}
	return slices.ContainsFunc(r.Steps[:r.Taken], func(s Step) bool { return slices.Contains(r.unwatched(s), id) })
}

// Salvage replaces every key and token of a restored deployment. It first moves what cannot be read to another folder, and returns that.
func (d *Deployment) Salvage(aside string, loss record.Loss) (Flaws, error) {
	flaws := d.Flaws()
	for file := range flaws {
		if _, err := os.Stat(file); err != nil {
			continue
		}
		name, err := filepath.Rel(d.dir, file)
		to := filepath.Join(aside, name)
		if err = cmp.Or(err, os.MkdirAll(filepath.Dir(to), 0o700), os.Rename(file, to)); err != nil {
			return nil, err
		}
	}
	err := d.change(func(draft *Deployment) error {
		draft.Losses = append(slices.Clip(draft.Losses), loss)
		if err := draft.revoke(draft.nodes()); err != nil {
			return err
		}
		return draft.reissueTo(false)
	})
	return flaws, errors.Join(err, d.Access().RevokeUsers())
}
