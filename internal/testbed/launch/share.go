// Package launch plays a scenario on real processes. It starts one machine's share of the nodes and
// of the simulated grid, does to them what the timeline says, and stops them all.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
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
	Control node.Control `json:"control,omitzero"`
	// Pack is the most relays and sites that share a process.
	Pack int `json:"pack"`
	// Command starts a process that calls rig.Main.
	Command []string `json:"-"`
	// Say prints a line of progress.
	Say func(format string, args ...any) `json:"-"`
}

// Machine is the computer that a share runs on, among any others.
type Machine interface {
	// Hosts reports whether a node runs here.
	Hosts(node.ID) bool
	// Listen is the address that a node binds here, and Address where any node is reached.
	Listen(node.ID) string
	Address(node.ID) string
	// Join calls begin, once, with the scenario's time zero, and hear with other machines' news.
	Join(loop *host.Loop, begin func(zero time.Duration), hear func(*rig.News)) error
	// Ready says that each relay here holds an epoch.
	Ready()
	// Tell passes on an agent's news to the machines that have other nodes of its substation.
	Tell(*rig.News)
}

// Share is one machine's part in a run.
type Share struct {
	Options
	Machine Machine
	// Timeline has the stations with a node on this machine.
	Timeline *timeline.Timeline
	Secret   Secret
	// Dir holds the stations' files, and Data the agents' disks.
	Dir, Data string
	Work      *Work
	// Zero is set if the scenario began in an earlier life of this share.
	Zero time.Duration
	// trainer is set on a training cluster, which has no end and keeps no history.
	trainer *trainer
}

// launcher is a share at play. All of it belongs to the loop's goroutine.
type launcher struct {
	*Share
	loop    *host.Loop
	log     *rig.Log
	tallies *rig.Tallies
	past    *aftermath

	members   map[node.ID]*member
	stations  []*station
	grids     []*process
	processes []*process
	// listening counts the grid processes that are ready.
	listening int

	launched, zero, said time.Duration
	started, ready       bool
	meter                meter
	upsets               int
}

// Play runs the share to the scenario's end, and leaves its raw history in the work folder. No
// process outlives it, however it ends.
func (s *Share) Play(ctx context.Context) (usage Usage, err error) {
	l := &launcher{Share: s, members: map[node.ID]*member{}, launched: host.Now(), zero: node.Never}
	if l.loop, err = host.NewLoop(); err != nil {
		return nil, err
	}
	defer l.loop.Close()
	if l.past, err = readAftermath(s.Work); err != nil {
		return nil, err
	}
	l.arrange()
	if err := cmp.Or(checkRoom(len(l.processes)), l.furnish(ctx)); err != nil {
		return nil, err
	}
	if l.log, err = rig.CreateLog(l.loop, l.newLog()); err != nil {
		return nil, err
	}
	defer l.log.Close()
	if l.tallies, err = rig.NewTallies(len(l.members)); err != nil {
		return nil, err
	}
	defer l.tallies.Close()
	defer l.killAll()
	defer context.AfterFunc(ctx, func() { l.loop.Post(func() { l.loop.Stop(errors.New("interrupted")) }) })()

	l.past.close(l.log)
	if s.Zero != 0 {
		l.begin(s.Zero)
	}
	if err := s.Machine.Join(l.loop, l.begin, l.observe); err != nil {
		return nil, err
	}
	l.startGrids()
	l.look()
	if err := l.loop.Run(); err != nil {
		return nil, err
	}
	return l.meter.usage, nil
}

func (l *launcher) newLog() string {
	if l.trainer != nil {
		return ""
	}
	return filepath.Join(l.Work.Dir, l.Work.newLog())
}

func (l *launcher) check(err error) {
	if err != nil {
		l.loop.Stop(err)
	}
}

// look follows the launch, until the scenario begins.
func (l *launcher) look() {
	if l.zero != node.Never {
		return
	}
	relays, holding, running := 0, 0, 0
	for _, m := range l.members {
		if m.id.Role() == node.RoleRelay {
			relays++
			holding += int(min(1, l.tallies.Slots[m.slot].Epoch.Load()))
		}
	}
	for _, p := range l.processes {
		running += min(1, p.pid)
	}
	now := host.Now()
	state := fmt.Sprintf("%d of %d processes run, and %d of %d relays hold an epoch", running, len(l.processes), holding, relays)
	if l.ready {
		state += "; waiting for other machines"
	} else if l.ready = holding == relays && l.started; l.ready {
		l.Say("%s, after %.1f s", state, (now - l.launched).Seconds())
		l.Machine.Ready()
		l.said = now
	}
	if now-l.launched > longestLaunch {
		l.loop.Stop(fmt.Errorf("the run did not begin within %v: %s", longestLaunch, state))
	}
	if now-max(l.said, l.launched) > 2*time.Second {
		l.Say("%s", state)
		l.said = now
	}
	l.loop.At(now+lookEvery, l.look)
}

// begin sets the scenario going.
func (l *launcher) begin(zero time.Duration) {
	if l.zero != node.Never {
		return
	}
	l.zero = zero
	for _, p := range l.grids {
		if p.pid != 0 {
			p.cable.Send(&rig.Order{Zero: zero})
		}
	}
	for _, s := range l.stations {
		s.begin()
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
			l.loop.Stop(nil)
		})
	})
}

func (l *launcher) progress(played time.Duration) {
	s := l.Timeline.Scenario
	l.Say("%s: %v of %v played; %d datagrams, %d failures injected", s.Name, played, s.Duration, l.traffic().Messages-l.meter.before.Messages, l.upsets)
}
