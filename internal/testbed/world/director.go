package world

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// StaleAge is the least age of the copy to which a disk is rolled back.
const StaleAge = 5 * time.Second

// Verb is what a driver does to a node.
type Verb string

// The verbs. A node is killed only while it runs or is paused, and so on: the Director
// takes care of failures that overlap.
const (
	Kill  Verb = "kill"
	Start Verb = "start"
	// Wipe empties a dead node's disk, and RollBack replaces it with a copy at least
	// StaleAge old, or empties it if there is none.
	Wipe     Verb = "wipe"
	RollBack Verb = "roll_back"
	Pause    Verb = "pause"
	Resume   Verb = "resume"
	// Recondition says that the node's Conditions has changed. It may be dead or paused.
	Recondition Verb = "recondition"
	// Rekey says that the node's Setup has new keys. It may be dead.
	Rekey Verb = "rekey"
	// Wake asks for a step of the Starter.
	Wake Verb = "wake"
	// Alter says that what is wrong with the node's device has changed. No driver gets it.
	Alter Verb = "alter"
)

// Order is one step of a failure.
type Order struct {
	Node node.ID
	Verb Verb
	// Failure numbers the failure that takes a disk.
	Failure int
	// ProcessOnly is as in that failure's event.
	ProcessOnly bool
	// Whole says that the failure kills or pauses every node of the machine, and leaves their disks.
	Whole bool
}

// Record returns what a driver records just before it obeys, if anything.
func (o Order) Record(now time.Duration) (history.Record, bool) {
	kind, ok := recorded[o.Verb]
	return history.Record{At: now, Kind: kind, Node: o.Node}, ok && o.Node.Role() != node.RoleOperator
}

var recorded = map[Verb]history.Kind{Start: history.Start, Kill: history.Down, Pause: history.Pause, Resume: history.Resume}

// Director turns one substation's failures into orders.
type Director struct {
	station *timeline.Station
	network scenario.Network
	// inForce has each failure's Node resolved, oldest first.
	inForce []timeline.Failure
	leaders map[int]leadership
	stints  map[node.ID]stint
	// amnesic holds the agents whose disk was lost or rolled back, until they recover.
	amnesic map[node.ID]bool
}

type leadership struct {
	agent node.ID
	term  uint64
}

// NewDirector starts with every node running on the scenario's network.
func NewDirector(station *timeline.Station, network scenario.Network) *Director {
	return &Director{station: station, network: network, leaders: map[int]leadership{}, stints: map[node.ID]stint{}, amnesic: map[node.ID]bool{}}
}

// Observe takes in what agents record. Only Elected, Serves and Recovered matter.
func (d *Director) Observe(r *history.Record) {
	d.observeStint(r)
	switch id := r.Node; {
	case r.Kind == history.Elected && r.Term >= d.leaders[id.Zone()].term:
		d.leaders[id.Zone()] = leadership{id, r.Term}
	// News from before a kill may arrive after it.
	case r.Kind == history.Recovered && !d.State(id).Dead:
		delete(d.amnesic, id)
	}
}

// Apply returns the orders for a failure, and its record, which the driver stamps. A leader
// is the agent last elected. A lost disk that would leave a zone without a majority of
// sound ones becomes a plain kill, unless the failure is Reckless.
func (d *Director) Apply(f timeline.Failure) (history.Record, []Order) {
	started := slices.IndexFunc(d.inForce, func(other timeline.Failure) bool { return other.Number == f.Number })
	if f.End {
		f = d.inForce[started]
		f.End = true
	} else {
		f = d.resolve(f)
	}
	before := d.State(f.Node)
	if f.End {
		d.inForce = slices.Delete(d.inForce, started, started+1)
	} else {
		d.inForce = append(d.inForce, f)
	}
	record := d.record(f)
	return record, d.orders(f, record.Failure.Nodes, before)
}

func (d *Director) record(f timeline.Failure) history.Record {
	failure := &history.Failure{
		Kind: string(f.Event.Kind), Nodes: []node.ID{f.Node}, Direction: string(f.Direction), AgentsOnly: f.Event.AgentsOnly, FieldOnly: f.Event.FieldOnly,
		Network: f.Event.Network, Step: f.Event.Step, Drift: f.Event.Drift, Mode: f.Event.Mode,
	}
	failure.Delay += f.Event.Delay
	if f.Reckless && f.Event.Kind == scenario.StaleDisk {
		failure.Kind = string(scenario.Wipe) // a zone must take most disks that are put back for lost
	}
	switch {
	case f.Node == 0:
		failure.Nodes = d.station.Nodes()
	case f.Event.Target == scenario.Zone:
		failure.Nodes = node.Agents(d.station.Zone(f.Node.Zone()))
	}
	if f.End {
		return history.Record{Kind: history.Heal, ID: f.Number, Failure: failure}
	}
	return history.Record{Kind: history.Inject, ID: f.Number, Failure: failure}
}

func (d *Director) resolve(f timeline.Failure) timeline.Failure {
	if f.Node.Role() == node.RoleRelay {
		f.Node = d.victim(&f)
	}
	if f.Node.Role() != node.RoleAgent {
		return f
	}
	if leader, known := d.leaders[f.Node.Zone()]; known && f.Event.Target == scenario.Leader {
		f.Node = leader.agent
	}
	if f.Event.Target == scenario.Follower {
		f.Node = d.follower(f.Node.Zone(), f.Event.Except)
	}
	if !f.Event.Kind.LosesDisk() {
		return f
	}
	if d.CanLoseDisk(f.Node) || f.Reckless {
		d.amnesic[f.Node] = true
		return f
	}
	spared := *f.Event
	spared.Kind = scenario.Kill
	f.Event = &spared
	return f
}

// follower is the next agent after a zone's leader, other than the one at a place.
func (d *Director) follower(zone, except int) node.ID {
	agents := d.station.Zone(zone).Agents
	next := (d.leaders[zone].agent.Index() + 1) % agents
	if next+1 == except {
		next = (next + 1) % agents
	}
	return node.Agent(zone, next)
}

// CanLoseDisk reports whether an agent's zone has a majority of sound disks without it.
//
// The promises assume that at most a minority of a zone's disks are lost at once. So lost disks are spread over the zones, and
// a loss that would break the assumption by chance is carried out, and recorded, as a `kill`.
//
//reference:scenarios Failures of nodes
func (d *Director) CanLoseDisk(id node.ID) bool { return d.soundWithout(id.Zone(), id) }

func (d *Director) soundWithout(zone int, id node.ID) bool {
	agents, sound := d.station.Zone(zone).Agents, 0
	for i := range agents {
		if other := node.Agent(zone, i); other != id && !d.amnesic[other] {
			sound++
		}
	}
	return sound >= node.Majority(agents)
}

// Forgotten reports whether a zone has no majority of sound disks.
func (d *Director) Forgotten(zone int) bool { return !d.soundWithout(zone, 0) }

func (d *Director) orders(f timeline.Failure, targets []node.ID, before State) (orders []Order) {
	order := func(due bool, verb Verb) {
		if due {
			orders = append(orders, Order{f.Node, verb, f.Number, f.Event.ProcessOnly, f.Event.Target.Whole() && !f.Event.Kind.LosesDisk()})
		}
	}
	switch kind := f.Event.Kind; kind {
	case scenario.Kill, scenario.Wipe, scenario.StaleDisk, scenario.Pause:
		after := d.State(f.Node)
		order(after.Dead && !before.Dead, Kill)
		order(kind == scenario.Wipe && !f.End, Wipe)
		order(kind == scenario.StaleDisk && !f.End, RollBack)
		order(before.Dead && !after.Dead, Start)
		order(after.Paused && !before.Paused, Pause)
		order(before.Paused && !after.Paused && !after.Dead, Resume)
	default:
		verb := Recondition
		if kind.OfDevice() {
			verb = Alter
		} else if f.End && f.Node == 0 {
			targets = Nodes(d.station) // the starter may have restarted under this failure
		}
		for _, id := range targets {
			orders = append(orders, Order{Node: id, Verb: verb})
		}
	}
	return orders
}

// State is what the failures in force make of a process. A dead one is not paused.
type State struct{ Dead, Paused bool }

// State returns a node's state.
func (d *Director) State(id node.ID) (s State) {
	for _, f := range d.inForce {
		if f.Node == id {
			s.Dead = s.Dead || f.Event.Kind == scenario.Kill || f.Event.Kind.LosesDisk()
			s.Paused = s.Paused || f.Event.Kind == scenario.Pause
		}
	}
	s.Paused = s.Paused && !s.Dead
	return s
}

// Conditions returns what a node suffers now. A driver gives it to each node at its start.
// Of failures that overlap, cuts and clock steps add up; otherwise the latest counts.
func (d *Director) Conditions(id node.ID) Conditions {
	m := Conditions{Network: d.network}
	for _, f := range d.inForce {
		if !reaches(&f, id) {
			continue
		}
		switch e := f.Event; e.Kind {
		case scenario.NetworkFault:
			m.Network = e.Network
		case scenario.BadPath:
			m.Path = e.Mode
		case scenario.SlowLink:
			m.Network.Delay += e.Delay
		case scenario.Partition:
			cut := CutAll
			if e.Target == scenario.Zone || e.FieldOnly {
				cut = CutOutsiders
			} else if e.AgentsOnly {
				cut = CutAgents
			}
			m.cut(cut, f.Direction, e.Network.Loss)
		case scenario.Clock:
			if m.WallStep += e.Step; e.Drift != 0 {
				m.Drift = e.Drift
			}
		case scenario.SlowDisk:
			m.SyncDelay = e.Delay
		case scenario.FullDisk:
			m.DiskFull, m.SyncDelay = true, max(m.SyncDelay, e.Delay)
		default:
		}
	}
	return m
}

func reaches(f *timeline.Failure, id node.ID) bool {
	wholeZone := f.Event.Target == scenario.Zone && id.Role() == node.RoleAgent && id.Zone() == f.Node.Zone()
	return f.Node == 0 || f.Node == id || wholeZone
}
