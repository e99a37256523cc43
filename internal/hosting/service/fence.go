package service

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// fencePoll is how often a gateway looks for its fence. Copying a folder is all that a step asks, so no reload tells it.
const fencePoll = time.Second

// Fence lies beside a gateway's configuration once a change of plan has stopped its agents. One that is only
// paused or cut off looks stopped too, so the gateway takes no more of their orders.
type Fence struct {
	Version int `json:"version"`
	// Turn is the old plan's. A gateway that has started on a later one is not fenced.
	Turn int `json:"turn"`
}

// FenceFileName is that file's name.
func FenceFileName(id node.ID) string { return id.String() + ".fence" }

// readFence reports whether a gateway is fenced.
func readFence(c *Config) (bool, error) {
	var fence Fence
	err := files.ReadJSON(filepath.Join(c.Dir, FenceFileName(c.Node)), &fence)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && c.Turn <= fence.Turn, err
}

// followFence fences a machine that has yet to start if its folder says so, and returns what keeps the two in step.
func (n *Node) followFence(machine interface{ Fence(up bool) }, log *slog.Logger) func(context.Context) {
	var fenced, failing bool
	changed := func() bool {
		is, err := readFence(n.Config)
		if err != nil && !failing {
			log.Error("the fence cannot be read", "error", err)
		}
		if failing = err != nil; failing || is == fenced {
			return false
		}
		fenced = is
		log.Info("fence", "agents_ignored", fenced)
		return true
	}
	machine.Fence(changed())
	return func(ctx context.Context) {
		for tick := time.Tick(fencePoll); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			if changed() {
				up := fenced
				n.Post(func(node.Time) { machine.Fence(up) })
			}
		}
	}
}
