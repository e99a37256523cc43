package live

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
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

// field lists the machines that have the relays and the sites.
func (c *cluster) field() []string {
	if c.Serve {
		return []string{"field", "yard"}
	}
	return []string{"field"}
}

// servedFailures are those that make sense for a shared process. A kill, a pause or a failing disk befalls all of its nodes.
// A kill is silent too, since the wires pass no ICMP on.
func servedFailures(brief bool) []failure {
	const s = time.Second
	if brief {
		return []failure{{"kill", "leaders", s}, {"stop", "leaders", s}, {"kill", "relays", s}, {"rough", "", 2 * s}, {"kill", "plants", s}, {"cut", "server", s}}
	}
	return []failure{
		{"kill", "leaders", 2 * s}, {"cut", "relays", 6 * s}, {"stop", "leaders", s}, {"pause", "leaders", 6 * s},
		{"rough", "", 6 * s}, {"kill", "relays", s}, {"roll back", "leaders", s}, {"deafen", "leaders", 4 * s},
		{"kill", "plants", s}, {"pause", "relays", 6 * s}, {"wipe", "leaders", s}, {"stop", "relays", 6 * s},
		{"kill", "everything", s}, {"mute", "relays", 6 * s}, {"cut", "sites", spec.Release + s}, {"garble", "minorities", s},
		{"fail disk", "majorities", 6 * s}, {"kill", "majorities", 6 * s}, {"pause", "sites", 3 * s}, {"stop", "sites", s},
		{"cut", "server", 6 * s}, {"mute", "server", 4 * s}, {"deafen", "server", 4 * s}, {"cut", "leaders", 6 * s}, {"cut", "yard", 6 * s},
	}
}

// enrol gives a node its own process, or its machine's.
func (c *cluster) enrol(node, config string) {
	p := newProcess(config)
	if c.Serve && node[0] != 'o' {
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

// runs reports whether a node has been started, and not ended since.
func (c *cluster) runs(node string) bool {
	p := c.processes[node]
	return p.cmd != nil && p.started[node]
}

func (c *cluster) installed(node string) bool {
	_, err := os.Stat(c.configOf(node))
	return err == nil
}

// slay kills each process that runs nothing but some nodes, and stops the rest of them alone.
func (c *cluster) slay(nodes ...string) (err error) {
	spared := func(node string) bool { return c.runs(node) && !slices.Contains(nodes, node) }
	for _, node := range nodes {
		switch p := c.processes[node]; {
		case !slices.ContainsFunc(p.served, spared):
			p.kill()
		case c.runs(node):
			err = errors.Join(err, c.stopAlone(node))
		}
	}
	return err
}

// revive starts a node unless it runs, and its process if need be.
func (c *cluster) revive(node string) (err error) {
	if c.processes[node].cmd == nil {
		err = c.launch(node)
	}
	if err == nil && !c.runs(node) {
		err = c.startAlone(node)
	}
	return err
}

// forget is for a node that has left the deployment.
func (c *cluster) forget(node string) {
	p := c.processes[node]
	p.served = slices.DeleteFunc(p.served, func(other string) bool { return other == node })
	delete(c.processes, node)
}

// stopAlone stops one node of a machine's process.
func (c *cluster) stopAlone(node string) error {
	defer c.note(diary.Entry{Kind: diary.Killed, Node: node})
	p := c.processes[node]
	p.started[node], p.stopped[node] = false, true
	return c.orderNode("stop", node)
}

func (c *cluster) startAlone(node string) error {
	log, err := os.Stat(c.logOf(node))
	if err != nil {
		return err
	}
	c.note(diary.Entry{Kind: diary.Started, Node: node})
	p := c.processes[node]
	p.started[node], p.stopped[node], p.startedAt[node] = true, false, log.Size()
	return c.orderNode("start", node)
}

// orderNode first waits for the socket of a process that has only just started.
func (c *cluster) orderNode(verb, node string) error {
	socket := c.socketOf(c.processes[node])
	if err := await(context.Background(), socket, func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	}); err != nil {
		return err
	}
	return c.commandOf(c.Program+"-node", verb, node, "--socket", socket)
}

// naming is the pattern for the end of a message in a node's log.
func (c *cluster) naming(node string) string {
	if p := c.processes[node]; p != nil && p.served != nil {
		return `","node":"` + regexp.QuoteMeta(node) + `"`
	}
	return `"`
}
