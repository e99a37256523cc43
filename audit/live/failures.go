package live

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// failure does something to some nodes for a time.
type failure struct {
	how, whom string
	length    time.Duration
}

// short is what fits in a test.
func short() []failure {
	return []failure{{"kill", "leaders", time.Second}, {"strand", "", 2 * time.Second}, {"kill", "sites", time.Second}, {"rough", "", 2 * time.Second}}
}

func full() []failure {
	const s = time.Second
	return []failure{
		{"kill", "leaders", 2 * s}, {"cut", "relays", 6 * s}, {"wipe", "leaders", s}, {"pause", "leaders", 6 * s},
		{"rough", "", 6 * s}, {"kill", "relays", s}, {"roll back", "leaders", s}, {"deafen", "leaders", 4 * s},
		{"kill", "plants", s}, {"pause", "relays", 6 * s}, {"mute", "leaders", 4 * s}, {"kill", "api", s},
		{"kill", "everything", s}, {"mute", "relays", 6 * s}, {"cut", "sites", spec.Release + s}, {"pause", "api", 2 * s},
		{"strand", "", 3 * s}, {"strand", "", 3 * s}, {"strand", "", 3 * s},
		{"kill", "majorities", 6 * s}, {"pause", "sites", 3 * s}, {"deafen", "relays", 6 * s}, {"kill", "agents", spec.Release + 6*s},
	}
}

func (c *cluster) targets(whom string) []string {
	nodes := slices.Sorted(maps.Keys(c.processes))
	return slices.DeleteFunc(nodes, func(node string) bool {
		switch whom {
		case "leaders":
			return !slices.ContainsFunc(c.plan.Zones, func(z *spec.Zone) bool {
				leader, _ := c.leaders.Load(z.Index)
				return leader == node
			})
		case "majorities":
			return node[0] != 'a' || strings.HasSuffix(node, ".0")
		case "agents":
			return node[0] != 'a'
		case "plants":
			return node[0] != 's'
		case "api":
			return node[0] != 'o'
		case "relays", "sites":
			return node[0] != whom[0] || rand.N(3) > 0
		}
		return whom != "everything"
	})
}

// inflict writes a failure down once it has taken hold, and its end before that comes.
func (c *cluster) inflict(ctx context.Context, f failure) error {
	if f.how == "wipe" || f.how == "roll back" || f.how == "strand" {
		// Only a minority of disks may be lost at once.
		if err := c.awaitAgents(ctx); err != nil {
			return err
		}
	}
	if f.how == "strand" {
		return c.strand(ctx, f.length)
	}
	nodes := c.targets(f.whom)
	for _, node := range nodes {
		if err := c.begin(f.how, node); err != nil {
			return err
		}
		c.note(diary.Entry{Kind: diary.Fail, Op: f.how, Node: node})
	}
	c.network.rough.Store(f.how == "rough")
	sleep(ctx, f.length)
	c.network.rough.Store(false)
	for _, node := range nodes {
		c.note(diary.Entry{Kind: diary.Heal, Op: f.how, Node: node})
		if err := c.end(f.how, node); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// strand leaves the newest epochs on one disk of each zone: agent 0 falls behind, all lose power,
// and agent 1 returns with nothing.
func (c *cluster) strand(ctx context.Context, length time.Duration) (err error) {
	agents := c.targets("agents")
	for _, node := range agents {
		if strings.HasSuffix(node, ".0") {
			c.network.deaf.Store(node, true)
		}
	}
	sleep(ctx, length)
	for _, node := range agents {
		c.processes[node].kill()
	}
	for _, node := range agents {
		if strings.HasSuffix(node, ".1") {
			err = errors.Join(err, c.begin("wipe", node))
		}
		err = errors.Join(err, c.end("kill", node))
	}
	return err
}

func (c *cluster) begin(how, node string) error {
	p, disk := c.processes[node], c.path("disks", node)
	switch how {
	case "pause":
		return p.cmd.Process.Signal(syscall.SIGSTOP)
	case "kill":
		p.kill()
	case "wipe":
		p.kill()
		return os.RemoveAll(disk)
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
