package service

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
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
	folder, err := filepath.Abs(folder)
	if err == nil {
		err = loops.openWriter(folder)
	}
	if err != nil {
		// Relays are kept safe with no disk at all, so this must not stop them.
		slog.Error("the writer's folder cannot be used, so each node flushes for itself", "error", err)
	}
	stopped := make(chan struct{})
	var trying sync.WaitGroup
	trying.Go(func() {
		for errors.Is(err, files.ErrUnread) || errors.Is(err, files.ErrUnreadable) { // the nodes that wait for it can then share it
			select {
			case <-stopped:
				return
			case <-time.After(files.RereadEvery):
				err = loops.openWriter(folder)
			}
		}
	})
	return func() {
		close(stopped)
		trying.Wait()
		if writer := loops[0].writer.Load(); writer != nil {
			_ = writer.Close() // every write that counts has been synced
		}
	}
}

func (loops Loops) openWriter(folder string) error {
	writer, err := disk.OpenWriter(folder)
	for _, p := range loops {
		p.writer.Store(writer)
	}
	return err
}

// writerBeside returns the process's writer if an agent's folder is beside that one's, or nil. A backup must find both in one copy.
func (p *Process) writerBeside(folder string) *disk.Writer {
	folder, err := filepath.Abs(folder)
	writer := p.writer.Load()
	if writer == nil || err != nil || filepath.Dir(folder) != filepath.Dir(writer.Dir()) {
		return nil
	}
	return writer
}
