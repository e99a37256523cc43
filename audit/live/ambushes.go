package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file has the failures that need their steps in order, and would never come by chance.

// strand leaves the newest epochs on one disk of each zone: a minority falls behind, all lose power,
// and another minority returns with nothing.
func (c *cluster) strand(ctx context.Context, length time.Duration) (err error) {
	agents := c.targets("agents")
	for _, node := range agents {
		if third(node) == 0 {
			c.network.deaf.Store(node, true)
		}
	}
	sleep(ctx, length)
	for _, node := range agents {
		c.processes[node].kill()
	}
	for _, node := range agents {
		if third(node) == 1 {
			err = errors.Join(err, c.begin("wipe", node))
		}
		err = errors.Join(err, c.end("kill", node))
	}
	return err
}

// gale piles short failures on a rough network, so that late datagrams meet new lives and new leaders.
func (c *cluster) gale(ctx context.Context, length time.Duration) (err error) {
	c.network.rough.Store(true)
	defer c.network.rough.Store(false)
	gusts := [][2]string{{"kill", "leaders"}, {"pause", "leaders"}, {"mute", "leaders"}, {"kill", "api"}, {"pause", "api"}, {"kill", "sites"}, {"kill", "relays"}}
	for end := time.Now().Add(length); err == nil && time.Now().Before(end) && sleep(ctx, c.script.below(time.Second)); {
		gust := gusts[c.script.IntN(len(gusts))]
		err = c.inflict(ctx, failure{gust[0], gust[1], c.script.below(time.Second)})
	}
	return err
}

// forsake kills every agent, and has a plant ask for a permit once P6's time is up.
func (c *cluster) forsake(ctx context.Context, length time.Duration) error {
	defer time.AfterFunc(spec.Release+time.Second, func() { c.prompt <- struct{}{} }).Stop()
	return c.inflict(ctx, failure{"kill", "agents", length})
}

// order holds or releases a zone's first relay, and waits long. A release has an id only if one without has left the hold.
func (c *cluster) order(ctx context.Context, op string, zone, due int) {
	method, z := map[string]string{"hold": "PUT", "release": "DELETE"}[op], c.plan.Zones[zone]
	byID := ""
	err := await(ctx, "the "+op+" of "+z.Relays[0].Name, func() bool {
		answer := c.request(diary.Entry{Op: op, Node: fmt.Sprintf("r%d.0", zone), Code: due, Path: method + " /relays/" + z.Relays[0].Name + "/hold?wait=15s" + byID}, "")
		if op == "hold" || answer == nil || !answer.Held {
			return true
		}
		byID = "&id=" + answer.HoldList[0].ID
		return false
	})
	if ctx.Err() == nil {
		c.note(diary.Entry{Kind: diary.Outcome, Op: "hold shown", Path: "the " + op + " of " + z.Relays[0].Name + " is taken", Value: bit(err == nil), Code: 1})
	}
}

// twoOfFive restarts one of five agents while another is dead, and then needs it for the majority.
func (c *cluster) twoOfFive(ctx context.Context, _ time.Duration) error {
	kill := func(node string) {
		c.processes[node].kill()
		c.note(diary.Entry{Kind: diary.Fail, Op: "kill", Node: node})
	}
	start := func(node string) error {
		c.note(diary.Entry{Kind: diary.Heal, Op: "kill", Node: node})
		return c.launch(node)
	}
	kill("a1.0")
	kill("a1.1")
	if err := start("a1.1"); err != nil {
		return err
	}
	c.order(ctx, "hold", 1, http.StatusOK)
	_ = c.awaitLine(ctx, "a1.1", "recovered") // if it never does, the next order fails
	kill("a1.2")
	c.order(ctx, "release", 1, http.StatusOK)
	return errors.Join(start("a1.0"), start("a1.2"))
}

// lateOrder delays a release on its way to the agents that do not lead, and loses the hold that
// follows it. The leader confirms both and dies, and its successor then hears the release.
func (c *cluster) lateOrder(ctx context.Context, length time.Duration) error {
	zone, leader := c.plan.Zones[0], ""
	// Elections are counted first, or one that deposes the leader just after the reading would be missed.
	elections := func(node string) int { return c.timesInLog(node, `"msg":"elected"`) }
	before := map[string]int{}
	for _, node := range c.targets("agents") {
		before[node] = elections(node)
	}
	err := await(ctx, "a leader of "+zone.Name, func() bool {
		answer := c.request(diary.Entry{Op: "zone", Path: "GET /zones/" + zone.Name}, "")
		if answer != nil && answer.State == "live" {
			leader = fmt.Sprint("a0.", answer.Certificate.Leader)
		}
		return leader != ""
	})
	if err != nil {
		return err
	}
	slow := c.network.choose(func(w *wire) bool { return w.from == "o0" && strings.HasPrefix(w.to, "a0.") && w.to != leader })
	for _, w := range slow {
		w.down.Store(true)
	}
	c.order(ctx, "release", 0, 0)
	play := copyTapes(slow)
	c.order(ctx, "hold", 0, 0)
	c.processes[leader].kill()
	err = await(ctx, "a new leader", func() bool {
		return slices.ContainsFunc(slow, func(w *wire) bool { return elections(w.to) > before[w.to] })
	})
	sleep(ctx, 200*time.Millisecond)
	play()
	sleep(ctx, 200*time.Millisecond)
	for _, w := range slow {
		w.down.Store(false)
	}
	err = cmp.Or(err, c.launch(leader))
	sleep(ctx, length)
	c.order(ctx, "release", 0, 0)
	return err
}

// restartRelays cuts the power of a third of the relays, each at its own moment. Their nodes run on.
func (c *cluster) restartRelays(ctx context.Context, length time.Duration) error {
	var all errgroup.Group
	for _, i := range c.script.Perm(len(c.relays))[:len(c.relays)/3] {
		r, delay := c.relays[i], c.script.below(time.Second)
		boot := r.planned.Boot
		if r.planned.Timeout == 0 && c.Short {
			boot /= 10 // nothing relies on it
		}
		all.Go(func() error {
			sleep(ctx, delay)
			return r.restart(ctx, length+boot)
		})
	}
	return all.Wait()
}
