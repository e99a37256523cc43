package deploy

import (
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (d *Deployment) fenceFile(machine string, id node.ID) string {
	return filepath.Join(d.Folder(machine), service.FenceFileName(id))
}

// fence gives a service.Fence to each gateway whose agents the rollout has stopped, and to no other.
func (d *Deployment) fence() error {
	r := d.Rollout
	return d.eachOf(d.nodes(), func(machine string, id node.ID) error {
		file := d.fenceFile(machine, id)
		switch _, missing := os.Stat(file); {
		case r == nil || !r.has(StopAgents) || id.Role() != node.RoleRelay || !r.concerns(id.Zone()):
			return os.RemoveAll(file)
		case missing == nil:
			return nil
		}
		return files.ReplaceJSON(file, service.Fence{Version: service.Version, Turn: d.turn(id.Zone())}, files.Public)
	})
}
