package launch

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// station is the world.Driver of one substation, on a loop and a goroutine of its own. Every machine
// that has some of its nodes plays all its failures, and acts on its own nodes, so no order ever
// crosses the network.
type station struct {
	*timeline.Station
	*service.Process
	launcher *launcher
	world    *world.World
	timer    *host.Timer
	log      *worker.Log
	// stopped is closed once the loop has stopped.
	stopped chan struct{}

	members map[node.ID]*member
	// processes are those that it owns.
	processes []*process
	// starter is nil on a machine that does not have the station's grid.
	starter *member
	// unadopted has the relays with no epoch yet whose nodes are here, if the grid is not.
	unadopted map[node.ID]bool
	// waiting counts those or the world's, for the launcher to read.
	waiting atomic.Int64
}

// member is a node of this machine.
type member struct {
	id      node.ID
	slot    int
	station *station
	process *process
	// launched is set once its turn to start has come. Until then orders change only the world.
	launched bool
	// node is the starter's, which runs on the station's own loop.
	node *service.Node
	// front is set for a device that is reached by a protocol.
	front *front
	// copies holds an agent's slots for each stale_disk failure to come, by its number.
	copies map[int][2][]byte
}

// open makes the station's world.
func (s *station) open() (err error) {
	l := s.launcher
	if s.Process, err = service.NewProcess(); err != nil {
		return err
	}
	s.timer = s.NewTimer(func() { s.enter(func() {}) })
	if s.log, err = worker.CreateLog(s.Loop, l.newLog()); err != nil {
		return err
	}
	config := world.Config{Timeline: l.Timeline, Station: s.Station, Control: l.Control, Away: s.starter == nil, Wakeful: len(l.Devices) > 0}
	if l.Zero == 0 {
		s.world, err = world.New(host.Now(), config, s)
	} else {
		s.world, err = world.Rejoin(host.Now(), l.Zero, l.past.last, l.past.left, config, s)
	}
	if err != nil {
		return err
	}
	s.awaitOwnRelays()
	s.waiting.Store(1)
	return s.emulate()
}

// run starts the nodes, and plays until the loop is stopped.
func (s *station) run() error {
	defer close(s.stopped)
	s.launchFrom(0)
	return s.Run()
}

// launchFrom starts the processes' nodes one by one, and lets the loop run in between.
func (s *station) launchFrom(i int) {
	s.enter(func() {
		if i < len(s.processes) {
			s.launch(s.processes[i])
			s.At(0, func() { s.launchFrom(i + 1) })
		} else if s.starter != nil {
			s.Obey(world.Order{Node: s.starter.id, Verb: world.Start})
		}
	})
}

func (s *station) close() {
	for _, m := range s.members {
		if m.front != nil {
			m.front.Close()
		}
		if m.node != nil {
			m.node.Close()
		}
	}
	if s.log != nil {
		s.log.Close()
	}
	if s.Process != nil {
		s.Close()
	}
}

func (s *station) check(err error) {
	if err != nil {
		s.Stop(err)
	}
}

// enter acts on the world at the present moment.
//
// The launcher holds each substation's grid and devices. So a relay protects, falls back and is recorded while its node is
// starved, paused or killed. Whatever fell due while the launcher waited for a core happens as of its own moment.
//
//reference:testbed Real processes
func (s *station) enter(act func()) { s.enterAt(host.Now(), act) }

func (s *station) enterAt(now time.Duration, act func()) {
	s.world.Advance(now)
	act()
	s.timer.Set(s.world.Due())
	s.waiting.Store(int64(s.world.Waiting() + len(s.unadopted)))
	s.check(s.world.Err)
}

// call is enter for another goroutine. It returns once that is done, or the loop has stopped.
func (s *station) call(act func()) {
	done := make(chan struct{})
	s.Post(func() {
		s.enter(act)
		close(done)
	})
	select {
	case <-done:
	case <-s.stopped:
	}
}

// on acts on a station's loop: at once if that is this one's, and otherwise soon, in the order of the calls.
func (s *station) on(other *station, act func()) {
	if other == s {
		act()
	} else {
		other.Post(act)
	}
}

// hear takes in what a node says.
func (s *station) hear(news *worker.News) {
	switch id := news.Node; {
	case news.Command != nil && s.starter == nil:
		s.launcher.loop.Post(func() { s.launcher.Machine.Command(id, news.Sent, *news.Command) })
	case news.Command != nil:
		s.do(id, news.Sent, *news.Command, func(r world.Reply) { s.send(&worker.Order{Node: id, Reply: &r, Sent: news.Sent}) })
	case news.Signal != nil:
		s.enter(func() { s.world.Signal(*news.Signal) })
	default:
		delete(s.unadopted, news.Event.Node)
		s.enter(func() { s.world.Observe(news.Event) })
		if news.Event.Kind != history.Adopted {
			s.launcher.loop.Post(func() { s.launcher.Machine.Tell(news.Event) })
		}
	}
}

// do gives a device a command as of its sending, so that the launcher's own wait for a core is not the device's.
//
// A write that comes by pipe counts from its sending, and is refused once W has passed. One that comes by a protocol counts
// from its arrival.
//
//reference:testbed Real processes
func (s *station) do(id node.ID, sent time.Duration, command world.Command, answer func(world.Reply)) {
	s.enterAt(sent, func() { s.world.Do(id, sent, command, answer) })
}

// send passes something to a node's process, if there is one.
func (s *station) send(o *worker.Order) {
	if p := s.members[o.Node].process; p.alive() {
		p.send(o)
	}
}

func (s *station) Add(r *history.Record) {
	switch {
	case r.Kind == history.Inject && !s.records(r.Failure):
		// One machine records a failure's start. Each records its end, in case that one is down by then.
		return
	case r.Kind == history.Inject:
		l, failure := s.launcher, r.Failure
		if l.failures.Add(1); l.Injected != nil {
			l.loop.Post(func() { l.Injected(failure) })
		}
		fallthrough
	case r.Kind == history.Heal:
		// These bear on processes, which get no order before now.
		r.At = host.Now()
	case r.Kind == history.Fault || r.Kind == history.Currents || r.Kind == history.Cleared:
		r.ID += s.launcher.past.lastFault
	}
	s.log.Add(r)
}

func (s *station) Tell(id node.ID, r world.Reply) {
	if m := s.members[id]; m == nil {
		s.launcher.loop.Post(func() { s.launcher.Machine.Report(id) })
	} else if f := m.front; f != nil {
		f.changed(s.world.Connected(id))
	} else {
		s.send(&worker.Order{Node: id, Reply: &r})
	}
}

func (s *station) Obey(o world.Order) {
	m := s.members[o.Node]
	if m == nil {
		return
	}
	if o.Verb == world.Rekey || o.Verb == world.Start && s.world.Setup(m.id).Replanned {
		s.check(s.furnish(m))
	}
	switch {
	case m == s.starter:
		// Later, since its machine uses the world.
		s.At(0, func() { s.check(s.runStarter(o.Verb)) })
	case o.Verb == world.Wipe || o.Verb == world.RollBack:
		s.replaceDisk(m, m.copies[o.Failure])
	case m.launched:
		s.carryOut(m, o)
	}
}

func (*station) Present() time.Duration { return host.Now() }

func (s *station) runStarter(verb world.Verb) error {
	m := s.starter
	if verb == world.Recondition || verb == world.Wake {
		if m.node != nil {
			m.node.Wake()
		}
		return nil
	}
	if m.node != nil && verb != world.Rekey {
		m.node.Close()
		m.node = nil
	}
	config, err := nodeconfig.Load(s.configFile(m.id))
	switch {
	case err != nil || verb == world.Kill:
		return err
	case verb == world.Rekey && m.node != nil:
		return service.Reload(m.node, config)
	case verb == world.Rekey:
		return nil
	}
	// A child that is being started holds the last starter's port, even for a moment after ForkExec has returned.
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		if m.node, err = service.Open(s.Process, config, nil); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		return err
	}
	s.world.Origin = time.Now().Add(-s.Present())
	return m.node.Start(entering{s, s.world.NewStarter(m.node.Setup, time.Now().Add(-host.Now()))})
}

// entering is a machine whose steps use the world.
type entering struct {
	*station
	node.Machine
}

func (e entering) Step(now node.Time) (next node.Time) {
	e.enter(func() { next = e.Machine.Step(now) })
	return next
}
