package live

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/deployed"
)

// This file puts a cluster into service: it begins the zones, and commissions the relays.

func (c *cluster) putIntoService(ctx context.Context) error {
	if err := c.beginZones(ctx, spec.Normal, !c.mixed()); err != nil {
		return err
	}
	if err := c.releaseZones(ctx); err != nil {
		return err
	}
	// Loading puts a relay on its default, so its gateway must not yet run.
	o := &operator{cluster: c}
	for _, r := range c.relays {
		o.load(ctx, r.name, "plan", c.plan)
	}
	c.breakOne()
	err := errors.Join(o.err, c.commission(ctx, c.toCommission()))
	for _, r := range c.relays {
		if c.processes[r.name].cmd == nil {
			err = errors.Join(err, c.launch(r.name))
		}
	}
	return err
}

// breakOne leaves out one relay's heartbeat logic.
func (c *cluster) breakOne() {
	if relays := c.toCommission(); len(relays) > 1 {
		c.do(func() { relays[len(relays)-1].broken = true })
	}
}

// beginZones first asks for what a zone with no log must not give. Zones whose agents
// have been given old records count as having run.
func (c *cluster) beginZones(ctx context.Context, mode string, haveRun bool, flags ...string) error {
	for _, z := range c.plan.Zones {
		if err := await(ctx, z.Name+" to be shown as unbegun", func() bool {
			answer := c.request(diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}, "")
			return answer != nil && answer.State == "unbegun"
		}); err != nil {
			return err
		}
		c.request(diary.Entry{Op: diary.Early, Path: "DELETE /zones/" + z.Name + "/hold?wait=300ms"}, "")
	}
	return c.giveBegin(ctx, mode, haveRun, flags...)
}

func (c *cluster) giveBegin(ctx context.Context, mode string, haveRun bool, flags ...string) error {
	args := append(c.ctl("begin", "--all", "--wait", "15s"), flags...)
	if mode != "" {
		args = append(args, "--mode", mode)
	}
	return await(ctx, "ctl begin to succeed", func() bool {
		return c.byCommand(ctx, diary.Entry{Op: "begin", Says: mode, Value: bit(haveRun)}, args...) != nil
	})
}

func (c *cluster) releaseZones(ctx context.Context) (err error) {
	for _, z := range c.plan.Zones {
		c.request(diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}, "")
		err = errors.Join(err, await(ctx, "the release of "+z.Name, func() bool {
			return c.request(diary.Entry{Op: "release", Node: fmt.Sprint("z", z.Index), Path: "DELETE /zones/" + z.Name + "/hold"}, "") != nil
		}))
	}
	return err
}

// toCommission lists the relays that have leases. A short audit of one substation leaves those with long timers on their defaults,
// and the centres lease none.
func (c *cluster) toCommission() []*relay {
	return slices.DeleteFunc(slices.Clone(c.relays), func(r *relay) bool {
		return r.planned.Timeout == 0 || c.Part == Centres || c.Short && c.Part != Amendments && r.planned.Timeout > 2*time.Second
	})
}

// commission needs the gateways to be stopped. A sound relay that answers late fails, and the diary says so.
// It is then commissioned again, since the rest of the audit needs its leases.
func (c *cluster) commission(ctx context.Context, relays []*relay) error {
	var all errgroup.Group
	for _, r := range relays {
		all.Go(func() (err error) {
			_ = await(ctx, "a pass", func() (done bool) { // the diary has each failure
				done, err = c.commissionOne(ctx, r)
				return done || err != nil
			})
			return err
		})
	}
	return all.Wait()
}

// commissionOne reports whether the command ended as it was due to.
func (c *cluster) commissionOne(ctx context.Context, r *relay) (due bool, err error) {
	c.do(func() {
		if r.picked {
			r.dropout.due = 0
			r.dropout.fire()
		}
		r.move("fallback", len(r.planned.Ladder))
		r.bypassed = true
	})
	args := append([]string{"commission", c.configOf(r.name), "--bypassed", "--data", c.path("disks", r.name)}, c.ctl()[1:]...)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	cmd := deployed.Command(ctx, c.Program, args...)
	var said bytes.Buffer
	cmd.Stderr = &said
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return false, fmt.Errorf("commissioning %s: %w", r.name, err)
	}
	var last string
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if last = lines.Text(); strings.HasPrefix(last, "Cut the relay's power") {
			err = r.restart(ctx, min(r.planned.Boot, r.planned.Timeout+200*time.Millisecond))
		}
	}
	_ = cmd.Wait() // the status tells
	c.do(func() {
		end := diary.Entry{Kind: diary.Commissioned, Node: r.name, Value: cmd.ProcessState.ExitCode(), Code: bit(r.broken), Path: last + said.String(), ID: r.group}
		c.write(end)
		if end.LeftToPerson() {
			r.move("fallback", len(r.planned.Ladder))
		}
		r.bypassed, due = false, end.Value == end.Code
	})
	return due, err
}
