// Package scenario reads the file that says what the test bed plays: a grid, a network and
// a list of events.
package scenario

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// Scenario is a checked scenario file. Times count from the moment when every relay holds
// its first epoch.
type Scenario struct {
	// Path is the file that it came from.
	Path      string
	Name      string
	Seed      uint64
	Duration  time.Duration
	Grid      Grid
	Network   Network
	Events    []Event
	Operation Operation
}

// Grid names a grid file or gives the shape of a generated utility. A zero setting leaves
// the default, or what the grid file says.
type Grid struct {
	// File and Plan are resolved against the scenario's folder. Plan is a ready plan for the grid.
	File, Plan string

	Feeders, Relays, Sites int
	Seed                   uint64
	NoTies                 bool

	Groups, Agents    int
	SwitchTime, Dwell time.Duration
	DailySwitches     int
	Control, Gateway  string
	Scheme            planner.Scheme
}

// Network is how every link behaves, one way.
type Network struct {
	Delay time.Duration `json:"delay_ns,omitempty"`
	// Jitter is the most that is added to Delay, evenly at random.
	Jitter time.Duration `json:"jitter_ns,omitempty"`
	// Loss, Duplicate and Reorder are shares of all datagrams.
	Loss      float64 `json:"loss,omitempty"`
	Duplicate float64 `json:"duplicate,omitempty"`
	Reorder   float64 `json:"reorder,omitempty"`
}

// Kind is a kind of event.
type Kind string

// The kinds.
const (
	Churn        Kind = "churn"
	CloudFront   Kind = "cloud_front"
	Day          Kind = "day"
	MassTrip     Kind = "mass_trip"
	Switching    Kind = "switching"
	ShortCircuit Kind = "short_circuit"
	OpenSwitch   Kind = "open_switch"
	Outage       Kind = "outage"
	Kill         Kind = "kill"
	Pause        Kind = "pause"
	Wipe         Kind = "wipe"
	StaleDisk    Kind = "stale_disk"
	Partition    Kind = "partition"
	NetworkFault Kind = "network"
	Clock        Kind = "clock"
	SlowDisk     Kind = "slow_disk"
	FullDisk     Kind = "full_disk"
)

// Target says which nodes an event picks from.
type Target string

// The targets.
const (
	Leader Target = "leader"
	Agent  Target = "agent"
	Relay  Target = "relay"
	Site   Target = "site"
	Zone   Target = "zone"
)

// Direction says which datagrams a one-way partition loses, as the cut-off node sees them.
type Direction string

// The directions.
const (
	In  Direction = "in"
	Out Direction = "out"
)

// Event is one [[event]] table. Only the fields of its kind are set.
type Event struct {
	Kind Kind
	// For is the whole run if the file leaves it out. Every is 0 for an event that happens once.
	At, For, Every time.Duration

	Rate, Skew float64
	Sites      int
	// Trace is a cloud's output over time, as shares of the clear-sky output.
	Trace    []float64
	Fraction float64
	// ByHand closes ties without asking for a permit.
	ByHand bool
	// DuringSwitch is the share of faults that are aimed at a feeder in mid-switch.
	DuringSwitch float64

	Target     Target
	Count      int
	SameFeeder bool
	OneWay     bool
	// AgentsOnly cuts an agent off from its fellows, and leaves it its relays and sites.
	AgentsOnly bool
	// Direction is drawn from the seed if it is empty.
	Direction Direction
	Network   Network
	Step      time.Duration
	Drift     float64
	Delay     time.Duration
}
