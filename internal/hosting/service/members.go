package service

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// membersFile, in an agent's data folder, says what the numbers in its log and its record stand for.
const membersFile = "members.json"

// members has the names of a zone, under its first agent's, and of its relays and sites.
type members struct {
	Version int                `json:"version"`
	Names   map[node.ID]string `json:"names"`
}

func namesOf(c *Config) map[node.ID]string {
	names := map[node.ID]string{node.Agent(c.Zone.Index, 0): c.Zone.Name}
	for i := range c.Zone.Relays {
		names[node.Relay(c.Zone.Index, i)] = c.Zone.Relays[i].Name
	}
	for i := range c.Zone.Sites {
		names[node.Site(c.Zone.Sites[i].Index)] = c.Zone.Sites[i].Name
	}
	maps.DeleteFunc(names, func(_ node.ID, name string) bool { return name == "" })
	return names
}

// claimData refuses a data folder that another deployment has numbered otherwise. Its holds would
// pass to other equipment.
func claimData(c *Config) error {
	path, names := filepath.Join(c.Data, membersFile), namesOf(c)
	known := members{Names: map[node.ID]string{}}
	err := files.ReadJSON(path, &known)
	if files.Release(path); errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil && (known.Version != Version || known.Names == nil) {
		err = fmt.Errorf("%s: version is %d, and this build reads %d", path, known.Version, Version)
	}
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(known.Names)) {
		if name, has := names[id]; has && name != known.Names[id] || !has && id.Role() == node.RoleAgent {
			return fmt.Errorf("%s is another deployment's: there %s stood for %q, and here it stands for %q. Move the folder away, and place its holds again",
				c.Data, id, known.Names[id], name)
		}
	}
	before := len(known.Names)
	if maps.Copy(known.Names, names); len(known.Names) == before {
		return nil
	}
	known.Version = Version
	if err := errors.Join(os.MkdirAll(c.Data, 0o700), files.ReplaceJSON(path, known, files.Public)); err != nil {
		slog.Error("the data folder cannot be written", "node", c.Node, "error", err) // a full disk stops no start
	}
	return nil
}
