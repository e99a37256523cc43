// Command orders times the control room's orders and readings on a large deployment, as deploy writes it and serve runs it.
// Its relays are emulated on DNP3, in this process. Give it its cores with taskset, and its disk with TMPDIR.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// options are the command's flags.
type options struct {
	programs, keep         string
	masterProgram, only    string
	feeders, relays, yards int
	seed, rounds, season   int
	amendments, consoles   int
	floods                 bool
	rest, unthinned        time.Duration
	fire, leave            bool
	central, ways          bool
	idle                   time.Duration
}

func main() {
	serveRegionIfAsked()
	var o options
	flag.StringVar(&o.programs, "programs", ".", "the folder that has epochrelay and epochrelay-node")
	flag.StringVar(&o.keep, "keep", "", "a folder that keeps plans for later runs")
	flag.IntVar(&o.feeders, "feeders", 1000, "how many feeders, all with fire risk")
	flag.IntVar(&o.relays, "relays", 4, "the mean number of relays on a feeder")
	flag.IntVar(&o.yards, "yards", 20, "how many machines run the relays' nodes, at most 240")
	flag.IntVar(&o.seed, "seed", 7, "the grid's seed")
	flag.IntVar(&o.rounds, "rounds", 3, "how often fast trip is ordered, and then normal")
	flag.DurationVar(&o.rest, "rest", 2*time.Second, "the pause before each order")
	flag.BoolVar(&o.floods, "floods", false, "also time orders for modes while thousands of clients place holds, and export events")
	flag.IntVar(&o.consoles, "consoles", 0, "also time orders for modes while so many consoles show the first page, in place of those floods")
	flag.IntVar(&o.season, "season", 0, "also write a record of so many past days, and time its history")
	flag.DurationVar(&o.unthinned, "unthinned", 12*time.Hour, "how much of the season's last day has all its marks, as the present day does")
	flag.StringVar(&o.masterProgram, "master", "", "also work the deployment through epochrelay scada, with this build of bench/master")
	flag.BoolVar(&o.fire, "fire", false, "play a fire season in place of all that, as examples/fire-season does")
	flag.IntVar(&o.amendments, "amendments", 2, "how many of that season's two amendments are made")
	flag.BoolVar(&o.central, "central", false, "play cellular reclosers on central servers in place of all that, as examples/central does")
	flag.BoolVar(&o.ways, "ways", false, "time orders through the API, ctl and any -master against a bare operator's node, in place of all that")
	flag.DurationVar(&o.idle, "idle", 100*time.Second, "for how long that example counts the bytes and cores of an idle fast trip; its polls are 50 s apart")
	flag.StringVar(&o.only, "only", "", "play only these parts of that example, with commas between: "+strings.Join(allParts, ", ")+"; all by default, and the order always")
	flag.BoolVar(&o.leave, "leave", false, "leave the run's folder, with every log, in TMPDIR")
	flag.Parse()
	if o.central && !isolated() {
		os.Exit(runIsolated(os.Args[1:]...))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "orders:", err)
		os.Exit(statusOf(err))
	}
}

// The exit statuses, as epochrelay has them.
const brokenPromise, badInput, failedRun = 1, 2, 3

var errFlag = errors.New("invalid flag")

func statusOf(err error) int {
	switch {
	case errors.Is(err, errWrong):
		return brokenPromise
	case errors.Is(err, errFlag):
		return badInput
	}
	return failedRun
}

func run(ctx context.Context, o options, out io.Writer) error {
	if o.yards < 1 || o.yards > mostYards {
		return fmt.Errorf("%w -yards: %d is not from 1 to %d", errFlag, o.yards, mostYards)
	}
	d := &deployment{options: o}
	defer d.close()
	if o.fire {
		return (&fireSeason{story: story{deployment: d}}).play(ctx, out)
	}
	if o.central {
		return (&central{story: story{deployment: d}}).play(ctx, out)
	}
	if o.ways {
		return d.playWays(ctx, out)
	}
	return d.play(ctx, out)
}

func (d *deployment) play(ctx context.Context, out io.Writer) error {
	if err := d.start(ctx, d, 1); err != nil {
		return err
	}
	fmt.Fprintln(out, heading)
	err := d.take(ctx, out, d.steps())
	if err == nil && (d.floods || d.consoles > 0) {
		err = d.playFloods(ctx, out)
	}
	if err == nil && d.masterProgram != "" {
		err = d.playSCADA(ctx, out)
	}
	return err
}

func (d *deployment) take(ctx context.Context, out io.Writer, steps []step) error {
	for _, s := range steps {
		line, err := d.measure(ctx, s)
		fmt.Fprintln(out, line)
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return nil
}

// step is one thing that is timed. check, if set, comes straight after it.
type step struct {
	name  string
	do    func(context.Context) error
	check func() error
}

// action is part of a step.
type action func(context.Context) error

func inTurn(name string, actions ...action) step {
	return step{name: name, do: func(ctx context.Context) error {
		for _, act := range actions {
			if err := act(ctx); err != nil {
				return err
			}
		}
		return nil
	}}
}

func (d *deployment) steps() []step {
	ctl := func(name string, args ...string) step {
		return step{name: name, do: func(ctx context.Context) error { return d.ctl(ctx, args...) }}
	}
	get := func(path string) step {
		return step{name: path, do: func(ctx context.Context) error { return d.read(ctx, path) }}
	}
	idle := step{name: "idle", do: func(ctx context.Context) error { return sleep(ctx, d.rest) }}
	steps := []step{{name: "start", do: d.awaitAgents}, idle, ctl("begin", "begin", "--all"), {name: "settle", do: d.awaitModes}}
	leadsTo := func(mode string, order step) {
		order.check = func() error { return d.checkRelays(mode) }
		steps = append(steps, idle, order)
	}
	for range d.rounds {
		for _, mode := range []string{plan.FastTrip, plan.Normal} {
			leadsTo(mode, ctl(mode, append([]string{"mode", mode}, d.ordered()...)...))
		}
		leadsTo(plan.FastTrip, ctl("standing", append([]string{"mode", plan.FastTrip, "--id", "red-flag", "--until", "+1h"}, d.ordered()...)...))
		leadsTo(plan.Normal, ctl("cancel", "cancel", "red-flag"))
	}
	if d.season > 0 {
		steps = append(steps, step{name: "write season", do: d.writeSeason}, idle, step{"history", d.saveSeason, d.checkHistory})
	}
	return append(steps, idle, ctl("preview", "mode", plan.FastTrip, "--all", "--preview"), idle, get("/v1/utility"), idle, get("/metrics"))
}

func sleep(ctx context.Context, length time.Duration) error {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return ctx.Err()
}
