package launch

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// copyAhead is how long before a stale_disk event the disk is copied.
const copyAhead = timeline.StaleAge + 250*time.Millisecond

// member is a node of this machine, and the state that the scenario wants it in.
type member struct {
	id           node.ID
	slot         int
	station      *station
	process      *process
	dead, paused bool
	// copies holds an agent's slots for each stale_disk upset to come, by its number.
	copies map[int][2][]byte
}

// station plays one substation's upsets. Every machine that has some of its nodes plays them all,
// and acts on its own nodes, so no order ever crosses the network.
type station struct {
	*timeline.Station
	launcher *launcher
	director *timeline.Director
	// home is set on the machine with its relays, its sites and its grid.
	home bool
	grid *process
}

func newStation(l *launcher, at *timeline.Station) *station {
	return &station{
		Station: at, launcher: l, director: timeline.NewDirector(at, l.Timeline.Scenario.Network),
		home: l.Machine.Hosts(node.Relay(at.Zones[0].Index, 0)),
	}
}

func (l *launcher) hear(news *rig.News) {
	if news.Listening {
		l.listening++
		return
	}
	if news.Drill != "" {
		l.trainer.note(news.Node.Zone(), news.Drill)
		return
	}
	l.observe(news)
	l.Machine.Tell(news)
}

func (l *launcher) observe(news *rig.News) {
	var event node.Event = node.Elected{Term: news.Elected}
	if news.Recovered {
		event = node.Recovered{}
	}
	for _, s := range l.stations {
		if s.Zone(news.Node.Zone()) != nil {
			s.director.Observe(news.Node, event)
		}
	}
}

func (s *station) begin() {
	s.follow(s.launcher.Timeline.Upsets(s.Station), 0, s.upset)
	s.follow(s.launcher.Timeline.Upsets(s.Station), copyAhead, s.copyDisks)
}

// follow acts on each of a stream's upsets, some time ahead of it.
func (s *station) follow(stream *timeline.Stream, ahead time.Duration, act func(u *timeline.Upset, at time.Duration)) {
	l := s.launcher
	for stream.Due() != node.Never {
		at := l.zero + stream.Due() - ahead
		if at > host.Now() {
			l.loop.At(at, func() { s.follow(stream, ahead, act) })
			return
		}
		act(stream.Take().Upset, at)
	}
}

func (s *station) upset(u *timeline.Upset, at time.Duration) {
	l := s.launcher
	record, orders := s.director.Apply(*u)
	// After a loss of power, the upsets of the earlier life are gone through only for their state.
	repeat := at <= l.past.last
	// One machine records the start. Each records the end, in case that one is down by then.
	targets := record.Failure.Nodes
	if ours := l.Machine.Hosts(targets[0]); !repeat && (ours || record.Kind == history.Heal) {
		record.At = host.Now()
		l.log.Add(&record)
		if record.Kind == history.Inject {
			l.upsets++
		}
	}
	for _, order := range orders {
		m := l.members[order.Node]
		switch {
		case m == nil:
		case order.Verb != timeline.Wipe && order.Verb != timeline.RollBack:
			if m.want(order.Verb); m.process.launched {
				l.carryOut(m, order.Verb)
			}
		case m.id.Role() == node.RoleAgent && !repeat:
			l.check(l.replaceDisk(m, m.copies[u.Number]))
		}
	}
	for i := 0; u.Event.Kind == scenario.StaleDisk && i < s.agentsOf(u.Node); i++ {
		if m := l.members[node.Agent(u.Node.Zone(), i)]; m != nil {
			delete(m.copies, u.Number)
		}
	}
}

func (m *member) want(verb timeline.Verb) {
	switch verb {
	case timeline.Start, timeline.Kill:
		m.dead, m.paused = verb == timeline.Kill, false
	case timeline.Pause, timeline.Resume:
		m.paused = verb == timeline.Pause
	default:
	}
}

// agentsOf counts the agents in the zone of an agent. No other node has a disk.
func (s *station) agentsOf(id node.ID) int {
	if id.Role() != node.RoleAgent {
		return 0
	}
	return s.Zone(id.Zone()).Agents
}

// copyDisks copies the whole zone's, since who will lead is not yet known. If it is too late for a
// copy that will be old enough, the disk comes back empty.
func (s *station) copyDisks(u *timeline.Upset, at time.Duration) {
	if u.End || u.Event.Kind != scenario.StaleDisk || at+copyAhead-host.Now() < timeline.StaleAge {
		return
	}
	l := s.launcher
	for i := range s.agentsOf(u.Node) {
		m := l.members[node.Agent(u.Node.Zone(), i)]
		if m == nil {
			continue
		}
		var slots [2][]byte
		for slot := range slots {
			var err error
			if slots[slot], err = os.ReadFile(filepath.Join(l.diskOf(m.id), disk.SlotFile(slot))); !errors.Is(err, fs.ErrNotExist) {
				l.check(err)
			}
		}
		if m.copies == nil {
			m.copies = map[int][2][]byte{}
		}
		m.copies[u.Number] = slots
	}
}

// replaceDisk leaves a dead agent with only these slots.
func (l *launcher) replaceDisk(m *member, slots [2][]byte) error {
	if m.process.dying {
		l.reap(m.process)
	}
	dir := l.diskOf(m.id)
	err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
	for slot, content := range slots {
		if content != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, disk.SlotFile(slot)), content, 0o600))
		}
	}
	return err
}
