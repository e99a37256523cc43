package service

import (
	"fmt"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// filesOf lists what some nodes may read from their machine's folder, and that folder.
func filesOf(dir string, ids ...node.ID) (paths []string) {
	for _, id := range ids {
		for _, name := range []string{nodeconfig.FileName(id), keys.FileName(id), keys.RevokedFileName(id), nodeconfig.FenceFileName(id)} {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return append(paths, filepath.Join(dir, nodeconfig.APIsFile), dir)
}

// A node syncs the files that it has read from its machine's folder before a start or a reload is done, since a copy does not.
// An agent also syncs a data folder that was restored or copied.
//
//reference:deployment Processes and reloads
func (l *life) syncFiles(c *nodeconfig.Config) error {
	if c.Dir == "" {
		return nil // it came from no file
	}
	paths := filesOf(c.Dir, c.Node)
	if l.work.Files != nil {
		paths = append(l.work.Files(c), paths...)
	}
	return syncCopied(paths)
}

func syncCopied(paths []string) error {
	if err := files.SyncEach(paths...); err != nil {
		return fmt.Errorf("a power cut could lose the files of the machine's folder: %w", err)
	}
	return nil
}
