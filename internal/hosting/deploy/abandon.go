package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// asideFolder, in the staging folder, has the running plan's configurations that the first steps have taken away.
const asideFolder = "before"

func (d *Deployment) aside(id node.ID) string {
	return filepath.Join(d.staged(asideFolder), service.FileName(id))
}

// reversible reports whether a step leaves the relays and the grid as they were.
func (s Step) reversible() bool { return s.Action == Withdraw || s.Action == StopAgents }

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
	for machine, own := range d.Machines {
		for _, id := range own {
			if !slices.Contains(nodes, id) {
				continue
			}
			if err := do(machine, id); err != nil {
				return err
			}
		}
	}
	return nil
}

// Abandon forgets a rollout that has yet to touch a relay or the grid. It returns the nodes that have their files back.
func (d *Deployment) Abandon() (restored []node.ID, err error) {
	err = d.change(func(draft *Deployment) error {
		for i := 0; d.Rollout != nil && i < d.Rollout.Taken; i++ {
			step := d.Rollout.Steps[i]
			if !step.reversible() {
				return fmt.Errorf("after step %d, %s, there is no way back but to finish: %w", i+1, step.Action, ErrRollout)
			}
			restored = append(restored, step.Nodes...)
		}
		draft.Rollout = nil
		if len(restored) > 0 {
			if err := draft.restore(restored); err != nil {
				return err
			}
		}
		return errors.Join(draft.liftFences(), draft.fence(), draft.tellAPI())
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
