package service

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// adoptLeftovers takes in the records that an earlier deployment left under numbers which this machine no longer runs.
// It waits for the disk. What fails is tried again after the next start.
func (a *Agent) adoptLeftovers() {
	c := a.node.Config
	if c.Deployment == "" {
		return
	}
	for _, folder := range leftovers(c) {
		if known, err := record.ReadMembers(folder); err != nil || known.Deployment == "" || known.Deployment == c.Deployment {
			continue
		}
		if err := files.Locked(folder, func() error { return record.Adopt(c.Data, folder) }); err != nil {
			slog.Error("an earlier deployment's record cannot be taken in", "node", c.Node, "folder", folder, "error", err)
		}
		a.keepsEarlier.Store(record.KeepsEarlier(c.Data))
	}
}

// leftovers lists the data folders beside an agent's own whose agents the machine does not run. Only its first agent is given any.
func leftovers(c *nodeconfig.Config) (folders []string) {
	parent := filepath.Dir(c.Data)
	entries, _ := os.ReadDir(parent) // an agent needs no right to read it
	first := false
	for _, entry := range entries {
		var id node.ID
		if id.UnmarshalText([]byte(entry.Name())) != nil || id.Role() != node.RoleAgent {
			continue
		}
		switch _, err := os.Stat(c.Path(nodeconfig.FileName(id))); {
		case id == c.Node:
			first = true
		case errors.Is(err, fs.ErrNotExist):
			folders = append(folders, filepath.Join(parent, entry.Name()))
		case !first:
			return nil
		}
	}
	if !first {
		return nil
	}
	return folders
}
