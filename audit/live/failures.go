package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/deployed"
)

// failure does something to some nodes for a time.
type failure struct {
	how, whom string
	length    time.Duration
}

// short is what fits in a test.
func short() []failure {
	return []failure{
		{"kill", "leaders", time.Second}, {"strand", "", 2 * time.Second}, {"kill", "sites", time.Second}, {"rough", "", 2 * time.Second},
		{"new tokens", "", 0}, {"late order", "", time.Second}, {"replay", "", time.Second}, {"other plan", "", 0},
	}
}

func full() []failure {
	const s = time.Second
	return []failure{
		{"kill", "leaders", 2 * s}, {"cut", "relays", 6 * s}, {"wipe", "leaders", s}, {"pause", "leaders", 6 * s},
		{"rough", "", 6 * s}, {"kill", "relays", s}, {"roll back", "leaders", s}, {"deafen", "leaders", 4 * s},
		{"kill", "plants", s}, {"pause", "relays", 6 * s}, {"mute", "leaders", 4 * s}, {"kill", "api", s},
		{"kill", "everything", s}, {"mute", "relays", 6 * s}, {"cut", "sites", spec.Release + s}, {"pause", "api", 2 * s},
		{"strand", "", 3 * s}, {"strand", "", 3 * s}, {"strand", "", 3 * s},
		{"new tokens", "", 0}, {"late order", "", 2 * s}, {"garble", "minorities", s}, {"fail disk", "majorities", 6 * s},
		{"replay", "", 2 * s}, {"other plan", "", 6 * s}, {"two of five", "", 0}, {"gale", "", 12 * s},
		{"restart", "", s}, {"restart", "", 0}, {"kill", "majorities", 6 * s}, {"pause", "sites", 3 * s}, {"deafen", "relays", 6 * s}, {"forsake", "", spec.Release + 6*s},
	}
}

// third splits a zone's agents in three. Of three agents or five, parts 0 and 1 are each the largest minority.
func third(agent string) byte { return (agent[len(agent)-1] - '0') % 3 }

func (c *cluster) targets(whom string) []string {
	nodes := slices.Sorted(maps.Keys(c.processes))
	return slices.DeleteFunc(nodes, func(node string) bool {
		switch whom {
		case "leaders":
			return !slices.ContainsFunc(c.plan.Zones, func(z *spec.Zone) bool {
				leader, _ := c.leaders.Load(z.Index)
				return leader == node
			})
		case "server": // the one that leads the first zone
			leader, _ := c.leaders.Load(0)
			name, _ := leader.(string)
			return !slices.Contains(c.processes[node].served, name)
		case "majorities":
			return node[0] != 'a' || third(node) == 0
		case "minorities":
			return node[0] != 'a' || third(node) != 0
		case "agents":
			return node[0] != 'a'
		case "plants":
			return node[0] != 's'
		case "api":
			return node[0] != 'o'
		case "relays", "sites":
			return node[0] != whom[0] || c.script.IntN(3) > 0
		}
		return whom != "everything" && whom != c.machineOf(node)
	})
}

// inflict writes a failure down once it has taken hold, and its end before that comes.
func (c *cluster) inflict(ctx context.Context, f failure) error {
	if slices.Contains([]string{"wipe", "garble", "roll back", "strand", "late order", "two of five"}, f.how) {
		// Only a minority of agents may be lost at once.
		if err := c.awaitAgents(ctx); err != nil {
			return err
		}
	}
	if step := map[string]func(context.Context, time.Duration) error{
		"strand": c.strand, "gale": c.gale, "two of five": c.twoOfFive, "late order": c.lateOrder,
		"new tokens": c.replaceTokens, "replay": c.replay, "restart": c.restartRelays, "other plan": c.otherPlan, "forsake": c.forsake,
	}[f.how]; step != nil {
		return step(ctx, f.length)
	}
	targets := c.targets(f.whom)
	nodes := targets
	if !slices.Contains([]string{"cut", "mute", "deafen", "stop"}, f.how) {
		nodes = c.withNeighbours(targets...)
	}
	// A node whose neighbour's disk is spoiled only dies with it.
	how := func(node string) string {
		if !slices.Contains(targets, node) && slices.Contains([]string{"wipe", "garble", "roll back"}, f.how) {
			return "kill"
		}
		return f.how
	}
	for _, node := range nodes {
		if err := c.begin(how(node), node); err != nil {
			return err
		}
		c.note(diary.Entry{Kind: diary.Fail, Op: how(node), Node: node})
	}
	rough := c.network.rough.Load()
	c.network.rough.Store(rough || f.how == "rough")
	sleep(ctx, f.length)
	c.network.rough.Store(rough)
	healed := map[string]bool{}
	for _, node := range nodes {
		for _, other := range c.withNeighbours(node) {
			if slices.Contains(nodes, other) && !healed[other] {
				healed[other] = true
				c.note(diary.Entry{Kind: diary.Heal, Op: how(other), Node: other})
			}
		}
		if err := c.end(f.how, node); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *cluster) begin(how, node string) error {
	p, disk := c.processes[node], c.path("disks", node)
	switch how {
	case "pause":
		return p.cmd.Process.Signal(syscall.SIGSTOP)
	case "stop":
		return c.stopAlone(node)
	case "kill":
		p.kill()
	case "wipe":
		p.kill()
		return os.RemoveAll(disk)
	case "garble":
		p.kill()
		junk := bytes.Repeat([]byte("junk"), 1<<14)
		return errors.Join(os.WriteFile(disk+"/state.0", junk, 0o600), os.WriteFile(disk+"/state.1", junk, 0o600))
	case "fail disk":
		return deployed.LimitFiles(p.cmd.Process, 0)
	case "roll back":
		p.kill()
		return errors.Join(os.RemoveAll(disk), os.CopyFS(disk, os.DirFS(c.path("old-disks", node))))
	}
	if how == "cut" || how == "mute" {
		c.network.mute.Store(node, true)
	}
	if how == "cut" || how == "deafen" {
		c.network.deaf.Store(node, true)
	}
	return nil
}

func (c *cluster) end(how, node string) error {
	c.network.mute.Delete(node)
	c.network.deaf.Delete(node)
	if p := c.processes[node]; p.cmd == nil {
		return c.launch(node)
	} else if how == "pause" {
		return p.cmd.Process.Signal(syscall.SIGCONT)
	} else if how == "stop" {
		return c.startAlone(node)
	} else if how == "fail disk" {
		return deployed.LimitFiles(p.cmd.Process, unix.RLIM_INFINITY)
	}
	return nil
}

// await gives even a starved cluster ample time.
func await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for !done() {
		if !sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		}
	}
	return nil
}

func (c *cluster) awaitAgents(ctx context.Context) error {
	return await(ctx, "every agent to recover", func() bool {
		return !slices.ContainsFunc(c.targets("agents"), func(node string) bool { return !c.logged(node, "recovered") })
	})
}
