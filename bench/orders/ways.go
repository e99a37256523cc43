package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// way is how an order for a mode gets in.
type way struct {
	name string
	give func(ctx context.Context, mode string, feeders []string) error
}

const (
	fewFeeders = 4
	// controlsAtOnce is how many a master puts in one request.
	controlsAtOnce = 100
)

// playWays times the same orders through each way in, by the emulators' logs. The ways take turns, so that they meet the same noise.
func (d *deployment) playWays(ctx context.Context, out io.Writer) error {
	if err := d.start(ctx, d, 2); err != nil {
		return err
	}
	d.kill(process{1, "api"}) // the direct way has its keys
	err := errors.Join(d.sitAt(d.addressOf(0)), d.awaitAgents(ctx), d.insist(ctx, "begin", "--all"), d.awaitModes(ctx))
	direct, stop, unopened := d.openDirect()
	if err := errors.Join(err, unopened); err != nil {
		return err
	}
	defer stop()
	ways, feeders := []way{direct, {"API", d.giveByAPI}, {"ctl", d.giveByCtl}}, d.ordered()[1:]
	if d.masterProgram != "" {
		r := d.controlRoom()
		if err := r.connect(ctx); err != nil {
			return err
		}
		defer r.master.close()
		if err := r.hearsEveryInput(ctx); err != nil {
			return err
		}
		ways = append(ways, way{"SCADA", r.giveMode})
	}
	fmt.Fprintf(out, "%-7s %7s %30s %30s\n%15s%s\n", "Way in", "Feeders", "The last relay has moved, ms", "Answered, ms", "", "     Least    Median      Most      Least    Median      Most")
	return errors.Join(d.timeWays(ctx, out, ways, feeders[:min(fewFeeders, len(feeders))]), d.timeWays(ctx, out, ways, feeders))
}

func (d *deployment) timeWays(ctx context.Context, out io.Writer, ways []way, feeders []string) error {
	moved, answered := make([][]time.Duration, len(ways)), make([][]time.Duration, len(ways))
	for range d.rounds {
		for i, w := range ways {
			for _, mode := range []string{plan.FastTrip, plan.Normal} {
				err := sleep(ctx, d.rest)
				began := time.Now()
				err = errors.Join(err, w.give(ctx, mode, feeders))
				answered[i] = append(answered[i], time.Since(began))
				if err := errors.Join(err, persist(ctx, func() error { return d.checkRelaysOf(feeders, mode) })); err != nil {
					return fmt.Errorf("%s: %w", w.name, err)
				}
				moved[i] = append(moved[i], d.lastMove(feeders).Sub(began))
			}
		}
	}
	for i, w := range ways {
		fmt.Fprintf(out, "%-7s %7d %s %s\n", w.name, len(feeders), spread(moved[i]), spread(answered[i]))
	}
	return nil
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	ms := func(i int) float64 { return times[i].Seconds() * 1000 }
	return fmt.Sprintf("%10.1f%10.1f%10.1f", ms(0), ms(len(times)/2), ms(len(times)-1))
}

func (d *deployment) lastMove(feeders []string) (last time.Time) {
	for _, name := range feeders {
		if moves := d.stays.movesOf(d.plan.ZoneNamed(name)); len(moves) > 0 && moves[len(moves)-1].Time.After(last) {
			last = moves[len(moves)-1].Time
		}
	}
	return last
}

func (d *deployment) giveByAPI(ctx context.Context, mode string, feeders []string) error {
	answer, err := d.api.Do(ctx, http.MethodPut, "/v1/mode?wait=30s", api.Mode{Mode: mode, Zones: feeders})
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, answer)
	return errors.Join(err, answer.Close())
}

func (d *deployment) giveByCtl(ctx context.Context, mode string, feeders []string) error {
	return d.ctl(ctx, append([]string{"mode", mode, "--wait", "30s"}, feeders...)...)
}

func (r *controlRoom) giveMode(ctx context.Context, mode string, feeders []string) error {
	return r.orders(map[string]string{plan.FastTrip: "on", plan.Normal: "off"}[mode], controlsAtOnce, feeders)(ctx)
}

// openDirect starts a bare operator's node, which gives the agents all their orders at once, as the benchmark does.
func (d *deployment) openDirect() (_ way, stop func(), _ error) {
	config, err := nodeconfig.Load(filepath.Join(d.folder(1), "o1.json"))
	loop, unmade := service.NewProcess()
	if err := errors.Join(err, unmade); err != nil {
		return way{}, nil, err
	}
	n, err := service.Open(loop, config, nil)
	if err != nil {
		return way{}, nil, err
	}
	o := operator.New(n.Setup, func(node.ID, time.Duration, codec.Value) {})
	if err := n.Start(o); err != nil {
		return way{}, nil, err
	}
	go func() { _ = loop.Run() }() // an order that it fails to give is never seen at the relays
	give := func(ctx context.Context, mode string, feeders []string) error {
		var certified sync.WaitGroup
		certified.Add(len(feeders))
		n.Post(func(node.Time) {
			for _, name := range feeders {
				zone := d.plan.ZoneNamed(name)
				number, _ := zone.Takes(mode)
				o.Start(o.Order(node.Agents(zone), wire.Ask{Mode: &number}, func(*wire.View) { certified.Done() }))
			}
		})
		waiting, done := context.WithTimeout(ctx, longestStart)
		go func() {
			certified.Wait()
			done()
		}()
		<-waiting.Done()
		return ctx.Err()
	}
	return way{"direct", give}, func() { loop.Post(func() { loop.Stop(nil) }) }, nil
}
