// Package scenario reads the file that says what the test bed plays: a grid, a network and
// a list of events.
package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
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
	Links     Links `json:",omitzero"`
	Events    []Event
	Operation Operation
}

// Has reports whether any event is of a kind.
func (s *Scenario) Has(kind Kind) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Kind == kind })
}

// Wavers reports whether any hold does. Each remote site then has a second operator too.
func (s *Scenario) Wavers() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Wavers })
}

// Grid names a grid file or gives the shape of a generated utility. A zero setting leaves
// the default, or what the grid file says.
type Grid struct {
	// File and Plan are resolved against the scenario's folder. Plan is a ready plan for the grid.
	File, Plan string
	// Compare is no key: the commands that print a gain set it.
	Compare bool

	Feeders, Relays, Sites int
	Seed                   uint64
	NoTies, DeadTransfer   bool

	Groups, Agents int
	SwitchTime     time.Duration
	AcceptBlind    bool
	// These are nil if they are left out, since 0 has a meaning.
	Dwell            *time.Duration
	DailySwitches    *int
	Control, Gateway string
	Scheme           planner.Scheme
	EveryGroup       bool
	WriteBound       time.Duration
	Boot             *time.Duration

	// Mixed asks for the mixed utility, and the shares replace its own. Fused gives its laterals fuses.
	Mixed, Fused                bool
	FireRisk, Islands, Machines *float64

	// Remote is the share of sources that have no inverter. The rest is how an inverter behaves.
	Remote       float64
	Obey         time.Duration
	ReadsRestart bool
	// Shared is set if others may write to the inverters too.
	Shared bool
	// KeptOff lets a node keep its inverter off, as no gateway does. Relays then move over more of their ladders.
	KeptOff bool
}

// SiteSpec is how each inverter behaves.
func (g *Grid) SiteSpec() device.SiteSpec {
	return device.SiteSpec{WriteBound: 50 * time.Millisecond, Obey: g.Obey, OnlyRead: g.Shared || g.ReadsRestart, ReadsRestart: g.ReadsRestart}
}

// Network is how every link behaves, one way.
type Network = history.Network

// Links gives the shares of relays' and sites' nodes that are behind NAT, and that are on metered links.
type Links struct{ NAT, Metered float64 }

// NeedsSimulation returns an error if the scenario cannot be played on real processes.
func (s *Scenario) NeedsSimulation() error {
	if s.Links != (Links{}) {
		return fmt.Errorf("%s: [links] is played only in virtual time", s.Path)
	}
	return nil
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
	Mode         Kind = "mode"
	Island       Kind = "island"
	Restoration  Kind = "restoration"
	Machines     Kind = "machines"
	Hold         Kind = "hold"
	Kill         Kind = "kill"
	Pause        Kind = "pause"
	Wipe         Kind = "wipe"
	StaleDisk    Kind = "stale_disk"
	Partition    Kind = "partition"
	NetworkFault Kind = "network"
	Clock        Kind = "clock"
	SlowLink     Kind = "slow_link"
	SlowDisk     Kind = "slow_disk"
	FullDisk     Kind = "full_disk"
)

// The kinds that befall a device, whatever becomes of its node.
const (
	RestartDevice  Kind = "restart_device"
	LocalControl   Kind = "local_control"
	BadWrites      Kind = "bad_writes"
	LostReports    Kind = "lost_reports"
	StuckPickup    Kind = "stuck_pickup"
	DeadWatchdog   Kind = "dead_watchdog"
	DeviceClock    Kind = "device_clock"
	DropConnection Kind = "drop_connection"
	Bypass         Kind = "bypass"
	WrongSettings  Kind = "wrong_settings"
)

var deviceKinds = []Kind{RestartDevice, LocalControl, BadWrites, LostReports, StuckPickup, DeadWatchdog, DeviceClock, DropConnection, Bypass, WrongSettings}

// OfDevice says whether the event befalls a device.
func (k Kind) OfDevice() bool { return slices.Contains(deviceKinds, k) }

// The modes of a dead watchdog, and the mode of bad writes in which each write draws its own fate.
const (
	NeverFallsBack = "never_falls_back"
	IgnoresPulses  = "ignores_pulses"
	Mixed          = "mixed"
)

// Target says which nodes an event picks from.
type Target string

// The targets.
const (
	Leader Target = "leader"
	Agent  Target = "agent"
	// Follower is the next agent after the leader.
	Follower Target = "follower"
	Relay    Target = "relay"
	Site     Target = "site"
	Zone     Target = "zone"
	// Subject is the node of the record that an aimed event has waited for.
	Subject Target = "subject"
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
	// Draw is the place in a file, from 1, whose random draws it takes. With 0 it takes its own.
	Draw int
	// On aims a failure at a kind of record. It waits from At, for up to Wait, and begins Lag after the first.
	On        string
	Wait, Lag time.Duration

	Rate, Skew float64
	Sites      int
	// Trace is a cloud's output over time, as shares of the clear-sky output.
	Trace    []float64
	Fraction float64
	// Name is the mode that is ordered. For a failure, it is one that the targets' feeders must have.
	Name string
	// Stands makes that a standing order, and says what ends it. It starts Notice after it is given.
	Stands string
	Notice time.Duration
	// Planned has an island wait for its relays.
	Planned bool
	// ProcessOnly restarts a site's or a relay's node on a machine, and a clock, that run on.
	ProcessOnly bool
	// ByHand closes ties, or an island's boundary, without asking for a permit.
	ByHand bool
	// DuringSwitch is the share of faults that are aimed at a feeder in mid-switch.
	DuringSwitch float64

	Target     Target
	Count      int
	SameFeeder bool
	// Leased picks only among the relays that the plan leases.
	Leased bool
	// Unrelied picks only among those that are the primary of no ordered pair.
	Unrelied bool
	// Only picks the agent at one place in each zone, from 1, and Except passes over the follower at one.
	Only, Except int
	// Forgotten has the operator leave a bypassed relay out of an order to begin.
	Forgotten bool
	// Doubted has a relay that cannot be read go on answering, and taking writes.
	Doubted bool
	// Restarts has an inverter that cannot be reached come back with no limit.
	Restarts bool
	// Fenced leaves the relays their fences against a stranded write, unless another event takes them for the whole run.
	Fenced bool
	OneWay bool
	// AgentsOnly cuts an agent off from its fellows, and leaves it its relays and sites.
	AgentsOnly bool
	// FieldOnly does the opposite.
	FieldOnly bool
	// Wordy gives a hold the longest name and reason.
	Wordy bool
	// Wavers has the crew of a hold go from one operator to the other.
	Wavers bool
	// Direction is drawn from the seed if it is empty.
	Direction Direction
	Network   Network
	Step      time.Duration
	Drift     float64
	Delay     time.Duration
	// By is the crew by whose name a hold is placed and lifted. Without one it has an ID of its own.
	By string
	// Mode is the way in which writes or a watchdog fail, or the mode whose default a person chooses.
	Mode string
	// Group is a person's choice at a relay's panel. It is drawn from the seed if it is 0.
	Group int
}

// LosesDisk says whether an agent comes back from such an event without what it had saved.
func (k Kind) LosesDisk() bool { return k == Wipe || k == StaleDisk }
