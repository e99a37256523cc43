package timeline

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// StaleAge is the least age of the copy to which a disk is rolled back.
const StaleAge = 5 * time.Second

// Verb is what a driver does to a node.
type Verb string

// The verbs. A node is killed only while it runs or is paused, and so on: the Director
// takes care of upsets that overlap.
const (
	Kill  Verb = "kill"
	Start Verb = "start"
	// Wipe empties a dead node's disk, and RollBack replaces it with a copy at least
	// StaleAge old, or empties it if there is none.
	Wipe     Verb = "wipe"
	RollBack Verb = "roll_back"
	Pause    Verb = "pause"
	Resume   Verb = "resume"
	// Impair says that the node's Impairment has changed. It may be dead or paused.
	Impair Verb = "impair"
)

// Order is one step of an upset.
type Order struct {
	Node node.ID
	Verb Verb
}

// Director turns one substation's upsets into orders.
type Director struct {
	station *Station
	network scenario.Network
	// inForce has each upset's Node resolved, oldest first.
	inForce []Upset
	leaders map[int]leadership
	// amnesic holds the agents whose disk was lost or rolled back, until they recover.
	amnesic map[node.ID]bool
}

type leadership struct {
	agent node.ID
	term  uint64
}

// NewDirector starts with every node running on the scenario's network.
func NewDirector(station *Station, network scenario.Network) *Director {
	return &Director{station: station, network: network, leaders: map[int]leadership{}, amnesic: map[node.ID]bool{}}
}

// Observe takes in what agents emit. Only Elected and Recovered matter.
func (d *Director) Observe(id node.ID, event node.Event) {
	switch e := event.(type) {
	case node.Elected:
		if e.Term >= d.leaders[id.Zone()].term {
			d.leaders[id.Zone()] = leadership{id, e.Term}
		}
	case node.Recovered:
		// News from before a kill may arrive after it.
		if !d.state(id).dead {
			delete(d.amnesic, id)
		}
	}
}

// Apply returns the orders for an upset, and its record, which the driver stamps. A leader
// is the agent last elected. A lost disk that would leave a zone without a majority of
// sound ones becomes a plain kill, unless the upset is Reckless.
func (d *Director) Apply(u Upset) (history.Record, []Order) {
	started := slices.IndexFunc(d.inForce, func(other Upset) bool { return other.Number == u.Number })
	if u.End {
		u = d.inForce[started]
		u.End = true
	} else {
		u = d.resolve(u)
	}
	before := d.state(u.Node)
	if u.End {
		d.inForce = slices.Delete(d.inForce, started, started+1)
	} else {
		d.inForce = append(d.inForce, u)
	}
	record := d.record(u)
	return record, d.orders(u, record.Failure.Nodes, before)
}

func (d *Director) record(u Upset) history.Record {
	failure := &history.Failure{
		Kind: string(u.Event.Kind), Nodes: []node.ID{u.Node}, Direction: string(u.Direction), AgentsOnly: u.Event.AgentsOnly,
		Network: history.Network(u.Event.Network), Step: u.Event.Step, Drift: u.Event.Drift,
	}
	failure.Delay += u.Event.Delay
	switch {
	case u.Node == 0:
		failure.Nodes = d.station.Nodes()
	case u.Event.Target == scenario.Zone:
		failure.Nodes = agents(d.station.Zone(u.Node.Zone()))
	}
	if u.End {
		return history.Record{Kind: history.Heal, ID: u.Number, Failure: failure}
	}
	return history.Record{Kind: history.Inject, ID: u.Number, Failure: failure}
}

func (d *Director) resolve(u Upset) Upset {
	if u.Node.Role() != node.RoleAgent {
		return u
	}
	if leader, known := d.leaders[u.Node.Zone()]; known && u.Event.Target == scenario.Leader {
		u.Node = leader.agent
	}
	if !losesDisk(u.Event.Kind) {
		return u
	}
	if d.CanLoseDisk(u.Node) || u.Reckless {
		d.amnesic[u.Node] = true
		return u
	}
	spared := *u.Event
	spared.Kind = scenario.Kill
	u.Event = &spared
	return u
}

// CanLoseDisk reports whether an agent's zone has a majority of sound disks without it.
func (d *Director) CanLoseDisk(id node.ID) bool {
	agents, sound := d.station.Zone(id.Zone()).Agents, 0
	for i := range agents {
		if other := node.Agent(id.Zone(), i); other != id && !d.amnesic[other] {
			sound++
		}
	}
	return sound >= node.Majority(agents)
}

func losesDisk(kind scenario.Kind) bool { return kind == scenario.Wipe || kind == scenario.StaleDisk }

func (d *Director) orders(u Upset, targets []node.ID, before runState) (orders []Order) {
	order := func(due bool, verb Verb) {
		if due {
			orders = append(orders, Order{u.Node, verb})
		}
	}
	switch kind := u.Event.Kind; kind {
	case scenario.Kill, scenario.Wipe, scenario.StaleDisk, scenario.Pause:
		after := d.state(u.Node)
		order(after.dead && !before.dead, Kill)
		order(kind == scenario.Wipe && !u.End, Wipe)
		order(kind == scenario.StaleDisk && !u.End, RollBack)
		order(before.dead && !after.dead, Start)
		order(after.paused && !before.paused, Pause)
		order(before.paused && !after.paused && !after.dead, Resume)
	default:
		for _, id := range targets {
			orders = append(orders, Order{id, Impair})
		}
	}
	return orders
}

// runState is what the upsets in force make of a process. A dead one is not paused.
type runState struct{ dead, paused bool }

func (d *Director) state(id node.ID) (s runState) {
	for _, u := range d.inForce {
		if u.Node == id {
			s.dead = s.dead || u.Event.Kind == scenario.Kill || losesDisk(u.Event.Kind)
			s.paused = s.paused || u.Event.Kind == scenario.Pause
		}
	}
	s.paused = s.paused && !s.dead
	return s
}

// Impairment returns what a node suffers now. A driver gives it to each node at its start.
// Of upsets that overlap, cuts and clock steps add up; otherwise the latest counts.
func (d *Director) Impairment(id node.ID) equipment.Impairment {
	m := equipment.Impairment{Network: d.network}
	for _, u := range d.inForce {
		if !u.reaches(id) {
			continue
		}
		switch e := u.Event; e.Kind {
		case scenario.NetworkFault:
			m.Network = e.Network
		case scenario.Partition:
			cut := equipment.CutAll
			if e.Target == scenario.Zone {
				cut = equipment.CutOutsiders
			} else if e.AgentsOnly {
				cut = equipment.CutAgents
			}
			if u.Direction != scenario.Out {
				m.In |= cut
			}
			if u.Direction != scenario.In {
				m.Out |= cut
			}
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

func (u *Upset) reaches(id node.ID) bool {
	wholeZone := u.Event.Target == scenario.Zone && id.Role() == node.RoleAgent && id.Zone() == u.Node.Zone()
	return u.Node == 0 || u.Node == id || wholeZone
}
