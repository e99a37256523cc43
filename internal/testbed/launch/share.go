// Package launch plays a scenario on real processes. It starts one machine's share of the nodes and
// of the simulated grid, does to them what the timeline says, and stops them all.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const (
	// longestLaunch is how long relays may take to hold their first epoch, other machines' too.
	longestLaunch = 8 * time.Minute
	lookEvery     = 20 * time.Millisecond
	// linger keeps nodes running past the end, which is not the same instant on every machine.
	linger = 500 * time.Millisecond
)

// Options are the ways in which a run may differ from its scenario.
type Options struct {
	Control history.Control `json:"control,omitzero"`
	// Devices, if any, are the protocols by which gateways reach the relays, in turn.
	Devices []gateway.Protocol `json:"devices,omitempty"`
	// Pack is the most relays and sites that share a process.
	Pack int `json:"pack"`
	// Serve gives a substation one process and one port for its field, and a server one for its agents.
	Serve bool `json:"serve,omitzero"`
	// AgentsApart leaves each agent a process under Serve, and has only those of a substation share a port. The benchmark's
	// rival runs all of a port's in the first one's, and can be killed only by a signal.
	AgentsApart bool `json:"-"`
	// Command starts a process that calls worker.Main.
	Command []string `json:"-"`
	// Injected, if set, hears of each failure as it begins.
	Injected func(*history.Failure) `json:"-"`
	// Say prints a line of progress.
	Say func(format string, args ...any) `json:"-"`
}

// Machine is the computer that a share runs on, among any others.
type Machine interface {
	// Hosts reports whether a node runs here.
	Hosts(node.ID) bool
	// Of numbers the machine that a node runs on.
	Of(node.ID) int
	// Listen is the address that a node with a port of its own binds here, and Address where any node is reached.
	Listen(node.ID) string
	Address(node.ID) string
	// Join puts it on the launcher's loop, from which the rest are called.
	Join(*host.Loop, Launcher) error
	// Ready says that each relay here holds an epoch.
	Ready()
	// Tell passes on an agent's news to the machines that have other nodes of its substation.
	Tell(*history.Record)
	// Command takes one from a relay's node here to its device, which is with the grid on another machine.
	Command(id node.ID, sent time.Duration, command world.Command)
	// Report tells a relay's node on another machine that its device has changed.
	Report(node.ID)
}

// Launcher is what a Machine tells.
type Launcher interface {
	// Begin gives the scenario's time zero.
	Begin(zero time.Duration)
	// Observe takes in the news of an agent on another machine.
	Observe(*history.Record)
	// Do gives a relay here the command of its node elsewhere. answer is called on the loop.
	Do(id node.ID, sent time.Duration, command world.Command, answer func(world.Reply))
	// Reply gives a relay's node here its device's answer to a command, or a report if sent is 0.
	Reply(id node.ID, sent time.Duration, reply world.Reply)
}

// Share is one machine's part in a run.
type Share struct {
	Options
	Machine Machine
	// Timeline has the stations with a node on this machine.
	Timeline *timeline.Timeline
	Secret   Secret
	// Data holds the agents' disks.
	Data string
	Work *Work
	// Zero is set if the scenario began in an earlier life of this share.
	Zero time.Duration
	// trainer is set on a training cluster, which has no end and keeps no history.
	trainer *trainer
	publics sync.Map
	// hosts has, under Serve, the first node of each node's process, whose port it shares.
	hosts map[node.ID]node.ID
}

// launcher is a share at play. What changes belongs to the loop's goroutine, or is atomic.
type launcher struct {
	*Share
	loop    *host.Loop
	log     *worker.Log
	tallies *worker.Tallies
	past    *aftermath
	plan    *plan.Plan
	nice    int

	stations  []*station
	processes []*process
	// served has the process of each port that nodes share, by the node whose port it is.
	served map[node.ID]*process

	launched, zero, said time.Duration
	ready                bool
	// unsettled is when a relay last had no epoch.
	unsettled node.Time
	meter     meter
	failures  atomic.Int64
}

// Play runs the share to the scenario's end, and leaves its raw history in the work folder. No
// process outlives it, however it ends.
func (s *Share) Play(ctx context.Context) (usage Usage, err error) {
	l := &launcher{Share: s, launched: host.Now(), zero: node.Never, plan: world.Doctor(s.Timeline.PartialPlan(), s.Control)}
	s.findHosts()
	if l.loop, err = host.NewLoop(); err != nil {
		return nil, err
	}
	defer l.loop.Close()
	if l.past, err = readAftermath(s.Work); err != nil {
		return nil, err
	}
	if l.tallies, err = worker.NewTallies(l.arrange()); err != nil {
		return nil, err
	}
	defer l.tallies.Close()
	if l.log, err = worker.CreateLog(l.loop, l.newLog()); err != nil {
		return nil, err
	}
	defer l.log.Close()
	l.past.close(l.log)
	for _, station := range l.stations {
		defer station.close()
	}
	defer l.killAll()
	if err := l.open(ctx); err != nil {
		return nil, err
	}
	if err := l.play(ctx); err != nil {
		return nil, err
	}
	return l.meter.usage, nil
}

// open makes the worlds, the nodes' files and the processes. Those idle until all are there, since on
// a small machine running nodes would leave the launcher no time.
func (l *launcher) open(ctx context.Context) error {
	if err := checkRoom(len(l.processes)); err != nil {
		return err
	}
	for _, s := range l.stations {
		if err := s.open(); err != nil {
			return err
		}
	}
	if err := l.furnishAll(ctx); err != nil {
		return err
	}
	l.nice = hurry()
	for i, s := range l.stations {
		for _, p := range s.processes {
			if err := cmp.Or(ctx.Err(), s.spawn(p)); err != nil {
				return err
			}
		}
		l.sayNowAndThen(fmt.Sprintf("%d of %d substations have their processes", i+1, len(l.stations)))
	}
	return nil
}

func (l *launcher) play(ctx context.Context) error {
	stop := func(err error) { l.loop.Post(func() { l.loop.Stop(err) }) }
	defer context.AfterFunc(ctx, func() { stop(errors.New("interrupted")) })()
	for _, s := range l.stations {
		go func() { stop(s.run()) }()
	}
	defer func() {
		for _, s := range l.stations {
			s.Post(func() { s.Stop(nil) })
			<-s.stopped
		}
	}()
	if l.Zero != 0 {
		l.Begin(l.Zero)
	}
	if err := l.Machine.Join(l.loop, l); err != nil {
		return err
	}
	l.look()
	return l.loop.Run()
}

func (l *launcher) Observe(news *history.Record) {
	if s := l.stationOf(news.Node.Zone()); s != nil {
		s.Post(func() { s.world.Observe(news) })
	}
}

func (l *launcher) stationOf(zone int) *station {
	for _, s := range l.stations {
		if s.Zone(zone) != nil {
			return s
		}
	}
	return nil
}

func (l *launcher) newLog() string {
	if l.trainer != nil {
		return ""
	}
	return filepath.Join(l.Work.Dir, l.Work.newLog())
}

func (l *launcher) sayNowAndThen(state string) {
	if now := host.Now(); now-max(l.said, l.launched) > 2*time.Second {
		l.Say("%s", state)
		l.said = now
	}
}

// look follows the launch, until the scenario begins.
//
// Time zero is 100 ms after the last relay holds its first epoch.
//
//reference:testbed Real processes
func (l *launcher) look() {
	if l.zero != node.Never {
		return
	}
	var waiting int64
	for _, s := range l.stations {
		waiting += s.waiting.Load()
	}
	now := host.Now()
	state := fmt.Sprintf("%d processes run, and %d relays have yet to hold an epoch", len(l.processes), waiting)
	if waiting > 0 || l.unsettled == 0 {
		l.unsettled = now
	}
	if l.ready {
		state = "waiting for other machines"
	} else if l.ready = waiting == 0 && now >= l.unsettled+l.warmUp(); l.ready {
		l.Say("%d processes run, and every relay holds an epoch, after %.1f s", len(l.processes), (now - l.launched).Seconds())
		l.said = now
		l.Machine.Ready()
	}
	if now-l.launched > longestLaunch {
		l.loop.Stop(fmt.Errorf("the run did not begin within %v: %s", longestLaunch, state))
	}
	l.sayNowAndThen(state)
	l.loop.At(now+lookEvery, l.look)
}

// warmUp is how long after their leaders' first word the sites take to promise anything.
func (l *launcher) warmUp() time.Duration {
	abstains := func(s plan.Site) bool { return s.Control == plan.Permit && l.Timeline.Remote(&s) }
	for _, s := range l.stations {
		if slices.ContainsFunc(s.Zones, func(z *plan.Zone) bool { return slices.ContainsFunc(z.Sites, abstains) }) {
			return site.AbstainFor
		}
	}
	return 0
}

// Begin sets the scenario going.
func (l *launcher) Begin(zero time.Duration) {
	if l.zero != node.Never {
		return
	}
	l.zero = zero
	for _, s := range l.stations {
		s.Post(func() {
			if s.followCopies(zero, l.Timeline.Failures(s.Station)); l.Zero == 0 {
				s.enter(func() { s.world.Begin(zero) })
			}
		})
	}
	if l.trainer != nil {
		l.trainer.launcher.Store(l)
		l.trainer.ready()
		return
	}
	length := l.Timeline.Scenario.Duration
	l.loop.At(zero, l.startMeter)
	every := min(max(length/12, time.Second).Round(time.Second), 30*time.Second)
	for played := every; played < length; played += every {
		if zero+played > host.Now() {
			l.loop.At(zero+played, func() { l.progress(played) })
		}
	}
	l.loop.At(zero+length, func() {
		cost := l.stopMeter()
		l.loop.At(host.Now()+timeline.RunOut+linger, func() {
			l.weigh(&cost)
			l.log.Add(&history.Record{At: host.Now(), Kind: history.Spent, Cost: &cost})
			var unfinished error
			for _, s := range l.stations {
				s.call(func() { unfinished = cmp.Or(unfinished, s.world.Unfinished()) })
			}
			l.loop.Stop(unfinished)
		})
	})
}

func (l *launcher) progress(played time.Duration) {
	s := l.Timeline.Scenario
	l.Say("%s: %v of %v played; %d datagrams, %d failures injected", s.Name, played, s.Duration, l.sent().Messages, l.failures.Load())
}
