package nodeconfig

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// APIsFile lists the APIs for all of a machine's nodes, so that adding or moving one changes a single file there.
const APIsFile = "api.peers"

type storedAPIs struct {
	Version int    `json:"version"`
	Peers   []Peer `json:"peers"`
}

func isAPI(p Peer) bool { return p.ID.Role() == node.RoleOperator }

// SplitAPIs returns the configuration as a machine's folder has it, and the peers that are left to its APIsFile.
func (c *Config) SplitAPIs() (own *Config, apis []Peer) {
	own = new(*c)
	if c.API != nil { // it is not among its own peers
		return own, nil
	}
	own.Peers = slices.DeleteFunc(slices.Clone(c.Peers), isAPI)
	apis = slices.DeleteFunc(slices.Clone(c.Peers), func(p Peer) bool { return !isAPI(p) })
	if len(apis) > 0 {
		own.APIs = APIsFile
	}
	return own, apis
}

// SaveAPIs writes a folder's APIsFile.
func SaveAPIs(dir string, apis []Peer) error {
	return files.ReplaceJSON(filepath.Join(dir, APIsFile), storedAPIs{Version, apis}, files.Public)
}

// JoinAPIs undoes SplitAPIs, for a configuration that was read from a folder.
func (c *Config) JoinAPIs(dir string) error {
	if c.APIs == "" {
		return nil
	}
	var stored storedAPIs
	file := (&Config{Dir: dir}).Path(c.APIs)
	defer files.Release(file)
	switch err := files.ReadJSON(file, &stored); {
	case errors.Is(err, fs.ErrNotExist): // no API is on a switching path, so the node does its work without
		slog.Error("the list of APIs is missing, so the node will hear none", "node", c.Node, "file", file)
		return nil
	case err != nil:
		return err
	case stored.Version != Version:
		return fmt.Errorf("%s: version is %d, and this build reads %d", file, stored.Version, Version)
	}
	c.Peers, c.APIs = append(c.Peers, stored.Peers...), ""
	return nil
}
