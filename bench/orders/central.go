package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
)

// central is a utility with no computer on its poles, as examples/central/README.md tells it.
type central struct {
	story
	specs     [regions]regionSpec
	regions   [regions]*region
	reclosers []string
	// brisk, for a test, waits for no modem to fall asleep, and has silence shown sooner.
	brisk bool
	// rounds has what each order met, for the figures.
	rounds []*round
	// still has the times in which no relay of some feeders had cause to move.
	still []stillness
}

func (c *central) play(ctx context.Context, out io.Writer) error {
	const fewest, most = 2 * regions, regions * mostInRegion * fullFeeders / fullReclosers * 9 / 10
	if c.feeders < fewest || c.feeders > most {
		return fmt.Errorf("%w -feeders: %d is not from %d to %d", errFlag, c.feeders, fewest, most)
	}
	if c.idle <= 0 {
		return fmt.Errorf("%w -idle: %s is no time to count in", errFlag, c.idle)
	}
	if err := c.checkParts(); err != nil {
		return err
	}
	if err := bringUp("lo"); err != nil {
		return err
	}
	defer c.network.close()
	started := time.Now()
	c.yards, c.random = 2*((c.feeders+feedersPerPair-1)/feedersPerPair), rand.New(rand.NewPCG(uint64(c.seed), 0))
	c.serversGiveWay = true
	if err := c.start(ctx, c, 2); err != nil {
		return err
	}
	c.note("%d feeders, of which %d have a fast trip; %d reclosers; %d servers.", c.feeders, len(c.ordered()), len(c.reclosers), centres+c.yards)
	err := c.tell(ctx, out, started, c.acts)
	err = errors.Join(err, c.judgeMoves())
	if err == nil && c.plays(deployPart) {
		err = c.timeDeploy(ctx)
	}
	c.noteRounds()
	c.notePhases()
	c.printFigures(out)
	return err
}

func (c *central) acts() []step {
	usual := c.someOf(c.reclosers, oneIn)
	var firstRegion []string
	for _, r := range c.specs[0].Reclosers {
		firstRegion = append(firstRegion, r.Name)
	}
	plain := c.draft("plain")
	steps := []step{inTurn("rest", c.darken(usual), c.letSleep), inTurn("order", c.order(plain))}
	// They are drawn even if they are not used, so that each part meets the same modems in any play.
	silent, stormed := c.someOf(c.reclosers, oneIn), c.someOf(firstRegion, 2)
	if c.plays(silencePart) {
		// The order has just had them read, so their silence takes the longest that it can to show.
		steps = append(steps, inTurn("silence", c.timeSilence(silent), c.darken(usual), c.awaitShown))
	}
	if c.plays(idlePart) {
		steps = append(steps, inTurn("idle", c.letSleep, c.countIdle))
	}
	steps = append(steps, inTurn("cancel", c.end(plain)))
	if c.plays(stormPart) {
		storm := c.draft("half a region dark")
		steps = append(steps,
			inTurn("storm", c.darken(usual, stormed), c.letSleep, c.order(storm)),
			inTurn("return", c.timeReturn(storm, usual)),
			inTurn("cancel", c.end(storm)))
	}
	return append(steps, c.losses()...)
}

// losses has the orders that meet the loss of a centre.
func (c *central) losses() (steps []step) {
	if c.plays(deadPart) {
		dead := c.draft("east dead")
		steps = append(steps,
			inTurn("east dead", c.letSleep, c.workFrom(west), c.order(dead, c.destroy(east))),
			inTurn("east back", c.end(dead), c.rebuild(east), c.rejoin))
	}
	if c.plays(cutOffPart) {
		cutOff := c.draft("west cut off")
		steps = append(steps,
			inTurn("west cut off", c.letSleep, c.workFrom(east), c.order(cutOff, midChange, c.cutOff(west))),
			inTurn("west back", c.end(cutOff), c.rejoin))
	}
	if c.plays(frozenPart) {
		// Its nodes wake with grants of an order that has ended.
		frozen := c.draft("east frozen")
		steps = append(steps,
			inTurn("east frozen", c.letSleep, c.workFrom(west), c.order(frozen, midChange, c.cutOff(east), c.signal(east, syscall.SIGSTOP))),
			inTurn("east back", c.end(frozen), c.signal(east, syscall.SIGCONT), letWrite, c.rejoin))
	}
	return steps
}

// someOf draws one in so many, rounded up.
func (c *central) someOf(names []string, oneIn int) (some []string) {
	for _, i := range c.random.Perm(len(names))[:(len(names)+oneIn-1)/oneIn] {
		some = append(some, names[i])
	}
	return some
}

// darken puts some modems out of reach, and the others back.
func (c *central) darken(lists ...[]string) action {
	return func(context.Context) error {
		c.dark = setOf(slices.Concat(lists...))
		_, err := c.meet(false)
		return err
	}
}

// letSleep gives the modems time to fall asleep.
func (c *central) letSleep(ctx context.Context) error {
	if c.brisk {
		return c.pause(ctx)
	}
	return sleep(ctx, sleepsAfter+c.rest)
}

// letWrite is long enough for a node that has woken to dial its recloser and move it.
func letWrite(ctx context.Context) error { return sleep(ctx, 10*time.Second) }

// midChange lets an order's first grants reach the nodes.
func midChange(ctx context.Context) error { return sleep(ctx, time.Second) }

func (c *central) draft(name string) *round {
	o := &order{id: fmt.Sprint("order-", len(c.orders)+1), by: "Ada", list: c.ordered()}
	r := &round{order: o, name: name}
	c.orders, c.rounds = append(c.orders, o), append(c.rounds, r)
	return r
}

// order gives one for every feeder, while something may befall the servers. It returns once an API has shown all that it can.
func (c *central) order(r *round, befall ...action) action {
	return func(ctx context.Context) error {
		c.endStillness()
		befallen := make(chan error, 1)
		go func() { befallen <- inTurn("", befall...).do(ctx) }()
		if err := errors.Join(c.give(r.order)(ctx), <-befallen); err != nil {
			return err
		}
		c.beginStillness()
		return errors.Join(c.observe(r), c.awaitShown(ctx))
	}
}

func (c *central) end(r *round) action {
	return func(ctx context.Context) error {
		c.endStillness()
		if err := c.cancel(r.order)(ctx); err != nil {
			return err
		}
		c.beginStillness()
		return nil
	}
}

// whole has the feeders that are given orders, and have every relay in reach.
func (c *central) whole() map[int]bool {
	feeders := map[int]bool{}
	for _, zone := range c.plan.Zones {
		if hasFastTrip(zone) && c.darkIn(zone) == nil {
			feeders[zone.Index] = true
		}
	}
	return feeders
}

// awaitShown returns once every whole feeder is shown in fast trip, and the watchers have had time to see that.
func (c *central) awaitShown(ctx context.Context) error {
	whole := c.whole()
	err := c.await(ctx, func(z describe.Summary) bool { return whole[z.Number] && !showsProtected(&z) })
	return errors.Join(err, c.pause(ctx))
}

// timeSilence puts more modems out of reach in a fast trip, and waits until none of their feeders is shown as protected.
func (c *central) timeSilence(more []string) action {
	return func(ctx context.Context) error {
		began := time.Now()
		if err := c.darken(slices.Collect(maps.Keys(c.dark)), more)(ctx); err != nil {
			return err
		}
		whole := c.whole()
		if err := c.await(ctx, func(z describe.Summary) bool { return !whole[z.Number] && showsProtected(&z) }); err != nil {
			return fmt.Errorf("%w: a feeder with a silent relay is still shown as protected: %w", errWrong, err)
		}
		c.note("The silence of %d more modems was shown in %.1f s. Goal: 60.", len(more), time.Since(began).Seconds())
		return nil
	}
}

// timeReturn brings back all but some modems at once, under an order that still stands.
func (c *central) timeReturn(r *round, still []string) action {
	return func(ctx context.Context) error {
		// By then a node that backs off has reached its longest wait.
		err := sleep(ctx, time.Until(r.given.Add(c.idle/2)))
		before, began := len(c.dark), time.Now()
		if err := errors.Join(err, inTurn("", c.darken(still), c.awaitOrders, c.awaitShown).do(ctx)); err != nil {
			return err
		}
		c.note("%d modems returned together, and their feeders were shown in fast trip in %.1f s. Goal: 60.", before-len(c.dark), (time.Since(began) - c.rest).Seconds())
		return nil
	}
}

// countIdle measures what a fast trip costs while nothing happens.
func (c *central) countIdle(ctx context.Context) error {
	c.calm.Store(true)
	defer c.calm.Store(false)
	before, err := c.meet(false)
	began, spent, carried := time.Now(), c.cpu(), c.network.carried.Load()
	err = errors.Join(err, sleep(ctx, c.idle))
	after, unread := c.meet(false)
	if err := errors.Join(err, unread); err != nil {
		return err
	}
	seconds, now := time.Since(began).Seconds(), c.cpu()
	var lit, dark usage
	for name, used := range after {
		sum := &lit
		if c.dark[name] {
			sum = &dark
		}
		sum.Bytes += used.Bytes - before[name].Bytes
		sum.Dials += used.Dials - before[name].Dials
	}
	const hour, month = 3600, 30 * 24 * 3600
	each := func(count, modems int) float64 { return float64(count) / float64(modems) / seconds }
	c.note("A recloser's month in fast trip: %.1f MB. A dead modem's: %.1f MB, with %.0f dials an hour. Goal: 25 MB.",
		each(lit.Bytes, len(after)-len(c.dark))*month/1e6, each(dark.Bytes, len(c.dark))*month/1e6, each(dark.Dials, len(c.dark))*hour)
	cores := func(k kind) float64 { return (now[k] - spent[k]) / seconds }
	c.note("Idle: %.2f cores (agents %.2f, relays' nodes %.2f, APIs %.2f), and %.1f Mbit/s among the servers. Goal at full size: 6 and 50.",
		cores(agents)+cores(field)+cores(theAPI), cores(agents), cores(field), cores(theAPI), float64(c.network.carried.Load()-carried)*8/1e6/seconds)
	return nil
}

// timeDeploy gives one recloser another port. It stops the servers first, since deploy runs on a computer of its own.
func (c *central) timeDeploy(ctx context.Context) error {
	for p := range c.processes {
		c.kill(p)
	}
	text, err := os.ReadFile(c.registerFile())
	address := fmt.Append(nil, farAddress(regions-1), ",", firstRecloserPort)
	text = bytes.Replace(text, address, fmt.Append(nil, farAddress(regions-1), ",", firstRecloserPort-1), 1)
	if err := errors.Join(err, os.WriteFile(c.registerFile(), text, 0o600)); err != nil {
		return err
	}
	began := time.Now()
	if err := c.writeSite(ctx); err != nil {
		return err
	}
	c.note("deploy after a change of one device: %.1f s. Goal: 10.", time.Since(began).Seconds())
	return nil
}
