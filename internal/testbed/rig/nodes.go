package rig

import (
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/cable"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// NodeFolder holds each node's configuration and key, and each relay's model.
const NodeFolder = "nodes"

// nodes is a process that holds an agent, or relays and sites of one substation.
type nodes struct {
	*process
	grid    *cable.Cable
	tallies *Tallies
	random  *rand.Rand
	members map[node.ID]*member
	// fed is when the grid's cable was last drained.
	fed time.Duration
}

// member is one life of a node.
type member struct {
	*service.Node
	surroundings
	id      node.ID
	process *nodes
	transit transit
	// feed takes in what the grid sends. Agents have none.
	feed func(equipment.Feed)
	// stamp gives the time of an event that the machine emits.
	stamp func(node.Event) time.Duration
	// catchUp goes through what fell due while the process waited for a core. Only relays have one.
	catchUp func()
}

func (p *process) becomeNodes() (err error) {
	n := &nodes{process: p, members: map[node.ID]*member{}, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	p.obey = n.obey
	if n.tallies, err = mapTallies(talliesFD); err != nil || p.brief.Socket == "" {
		return err
	}
	fd, err := cable.Dial(p.brief.Socket)
	if err != nil {
		return err
	}
	// The launcher finds out by itself if the grid ends.
	n.grid, err = cable.Attach(p.Loop, fd, n.feed, func() {})
	return err
}

func (n *nodes) obey(o *Order) error {
	m := n.members[o.Node]
	if m != nil && m.catchUp != nil && !m.tally.Frozen() {
		m.catchUp()
	}
	if n.brief.Packed {
		n.log.Note(o.Verb, o.Node)
		n.tallies.Slots[o.Slot].Note(o.Verb)
	}
	switch {
	case o.Verb == timeline.Start:
		return n.start(o)
	case m == nil:
	case o.Verb == timeline.Kill:
		m.Close()
		delete(n.members, o.Node)
		n.Signal(equipment.Signal{Node: o.Node, At: host.Now(), Kind: equipment.Stopped})
	case o.Verb == timeline.Pause:
		m.Suspend()
	case o.Verb == timeline.Resume:
		return m.Resume()
	case o.Verb == timeline.Impair:
		m.impair(o.Impairment)
		m.Wake() // Its timers may now run at another rate.
	}
	return nil
}

func (n *nodes) start(o *Order) error {
	config, err := service.Load(filepath.Join(NodeFolder, service.FileName(o.Node)))
	if err != nil {
		return err
	}
	m := &member{id: o.Node, process: n, stamp: func(node.Event) time.Duration { return host.Now() }}
	m.tally = &n.tallies.Slots[o.Slot]
	m.transit.timer = n.NewTimer(m.release)
	m.impair(o.Impairment)
	if m.Node, err = n.Open(config, m); err != nil {
		return err
	}
	n.members[o.Node] = m
	m.Setup.Control, m.Setup.Outside = n.brief.Control, m
	m.Observe(m.record)
	switch o.Node.Role() {
	case node.RoleRelay:
		return m.startRelay()
	case node.RoleSite:
		return m.startSite()
	default:
		_, err = m.StartAgent(m)
		return err
	}
}

func (n *nodes) feed(f *equipment.Feed) {
	if m := n.members[f.Node]; m != nil {
		m.feed(*f)
		m.Wake()
	}
}

// readFeeds takes in the feeds that are in force by now, ahead of the loop's turn to read them.
func (n *nodes) readFeeds(now time.Duration) {
	if now-n.fed > lead/4 {
		n.fed = now
		n.grid.Drain()
	}
}

// Add and Signal make the process the equipment.Wiring of its models.
func (n *nodes) Add(r *history.Record) { n.log.Add(r) }

// Signal passes a model's signal to the grid.
func (n *nodes) Signal(s equipment.Signal) { n.grid.Send(&s) }

func (m *member) record(event node.Event) {
	if r, ok := history.FromEvent(m.stamp(event), m.id, event); ok {
		m.process.log.Add(&r)
	}
	switch e := event.(type) {
	case node.Adopted:
		m.tally.Epoch.Store(e.Epoch)
	case node.Elected:
		m.process.launcher.Send(&News{Node: m.id, Elected: e.Term})
	case node.Recovered:
		m.process.launcher.Send(&News{Node: m.id, Recovered: true})
	}
}
