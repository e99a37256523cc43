package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// These are the standard's numbers, and not taken from the outstation's code.
const (
	online, commLost                                                = 0x01, 0x04
	success, notSupported, notAuthorized, inhibited, downstreamFail = "0", "4", "9", "10", "18"
)

// controlRoom is a master that works a deployment through epochrelay scada, by its printed point list.
type controlRoom struct {
	*deployment
	master *master
	// index has each point's, by its feeder and its name.
	index map[[2]string]string
	// own are the zones of SCADA's token, and foreign is one that it lacks.
	own     []string
	foreign string
	// began is when the first step did, and since when the present one did.
	began, since time.Time
}

func (d *deployment) controlRoom() *controlRoom {
	all := d.ordered()
	return &controlRoom{deployment: d, index: map[[2]string]string{}, own: all[1:], foreign: all[0], began: time.Now()}
}

func (d *deployment) playSCADA(ctx context.Context, out io.Writer) error {
	r := d.controlRoom()
	if err := r.connect(ctx); err != nil {
		return err
	}
	defer r.master.close()
	fmt.Fprintf(out, "A DNP3 master orders %d feeders\n", len(r.own))
	err := d.take(ctx, out, r.steps())
	fmt.Fprintf(out, "It had to repeat %d requests\n", r.master.failures)
	return err
}

func (r *controlRoom) connect(ctx context.Context) (err error) {
	token, address := filepath.Join(r.dir, "scada.token"), r.block.Prefix+"1:20000"
	err = r.command(ctx, "users", "add", r.site(), "scada", "--role", "operator", "--zones", strings.Join(r.own, ","), "--out", token)
	if err = errors.Join(err, r.signalAPI(syscall.SIGHUP)(ctx)); err != nil {
		return err
	}
	scada := []string{"scada", "--api", r.desk, "--token-file", token}
	if err := persist(ctx, func() error { return r.readPoints(ctx, append(scada, "points")) }); err != nil {
		return err
	}
	if err := r.launch(0, "epochrelay-api@.service", "epochrelay", append(scada, "--listen", address, "--allow", "127.0.0.1")...); err != nil {
		return err
	}
	err = persist(ctx, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if err == nil {
		r.master, err = startMaster(r.masterProgram, address)
	}
	return err
}

func persist(ctx context.Context, try func() error) error {
	patient, cancel := context.WithTimeout(ctx, longestStart)
	defer cancel()
	for {
		err := try()
		if err == nil {
			return nil
		}
		switch ended := sleep(patient, 10*time.Millisecond); {
		case errors.Is(ended, context.Canceled):
			return ended // an interrupted wait shows no wrong answer
		case ended != nil:
			return err
		}
	}
}

func (r *controlRoom) readPoints(ctx context.Context, args []string) error {
	text, err := r.output(ctx, args...)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	for _, row := range rows {
		r.index[[2]string{row[2], row[4]}] = row[1]
	}
	return err
}

func (r *controlRoom) steps() []step {
	one, others := r.own[:1], r.own[1:]
	zone := r.zone(one[0])
	mode, _ := zone.Takes(plan.FastTrip)
	agents, mover := fmt.Sprintf("a%d.*", zone.Index), node.Relay(zone.Index, zone.Modes[mode-1].Moves[0].Relay).String()
	return []step{
		r.step("connect", r.hearsEveryInput),
		r.step("idle", func(ctx context.Context) error { return sleep(ctx, r.rest) }),
		r.step("refusals", r.gives(notSupported, "direct", one), r.gives(notAuthorized, "on", []string{r.foreign}), r.relaysAreIn(plan.Normal)),
		r.step("one by one", r.orders("on", 1, r.own), r.seesFastTrip),
		r.step("by hundreds", r.orders("off", 100, r.own), r.sees("normal", true, online, r.own), r.relaysAreIn(plan.Normal)),
		r.step("stall", r.nodes("stop", mover), r.orders("on", 1, one), r.sees("stalled", true, online, one)),
		r.step("mend", r.nodes("start", mover), r.orders("on", 100, others), r.seesFastTrip),
		r.step("standing", r.person("mode", plan.FastTrip, "--id", "crew", one[0]), r.sees("standing", true, online, one),
			r.gives(inhibited, "off", one), r.person("cancel", "crew"), r.relaysAreIn(plan.FastTrip)),
		r.step("dead zone", r.nodes("stop", agents), r.seesLost(one), r.gives(downstreamFail, "off", one), r.gives(success, "on", others[:1])),
		r.step("zone back", r.nodes("start", agents), r.sees("ordered", true, online, one)),
		r.step("lost API", r.signalAPI(syscall.SIGSTOP), r.seesLost(r.own), r.gives(downstreamFail, "off", one),
			r.signalAPI(syscall.SIGCONT), r.sees("stale", false, online, r.own)),
		r.step("API back", r.orders("off", 100, r.own), r.sees("normal", true, online, r.own), r.relaysAreIn(plan.Normal)),
		r.step("removed", r.removeToken, r.signalAPI(syscall.SIGHUP), r.sees("normal", true, commLost, r.own)),
	}
}

func (r *controlRoom) step(name string, actions ...action) step {
	begin := func(context.Context) error {
		r.since = time.Now()
		return nil
	}
	return inTurn(name, append([]action{begin}, actions...)...)
}

func (r *controlRoom) zone(name string) *plan.Zone {
	return r.plan.Zones[slices.IndexFunc(r.plan.Zones, func(z *plan.Zone) bool { return z.Name == name })]
}

// hearsEveryInput waits for the master's own first poll, and then has it make another.
func (r *controlRoom) hearsEveryInput(ctx context.Context) error {
	for _, zone := range r.plan.Zones {
		if err := r.master.await(ctx, r.index[[2]string{zone.Name, "normal"}], true, online, time.UnixMilli(0)); err != nil {
			return err
		}
	}
	return r.master.give(success, "poll")
}

// gives repeats a control that has failed downstream, as an operator would, since a crowded machine can make any zone stale.
func (r *controlRoom) gives(status, verb string, feeders []string) action {
	var outputs []string
	for _, feeder := range feeders {
		outputs = append(outputs, r.index[[2]string{feeder, plan.FastTrip}])
	}
	return func(ctx context.Context) (outcome error) {
		_ = persist(ctx, func() error {
			outcome = r.master.give(status, verb, outputs...)
			if errors.Is(outcome, errDownstream) {
				return outcome
			}
			return nil
		})
		return outcome
	}
}

func (r *controlRoom) orders(verb string, together int, feeders []string) action {
	return func(ctx context.Context) error {
		for some := range slices.Chunk(feeders, together) {
			if err := r.gives(success, verb, some)(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *controlRoom) sees(point string, on bool, flags byte, feeders []string) action {
	return func(ctx context.Context) error {
		since := r.since
		if flags == commLost || point == "stale" { // on a crowded machine it may have been stale already
			since = r.began
		}
		for _, feeder := range feeders {
			if err := r.master.await(ctx, r.index[[2]string{feeder, point}], on, flags, since); err != nil {
				return fmt.Errorf("%s of %s: %w", point, feeder, err)
			}
		}
		return nil
	}
}

// seesFastTrip expects achieved only of feeders whose plan gives all of it.
func (r *controlRoom) seesFastTrip(ctx context.Context) error {
	for _, feeder := range r.own {
		mode, _ := r.zone(feeder).Takes(plan.FastTrip)
		point := "short"
		if achieved.Planned(r.zone(feeder), mode).Mode() == plan.FastTrip {
			point = "achieved"
		}
		if err := r.sees(point, true, online, []string{feeder})(ctx); err != nil {
			return err
		}
	}
	return r.relaysAreIn(plan.FastTrip)(ctx)
}

func (r *controlRoom) seesLost(feeders []string) action {
	return func(ctx context.Context) error {
		return errors.Join(r.sees("stale", true, online, feeders)(ctx), r.sees("ordered", true, commLost, feeders)(ctx))
	}
}

func (r *controlRoom) relaysAreIn(mode string) action {
	return func(context.Context) error {
		return errors.Join(r.checkRelaysOf(r.own, mode), r.checkRelaysOf([]string{r.foreign}, plan.Normal))
	}
}

func (r *controlRoom) person(args ...string) action {
	return func(ctx context.Context) error { return r.insist(ctx, args...) }
}

func (r *controlRoom) removeToken(ctx context.Context) error {
	return r.command(ctx, "users", "remove", r.site(), "scada")
}

func (r *controlRoom) signalAPI(signal syscall.Signal) action {
	return func(context.Context) error { return r.processes[process{0, "api"}].Process.Signal(signal) }
}

// nodes stops or starts those that fit a pattern, wherever they run.
func (r *controlRoom) nodes(verb, pattern string) action {
	return func(ctx context.Context) (err error) {
		for m := range centres + r.yards {
			if len(deployed.Configs(r.site(), machine(m), pattern)) > 0 {
				err = errors.Join(err, r.program(ctx, "epochrelay-node", verb, pattern, "--socket", r.socket(m)).Run())
			}
		}
		return err
	}
}
