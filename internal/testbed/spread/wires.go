package spread

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// A command is repeated after firstRepeat, and then ever more slowly. Once a wait would pass longestRepeat,
// its node is told that the outcome is unknown, as it is when a connection to a device breaks.
const firstRepeat, longestRepeat = 20 * time.Millisecond, 2 * time.Second

// exchange is a command, its answer or a report, between a relay's node and a relay on another machine.
type exchange struct {
	Node node.ID `json:"node"`
	// Sent is when the command or the report first left, by its sender's clock. So it tells a repeat too.
	Sent    time.Duration  `json:"sent"`
	Command *world.Command `json:"command,omitzero"`
	Reply   world.Reply    `json:"reply,omitzero"`
}

// wires is what a machine remembers of exchanges. A node has one command under way at a time.
type wires struct {
	// asked has the unanswered command of each node here, and reported the time of its relay's last report.
	asked    map[node.ID]*exchange
	reported map[node.ID]time.Duration
	// done has the last command of each relay here, which turns into its answer.
	done map[node.ID]*exchange
	lags map[int]lag
}

func newWires() wires {
	return wires{asked: map[node.ID]*exchange{}, reported: map[node.ID]time.Duration{}, done: map[node.ID]*exchange{}, lags: map[int]lag{}}
}

// lag is the most that another machine's clock could be behind this one's, at a time.
type lag struct{ most, at time.Duration }

// with takes in a note that left at one time by that clock, and has arrived by another on this one.
func (l lag) with(left, arrived time.Duration) lag {
	most := arrived - left
	if l.at != 0 {
		most = min(most, l.most+time.Duration(driftAllowed*float64(arrived-l.at)))
	}
	return lag{most, arrived}
}

func (m *machine) findGrids(t *timeline.Timeline) {
	m.grids = map[int]int{}
	for _, station := range t.Stations {
		for _, zone := range station.Zones {
			m.grids[zone.Index] = m.Of(world.Starter(station))
		}
	}
}

func (m *machine) pass(to int, e *exchange) { m.send(to, note{Now: host.Now(), Device: e}) }

func (m *machine) Command(id node.ID, sent time.Duration, command world.Command) {
	m.wires.asked[id] = &exchange{Node: id, Sent: sent, Command: &command}
	m.insist(m.wires.asked[id], firstRepeat)
}

func (m *machine) insist(e *exchange, wait time.Duration) {
	switch {
	case m.wires.asked[e.Node] != e:
	case wait > longestRepeat:
		m.takeReply(&exchange{Node: e.Node, Sent: e.Sent})
	default:
		m.pass(m.grids[e.Node.Zone()], e)
		m.loop.At(host.Now()+wait, func() { m.insist(e, 2*wait) })
	}
}

func (m *machine) Report(id node.ID) {
	report := &exchange{Node: id, Sent: host.Now(), Reply: world.Reply{Report: true}}
	m.twice(func() { m.pass(m.Of(id), report) })
}

// takeCommand carries a command out once, however often it comes.
func (m *machine) takeCommand(n *note, now time.Duration) {
	w, e := &m.wires, n.Device
	w.lags[n.From] = w.lags[n.From].with(n.Now, now)
	switch last := w.done[e.Node]; {
	case last == nil || e.Sent > last.Sent:
		w.done[e.Node] = e
		m.launcher.Do(e.Node, e.Sent+w.lags[n.From].most, *e.Command, func(reply world.Reply) {
			e.Command, e.Reply = nil, reply
			m.pass(n.From, e)
		})
	case e.Sent == last.Sent && last.Command == nil:
		m.pass(n.From, last)
	}
}

func (m *machine) takeReply(e *exchange) {
	w := &m.wires
	switch asked := w.asked[e.Node]; {
	case e.Reply.Report && e.Sent > w.reported[e.Node]:
		w.reported[e.Node] = e.Sent
		m.launcher.Reply(e.Node, 0, e.Reply)
	case !e.Reply.Report && asked != nil && asked.Sent == e.Sent:
		delete(w.asked, e.Node)
		m.launcher.Reply(e.Node, e.Sent, e.Reply)
	}
}
