package service

import (
	"log/slog"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

// ShareWrites gives the process's relays and sites one writer, in a folder that is its alone. Call it before any node starts,
// and what it returns once all have stopped.
func (p *Process) ShareWrites(folder string) (stop func()) {
	folder, err := filepath.Abs(folder)
	if err == nil {
		p.writer, err = disk.OpenWriter(folder)
	}
	if err != nil {
		// Relays are kept safe with no disk at all, so this must not stop them.
		slog.Error("the writer's folder cannot be used, so each node flushes for itself", "error", err)
		return func() {}
	}
	return func() { _ = p.writer.Close() } // every write that counts has been synced
}
