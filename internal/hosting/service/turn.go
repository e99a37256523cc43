package service

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
)

// turnsFile, in a node's data folder, has the newest plan that it has run. A machine's folder may be replaced by an older one, and this is not.
const turnsFile = "plans.json"

// turns goes by deployment, since two may share a data folder.
type turns struct {
	Version int             `json:"version"`
	Newest  map[string]turn `json:"newest"`
}

type turn struct {
	Turn int    `json:"turn"`
	Plan string `json:"plan"`
}

// claimTurn refuses a plan that the node has been taken from. Its relays hold the newer one's groups, under the same numbers.
// A file that cannot be read or written stops no start.
func claimTurn(c *Config) error {
	if c.Data == "" || c.Deployment == "" {
		return nil
	}
	path, known := filepath.Join(c.Data, turnsFile), turns{}
	err := files.ReadJSON(path, &known)
	if files.Release(path); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	switch newest := known.Newest[c.Deployment]; {
	case c.Turn < newest.Turn && c.Plan != newest.Plan:
		return fmt.Errorf("%s has since been given plan %s, as %s says, so its folder is an older one: copy the newest, or install afresh", c.Node, newest.Plan, path)
	case c.Turn > newest.Turn:
		if known.Version = Version; known.Newest == nil {
			known.Newest = map[string]turn{}
		}
		known.Newest[c.Deployment] = turn{c.Turn, c.Plan}
		err = errors.Join(err, os.MkdirAll(c.Data, 0o700), files.ReplaceJSON(path, known, files.Public))
	}
	if err != nil {
		slog.Error("the list of plans that this node has run cannot be read or kept", "node", c.Node, "error", err)
	}
	return nil
}
