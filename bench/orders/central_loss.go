package main

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// serversIn lists a centre's machines.
func (c *central) serversIn(centre int) (machines []int) {
	for m := range centres + c.yards {
		if centreOf(m) == centre {
			machines = append(machines, m)
		}
	}
	return machines
}

func (c *central) processesIn(centre int) []process {
	each := []process{{centre, "api"}}
	for _, m := range c.serversIn(centre) {
		each = append(each, process{m, "serve"})
	}
	return each
}

// workFrom has the operator use only one centre's API.
func (c *central) workFrom(centre int) action {
	return func(context.Context) error { return c.sitAt(c.addressOf(centre)) }
}

// cutOff parts a centre from the other two. It still reaches every recloser, which is the worst that it can do.
func (c *central) cutOff(centre int) action {
	return func(context.Context) error {
		for _, m := range c.serversIn(centre) {
			c.network.cut[m].Store(true)
		}
		return nil
	}
}

func (c *central) signal(centre int, sent syscall.Signal) action {
	return func(context.Context) (err error) {
		for _, p := range c.processesIn(centre) {
			err = errors.Join(err, c.processes[p].Process.Signal(sent))
		}
		return err
	}
}

// destroy kills a centre. Neither the other servers nor the reclosers hear a last word from it.
func (c *central) destroy(centre int) action {
	const lastResetsPass = 200 * time.Millisecond
	return func(ctx context.Context) error {
		err := errors.Join(c.cutOff(centre)(ctx), c.signal(centre, syscall.SIGSTOP)(ctx))
		_, unheard := c.meet(true)
		for _, p := range c.processesIn(centre) {
			c.kill(p)
		}
		err = errors.Join(err, unheard, sleep(ctx, lastResetsPass))
		_, unheard = c.meet(false)
		return errors.Join(err, unheard)
	}
}

// rebuild starts a dead centre, on the disks that it had.
func (c *central) rebuild(centre int) action {
	return func(context.Context) (err error) {
		for _, m := range c.serversIn(centre) {
			err = errors.Join(err, c.boot(m))
		}
		return err
	}
}

// rejoin mends the network, and waits until every zone has all of its agents again.
func (c *central) rejoin(ctx context.Context) error {
	for m := range c.network.cut {
		c.network.cut[m].Store(false)
	}
	return errors.Join(c.pause(ctx), c.awaitModes(ctx))
}
