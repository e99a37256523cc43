package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// asideFolder, in the staging folder, has the running plan's configurations that the first steps have taken away.
const asideFolder = "before"

func (d *Deployment) aside(id node.ID) string {
	return filepath.Join(d.staged(asideFolder), nodeconfig.FileName(id))
}

// reversible reports whether a step leaves the relays and the grid as they were.
func (s Step) reversible() bool { return s.Action == Withdraw || s.Action == StopAgents }

// lastWithWayBack is the last step after which every relay may still be as it was. The first wave only asks for loading, and the next step finds it done.
func (r *Rollout) lastWithWayBack() int {
	first := slices.IndexFunc(r.Steps, func(s Step) bool { return !s.reversible() })
	if r.Steps[first].Action == LoadRelays {
		return first + 1
	}
	return first
}

// MayHaveFences reports whether a rollout has stopped agents, or a restore can have lost one that has.
func (d *Deployment) MayHaveFences() bool {
	return d.Rollout != nil && d.Rollout.has(StopAgents) || len(d.Losses) > 0
}

// WayBack returns the check before Abandon. The folder may be from a backup, and know nothing of the last rollout, so only the relays can say that none was loaded.
func (d *Deployment) WayBack() (*ready.Gate, error) {
	if d.Rollout == nil {
		return &ready.Gate{Needs: ready.Unloaded, Deployment: d.Deployment, From: d.Plan}, nil
	}
	gate, err := d.Gate()
	if err = cmp.Or(d.Rollout.abandonable(), err); err != nil {
		return nil, err
	}
	// A word that was given for going on says nothing of going back.
	gate.Step, gate.Needs, gate.Turning, gate.Unseen = 0, ready.Unloaded, false, slices.DeleteFunc(slices.Clone(gate.Unseen), isRelay)
	return gate, nil
}

func isRelay(id node.ID) bool { return id.Role() == node.RoleRelay }

func (r *Rollout) abandonable() error {
	if last := r.lastWithWayBack(); r.Taken > last {
		return fmt.Errorf("after step %d, %s, there is no way back but to finish: %w", last+1, r.Steps[last].Action, ErrRollout)
	}
	return nil
}

// setAside keeps some nodes' configurations for the way back, unless it has already.
func (d *Deployment) setAside(nodes []node.ID) error {
	if err := os.MkdirAll(d.staged(asideFolder), 0o700); err != nil {
		return err
	}
	return d.eachOf(nodes, func(machine string, id node.ID) error {
		if err := os.Link(d.ConfigFile(machine, id), d.aside(id)); !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (d *Deployment) eachOf(nodes []node.ID, do func(machine string, id node.ID) error) error {
	sorted := slices.Sorted(slices.Values(nodes))
	for machine, own := range d.Machines {
		for _, id := range own {
			if _, listed := slices.BinarySearch(sorted, id); !listed {
				continue
			}
			if err := do(machine, id); err != nil {
				return err
			}
		}
	}
	return nil
}

// Abandon forgets a rollout that has yet to touch a relay or the grid, and lifts lost fences too if it has what a passed WayBack has found.
// It returns the nodes that have their files back.
func (d *Deployment) Abandon(found *ready.Findings) (restored []node.ID, err error) {
	err = d.changeAsRead(func(draft *Deployment) error {
		r := cmp.Or(d.Rollout, new(Rollout))
		if r.Taken > 0 {
			if err := r.abandonable(); err != nil {
				return err
			}
		}
		for _, step := range r.Steps[:r.Taken] {
			restored = append(restored, r.unwatched(step)...)
		}
		draft.Rollout = nil
		if len(restored) > 0 {
			if err := draft.restore(restored); err != nil {
				return err
			}
		}
		return errors.Join(draft.liftFences(), draft.liftLost(found, r.concerns), draft.fence(), draft.tellAPI())
	})
	return restored, err
}

func (d *Deployment) restore(nodes []node.ID) error {
	err := d.eachOf(nodes, func(machine string, id node.ID) error { return os.Rename(d.aside(id), d.ConfigFile(machine, id)) })
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("an earlier release took its first step and kept no way back, so finish it: %w", ErrRollout)
	} else if err != nil {
		return err
	}
	return d.reissue() // keys may have been revoked meanwhile
}
