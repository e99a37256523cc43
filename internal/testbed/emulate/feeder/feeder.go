// Package feeder plays a scenario on one substation whose relays and inverters are emulators,
// reached only by MMS, Modbus and SunSpec. The nodes are deployed ones, on real sockets and
// disks, in this process. The history has what the devices really did, for the usual checker.
package feeder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

const (
	// LogFile holds every node's log, in the run's folder.
	LogFile = "nodes.log"
	// longestStart is how long the relays have to take their first epoch.
	longestStart = 30 * time.Second
	// polled covers an inverter's poll and its switch time.
	polled = 150 * time.Millisecond
	tick   = time.Millisecond
)

// Options say where a run is kept, and what goes wrong in it.
type Options struct {
	Dir string
	// Mishaps happen in turn, one every Gap, and then start over.
	Mishaps []Mishap
	Gap     time.Duration
	// Program, given a configuration and a folder, calls Serve. A scenario with an [operation]
	// needs it: every node but the transfers is then a process, and there are no Mishaps.
	Program []string
}

// Result is the checker's report, and what came of each mishap.
type Result struct {
	*report.Report
	Outcomes []Outcome
}

// Broken says which promise was broken, if any. The checker cannot tell that a dead gateway's
// site is held back, since it goes by what the site last reported.
func (r *Result) Broken() error {
	const releaseWithin = 15 * time.Second
	for _, o := range r.Outcomes {
		if o.Mishap == SiteDeadGateway && o.Undone > releaseWithin {
			return fmt.Errorf("P6: %s was still limited %v after its gateway died", o.Node, o.Undone.Round(time.Millisecond))
		}
	}
	return r.Report.Broken()
}

// yard is a run. Apart from the world, it belongs to the goroutine that called Play.
type yard struct {
	Options
	plan     *plan.Plan
	header   *history.Header
	world    *world
	log      *slog.Logger
	logFile  *os.File
	timeline *timeline.Timeline
	random   *rand.Rand
	fail     func(error)
	scratch  string

	inventory  *inventory.Inventory
	deployment *deploy.Deployment
	members    map[node.ID]*member
	all        []*member

	// now is the world's time at this tick.
	now      time.Duration
	agenda   timeline.Agenda[func()]
	failures int
	outcomes []Outcome
	// operating is set while keys are being changed.
	operating bool
	rewriting sync.WaitGroup
	// chores are what is left of the scenario's operation.
	chores []chore
}

// Prepare plans a scenario's grid for real devices. Its errors are the scenario's.
func Prepare(s *scenario.Scenario) (*timeline.Timeline, error) {
	if s.Operation.Blunder != "" {
		return nil, fmt.Errorf("%s: [operation]: a blunder is played only by sim", s.Path)
	}
	g, err := s.BuildGrid()
	if err != nil {
		return nil, err
	}
	if parts := len(g.Parts()); parts != 1 {
		return nil, fmt.Errorf("%s: [grid]: it has %d substations, and emulators stand in for one", s.Path, parts)
	}
	equip(g)
	p, err := s.BuildPlan(g)
	if err != nil {
		return nil, err
	}
	t := timeline.New(s, g, p)
	if s.Network != (scenario.Network{}) || t.Upsets(t.Stations[0]).Due() != node.Never {
		return nil, fmt.Errorf("%s: deployed nodes take no injected faults: leave out [network], and every event that upsets a node or the network", s.Path)
	}
	return t, nil
}

// Play runs what Prepare returned, in real time, and checks it.
func Play(ctx context.Context, t *timeline.Timeline, options Options) (*Result, error) {
	if err := t.Save(options.Dir); err != nil {
		return nil, err
	}
	header := t.Header("")
	header.Breaker, header.LaterKeys = truegrid.Breaker, map[node.ID][]history.Hash{}
	header.Polled = polled
	if t.Scenario.Operation.Kind == "" {
		options.Program = nil
	} else {
		options.Mishaps = nil
	}
	y := &yard{Options: options, timeline: t, header: header, plan: t.Plan, random: rand.New(rand.NewPCG(t.Scenario.Seed, 0)), members: map[node.ID]*member{}}
	if err := history.WriteHeader(options.Dir, header); err != nil {
		return nil, err
	}
	// The header is written again, now with every key that was used.
	if err := errors.Join(y.record(ctx, t), history.WriteHeader(options.Dir, header)); err != nil {
		return nil, err
	}
	r, err := check.Dir(options.Dir, check.Options{})
	if err != nil {
		return nil, err
	}
	return &Result{r, y.outcomes}, report.Write(options.Dir, r)
}

func (y *yard) record(ctx context.Context, t *timeline.Timeline) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	y.fail = func(err error) {
		if err != nil {
			cancel(err)
		}
	}
	if y.scratch, err = os.MkdirTemp(y.Dir, "deployment"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(y.scratch)) }()
	logFile, err := os.Create(filepath.Join(y.Dir, LogFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logFile.Close()) }()
	y.logFile = logFile
	y.log = slog.New(slog.NewJSONHandler(logFile, nil))
	writer, err := history.Create(y.Dir, 0)
	if err != nil {
		return err
	}
	y.world = &world{origin: host.Now(), Sink: writer, relayOf: map[node.ID]*elements{}}
	defer func() { err = errors.Join(err, writer.Close()) }()
	defer y.dismantle()
	if err := y.build(t); err != nil {
		return err
	}
	return y.play(ctx, t.Scenario.Duration)
}

func (y *yard) build(t *timeline.Timeline) (err error) {
	station := t.Stations[0]
	if y.world.grid, err = truegrid.New(0, station, t.Stream(station), y.world); err != nil {
		return err
	}
	y.inventory = newInventory(y.plan)
	for _, id := range station.Nodes() {
		m := &member{id: id}
		y.members[id], y.all = m, append(y.all, m)
		y.note(history.Record{Kind: history.Start, Node: id})
		if err := y.attach(m); err != nil {
			return err
		}
	}
	if err := y.deploy(); err != nil {
		return err
	}
	for machine, nodes := range y.deployment.Machines {
		for _, id := range nodes {
			y.members[id].file = y.deployment.ConfigFile(machine, id)
			if err := y.start(y.members[id]); err != nil {
				return err
			}
		}
	}
	return y.noteKeys()
}

func (y *yard) play(ctx context.Context, duration time.Duration) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	w, end := y.world, node.Never
	for y.now < end {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		var offers []equipment.Feed
		w.enter(func() {
			y.now, offers, w.offers = w.now, w.offers, nil
			if end == node.Never && !slices.ContainsFunc(y.all, func(m *member) bool { return m.relay != nil && !m.adopted }) {
				w.note(history.Record{Kind: history.Begin})
				w.grid.Begin(w.now)
				w.gridDue, end = w.now, w.now+duration
				y.schedule(end)
				y.operate(y.timeline)
			}
		})
		if end == node.Never && y.now > longestStart {
			return fmt.Errorf("some relay had no epoch after %v; see %s", longestStart, LogFile)
		}
		for _, offer := range offers {
			y.offer(offer)
		}
		for y.agenda.Due() <= y.now {
			y.agenda.Take()()
		}
	}
	y.note(history.Record{Kind: history.End})
	if len(y.chores) > 0 {
		return fmt.Errorf("the run ended before its %s did", y.timeline.Scenario.Operation.Kind)
	}
	return nil
}

func (y *yard) note(r history.Record) { y.world.enter(func() { y.world.note(r) }) }

// dismantle ends the nodes and the ports. The emulators' timers run on, unrecorded.
func (y *yard) dismantle() {
	y.rewriting.Wait()
	for _, m := range y.all {
		if m.stop != nil {
			m.stop()
		}
		if m.port != nil {
			m.port.Close()
		}
	}
	y.world.mutex.Lock()
	defer y.world.mutex.Unlock()
	y.world.Sink = nowhere{}
}

type nowhere struct{}

func (nowhere) Add(*history.Record) {}

// noteKeys adds the agents' keys in use to those that the checker accepts.
func (y *yard) noteKeys() error {
	for _, m := range y.all {
		if m.id.Role() != node.RoleAgent {
			continue
		}
		key, err := keys.Load(filepath.Join(filepath.Dir(m.file), keys.FileName(m.id)), m.id)
		if err != nil {
			return err
		}
		signing := history.Hash(key.Public().Signing)
		if first, known := y.header.Keys[m.id]; !known {
			y.header.Keys[m.id] = signing
		} else if signing != first && !slices.Contains(y.header.LaterKeys[m.id], signing) {
			y.header.LaterKeys[m.id] = append(y.header.LaterKeys[m.id], signing)
		}
	}
	return nil
}
