package service

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
)

// WriterFolder is that of the process which serves a machine's folder. It is named for that, since two processes
// may keep their nodes' state under one data folder. data may be empty.
func WriterFolder(dir, data string) (string, error) {
	home, err := filepath.Abs(dir)
	digest := sha256.Sum256([]byte(home))
	return filepath.Join(cmp.Or(data, nodeconfig.StateFolder), fmt.Sprintf("writes-%x", digest[:6])), err
}

// ShareWrites gives the process's nodes one writer, in a folder that is its alone. Call it before any node starts,
// and what it returns once all have stopped.
func (loops Loops) ShareWrites(folder string) (stop func()) {
	var writer *disk.Writer
	folder, err := filepath.Abs(folder)
	if err == nil {
		writer, err = disk.OpenWriter(folder)
	}
	if err != nil {
		// Relays are kept safe with no disk at all, so this must not stop them.
		slog.Error("the writer's folder cannot be used, so each node flushes for itself", "error", err)
		return func() {}
	}
	for _, p := range loops {
		p.writer = writer
	}
	return func() { _ = writer.Close() } // every write that counts has been synced
}

// writerBeside returns the process's writer if an agent's folder is beside that one's, or nil. A backup must find both in one copy.
func (p *Process) writerBeside(folder string) *disk.Writer {
	folder, err := filepath.Abs(folder)
	if p.writer == nil || err != nil || filepath.Dir(folder) != filepath.Dir(p.writer.Dir()) {
		return nil
	}
	return p.writer
}
