package nodeconfig

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Fence lies beside a gateway's configuration once a change of plan has stopped its agents. One that is only
// paused or cut off looks stopped too, so the gateway takes no more of their orders.
type Fence struct {
	Version int `json:"version"`
	// Turn is the old plan's. A gateway that has started on a later one is not fenced.
	Turn int `json:"turn"`
	// Number names its change. It is drawn at random, since a folder that is put back would count again.
	Number int `json:"number,omitempty"`
	// Lifted says that the change was abandoned. A folder that only lacks the file may be an older one.
	Lifted bool `json:"lifted,omitempty"`
	// Earlier are other fences of that turn which are lifted.
	Earlier []int `json:"earlier,omitempty"`
	// Made orders a node's fences, though a restore has lost some. It is the time in milliseconds, or else just after the last fence's.
	Made int64 `json:"made,omitempty"`
	// Cleared lifts every fence of that turn that was made before it. A transfer's node needs that, since it cannot tell of its fences.
	Cleared int64 `json:"cleared,omitempty"`
}

// FenceFileName is that file's name.
func FenceFileName(id node.ID) string { return id.String() + ".fence" }

// ReadFence returns the fence in a gateway's folder, or nil if there is none for its turn.
func ReadFence(c *Config) (*Fence, error) {
	fence := new(Fence)
	err := files.ReadJSON(filepath.Join(c.Dir, FenceFileName(c.Node)), fence)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil || c.Turn > fence.Turn:
		return nil, err
	}
	return fence, nil
}
