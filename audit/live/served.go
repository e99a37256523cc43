package live

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file gives a cluster one process for each machine.

// servedInventory leaves the layout to deploy. Relays get a machine of their own, which starts once they are commissioned.
var servedInventory = strings.NewReplacer(
	"processes = \"node\"\n", "",
	"\n]\n", "\n  {name = \"yard\", host = \"%[1]s16\", nodes = [\"r*\"]},\n]\n",
).Replace(inventory)

// servedFailures are those that make sense for a shared process. A kill, a pause or a failing disk befalls all of its nodes.
func servedFailures(brief bool) []failure {
	const s = time.Second
	if brief {
		return []failure{{"kill", "leaders", s}, {"stop", "leaders", s}, {"kill", "relays", s}, {"rough", "", 2 * s}, {"kill", "plants", s}}
	}
	return []failure{
		{"kill", "leaders", 2 * s}, {"cut", "relays", 6 * s}, {"stop", "leaders", s}, {"pause", "leaders", 6 * s},
		{"rough", "", 6 * s}, {"kill", "relays", s}, {"roll back", "leaders", s}, {"deafen", "leaders", 4 * s},
		{"kill", "plants", s}, {"pause", "relays", 6 * s}, {"wipe", "leaders", s}, {"stop", "relays", 6 * s},
		{"kill", "everything", s}, {"mute", "relays", 6 * s}, {"cut", "sites", spec.Release + s}, {"garble", "minorities", s},
		{"fail disk", "majorities", 6 * s}, {"kill", "majorities", 6 * s}, {"pause", "sites", 3 * s}, {"stop", "sites", s},
	}
}

// enrol gives a node its own process, or its machine's.
func (c *cluster) enrol(node, config string) {
	p := &process{config: config}
	if c.Serve && node != "o0" {
		p.config = filepath.Dir(config)
		for _, other := range c.processes {
			if other.config == p.config {
				p = other
			}
		}
		p.served = append(p.served, node)
	}
	c.processes[node] = p
}

// withNeighbours adds the nodes that share a process with any of some.
func (c *cluster) withNeighbours(nodes ...string) []string {
	all := slices.Clone(nodes)
	for _, node := range nodes {
		all = append(all, c.processes[node].served...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (c *cluster) configOf(node string) string {
	p := c.processes[node]
	if p.served != nil {
		return filepath.Join(p.config, node+".json")
	}
	return p.config
}

// logOf is the log of a node's process.
func (c *cluster) logOf(node string) string {
	if p := c.processes[node]; p != nil && p.served != nil {
		return c.path(filepath.Base(p.config) + ".log")
	}
	return c.path(node + ".log")
}

func (c *cluster) socketOf(p *process) string {
	return filepath.Join(c.sockets, filepath.Base(p.config))
}

// stopAlone stops one node of a machine's process.
func (c *cluster) stopAlone(node string) error {
	defer c.note(diary.Entry{Kind: diary.Killed, Node: node})
	return c.orderNode("stop", node)
}

func (c *cluster) startAlone(node string) error {
	c.note(diary.Entry{Kind: diary.Started, Node: node})
	return c.orderNode("start", node)
}

func (c *cluster) orderNode(verb, node string) error {
	return c.commandOf(c.Program+"-node", verb, node, "--socket", c.socketOf(c.processes[node]))
}
