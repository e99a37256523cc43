package service

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func namesOf(c *nodeconfig.Config) map[node.ID]string {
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

// checkNumbers refuses a data folder in which numbers stand for other things. Its holds would
// pass to other equipment.
func checkNumbers(c *nodeconfig.Config, known record.Members) error {
	names := namesOf(c)
	for _, id := range slices.Sorted(maps.Keys(known.Names)) {
		if name, has := names[id]; has && name != known.Names[id] || !has && id.Role() == node.RoleAgent {
			return fmt.Errorf("%s is numbered by another plan: there %s stood for %q, and here it stands for %q. Move the folder away, and place its holds again",
				c.Data, id, known.Names[id], name)
		}
	}
	return nil
}

// claimNumbers is checkNumbers, and then lists any that are new.
func claimNumbers(c *nodeconfig.Config, known record.Members) error {
	if err := checkNumbers(c, known); err != nil {
		return err
	}
	names := namesOf(c)
	label := durable.Label{Deployment: cmp.Or(c.Deployment, known.Deployment), Feeder: c.Zone.Name}
	if maps.Copy(names, known.Names); len(names) == len(known.Names) && label == known.Label && known.Sum != 0 {
		return nil
	}
	if err := record.WriteMembers(c.Data, label, names); err != nil {
		slog.Error("the data folder cannot be written", "node", c.Node, "error", err) // a full disk stops no start
	}
	return nil
}
