package service

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var errUnsynced = errors.New("a power cut could lose the files of the machine's folder")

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
	return l.gates.syncCopied(paths)
}

func (g startGates) syncCopied(paths []string) (err error) {
	g.syncs.Pass(func() { err = files.SyncEach(paths...) })
	if err != nil {
		return fmt.Errorf("%w: %w", errUnsynced, err)
	}
	return nil
}

// syncCopiedOrGiveUp is syncCopied for an order, behind which the next one waits.
func (g startGates) syncCopiedOrGiveUp(paths []string) error {
	done := make(chan error, 1)
	go func() { done <- g.syncCopied(paths) }()
	select {
	case err := <-done:
		return err
	case <-time.After(nodePatience):
		return fmt.Errorf("%w: its disk has not answered in %v", errUnsynced, nodePatience)
	}
}
