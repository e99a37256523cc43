// Package timeline draws everything that happens in a scenario from its seed. Each
// substation has a stream of its own, which does not depend on what the system does or on
// which other streams are read.
package timeline

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// Action is one thing that happens. Exactly one of its pointers is set: an Order or a Failure
// is for the world, and the others are for its grid.
type Action struct {
	// At counts from the scenario's start.
	At       time.Duration
	Site     *SiteChange
	Load     *LoadChange
	Transfer *Transfer
	Opening  *Opening
	Fault    *Fault
	Order    *Order
	Failure  *Failure
}

// SiteChange gives what a site would now do if nothing held it back.
type SiteChange struct {
	// Site indexes the plan's sites.
	Site   int
	Status plan.Status
}

// LoadChange gives the substation's load, as a share of its peak, and its source voltage.
type LoadChange struct {
	Share, SourcePU float64
	// Outages counts the events that have taken one of its transformers.
	Outages int
}

// Transfer asks for one of the substation's load transfers, and for its return after For.
type Transfer struct {
	// Pick chooses among the transfers whose feeders are free, from 0 up to 1.
	Pick   float64
	For    time.Duration
	ByHand bool
	// Returns has an island's own controller close its boundary at the end, with no permit.
	Returns bool
	// Restores picks among the ties that restore a feeder. Island, if set, is the switch that is asked.
	Restores bool
	Island   node.ID
}

// Order is an operator's, for a zone's mode.
type Order struct {
	Zone int
	Mode string
	// Standing is set if it is about a standing order.
	Standing *Standing
}

// Standing gives such an order, or cancels it.
type Standing struct {
	// Number names the order, within one stream.
	Number int
	Cancel bool
	// From and Until are its start and its end, or 0 if it has none.
	From, Until time.Duration
}

// Opening is a relay's breaker opened by hand, and closed again after For.
type Opening struct {
	// Pick chooses among the substation's relays, from 0 up to 1.
	Pick float64
	For  time.Duration
}

// Fault is a short circuit. Its fields are even draws from 0 up to 1, which the simulated
// grid turns into a line, a type and a resistance.
type Fault struct {
	Place, Type, Resistance float64
	// An aimed fault waits up to Patience for a relay to change group, and Lag then places it
	// in a short window after that. Others have no Patience.
	Patience time.Duration
	Lag      float64
}

// Failure is the start or the end of a fault of a node, its disk, its clock or the network.
type Failure struct {
	// Number pairs an end with its start, within one stream.
	Number int
	End    bool
	Event  *scenario.Event
	// Node is zero for a network event. For a leader or a zone it is any of the zone's agents.
	Node node.ID
	// Direction is empty unless a partition is one-way.
	Direction scenario.Direction
	// Reckless says that the event asks for more lost disks than a minority of every zone.
	Reckless bool
}
