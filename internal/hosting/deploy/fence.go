package deploy

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (d *Deployment) fenceFile(machine string, id node.ID) string {
	return filepath.Join(d.Folder(machine), service.FenceFileName(id))
}

// fence gives a service.Fence to each relay's gateway whose agents the rollout has stopped, to each switch that must stay at home, and to no other.
func (d *Deployment) fence() error {
	r := d.Rollout
	return d.eachOf(d.nodes(), func(machine string, id node.ID) error {
		file := d.fenceFile(machine, id)
		switch _, missing := os.Stat(file); {
		case r == nil || !r.has(StopAgents) || (id.Role() != node.RoleRelay || !r.concerns(id.Zone())) && !slices.Contains(r.Home, id):
			return os.RemoveAll(file)
		case missing == nil:
			return nil
		}
		turn := d.turn()
		if id.Role() == node.RoleRelay {
			turn = d.turn(id.Zone())
		}
		return files.ReplaceJSON(file, service.Fence{Version: service.Version, Turn: turn}, files.Public)
	})
}
