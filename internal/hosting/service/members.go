package service

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
)

// membersFile, in an agent's data folder, says whose that is, and what the numbers in its log and its record stand for.
const membersFile = "members.json"

// members has the names of a zone, under its first agent's, and of its relays and sites.
type members struct {
	Version int `json:"version"`
	replica.Label
	Names map[node.ID]string `json:"names"`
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

func readMembers(dir string) (known members, err error) {
	path := filepath.Join(dir, membersFile)
	err = files.ReadJSON(path, &known)
	if files.Release(path); errors.Is(err, fs.ErrNotExist) {
		return members{}, nil
	} else if err == nil && (known.Version != Version || known.Names == nil) {
		err = fmt.Errorf("%s: version is %d, and this build reads %d", path, known.Version, Version)
	}
	return known, err
}

// claimNumbers refuses a data folder in which numbers stand for other things. Its holds would
// pass to other equipment.
func claimNumbers(c *Config, known members) error {
	names := namesOf(c)
	for _, id := range slices.Sorted(maps.Keys(known.Names)) {
		if name, has := names[id]; has && name != known.Names[id] || !has && id.Role() == node.RoleAgent {
			return fmt.Errorf("%s is numbered by another plan: there %s stood for %q, and here it stands for %q. Move the folder away, and place its holds again",
				c.Data, id, known.Names[id], name)
		}
	}
	label := replica.Label{Deployment: cmp.Or(c.Deployment, known.Deployment), Feeder: c.Zone.Name}
	if maps.Copy(names, known.Names); len(names) == len(known.Names) && label == known.Label {
		return nil
	}
	if err := files.ReplaceJSON(filepath.Join(c.Data, membersFile), members{Version, label, names}, files.Public); err != nil {
		slog.Error("the data folder cannot be written", "node", c.Node, "error", err) // a full disk stops no start
	}
	return nil
}
