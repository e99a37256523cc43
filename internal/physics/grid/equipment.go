package grid

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Feeder is a tree of relays, and one zone of the running system.
type Feeder struct {
	Name string `toml:"name"`
	// Substation is a label. What is connected to what follows from the lines.
	Substation string `toml:"substation,omitempty"`
	Agents     int    `toml:"agents"`
}

// MaxGroups is the most setting groups that a relay may have.
const MaxGroups = 64

// Relay is a relay with its breaker, a recloser or a fuse. It sits at the end of its line
// that is nearer the source in the normal topology, and forward is into the line.
// A line has at most one.
type Relay struct {
	Name   string `toml:"name"`
	Feeder int    `toml:"-"`
	Line   int    `toml:"-"`
	// AtTo puts it at the line's To end.
	AtTo bool `toml:"at_to,omitempty"`
	// CTRatio is primary amps for each secondary amp.
	CTRatio float64 `toml:"ct_ratio"`
	// Groups is how many setting groups it has. With 1, the planner sets it once.
	Groups int `toml:"groups"`
	// SwitchTime is how long it is blind when it changes group.
	SwitchTime time.Duration `toml:"-"`
	// Dwell is the least time on a group, and DailySwitches the most changes in 24 hours; 0 is no limit.
	Dwell         time.Duration `toml:"-"`
	DailySwitches int           `toml:"daily_switches,omitempty"`
	// Gateway is Watchdog or Plain for a relay that a gateway beside it switches.
	Gateway string `toml:"gateway,omitempty"`
	// Fixed holds the settings of a device that the planner must take as it is, such as a fuse.
	Fixed *protection.Settings `toml:"fixed,omitempty"`
}

// What a relay behind a gateway does when the gateway dies.
const (
	// Watchdog relays go to their default by themselves.
	Watchdog = "watchdog"
	// Plain relays stay on their group, so they cannot keep a deadline.
	Plain = "plain"
)

// Ends returns the bus at which the relay sits, and the one at the far end of its line.
func (g *Grid) Ends(relay int) (near, far int) {
	r := &g.Relays[relay]
	line := &g.Lines[r.Line]
	if r.AtTo {
		return line.To, line.From
	}
	return line.From, line.To
}

// Kind is what a site is.
type Kind string

// The kinds of site. All but Machine are inverters.
const (
	Solar   Kind = "solar"
	Wind    Kind = "wind"
	Battery Kind = "battery"
	Machine Kind = "machine"
)

// The controls of a site: whether it waits for a permit, counts at full size, or is believed.
const (
	Permit    = "permit"
	Nameplate = "nameplate"
	Report    = "report"
)

// Controls lists the controls.
func Controls() []string { return []string{Permit, Nameplate, Report} }

// InverterLimitPU is the usual limit of an inverter's current.
const InverterLimitPU = 1.2

// Site is a generator or a battery. Its place on the map is that of its bus.
type Site struct {
	Name string  `toml:"name"`
	Kind Kind    `toml:"kind"`
	Bus  int     `toml:"-"`
	KVA  float64 `toml:"kva"`
	// Control is Permit, Nameplate or Report.
	Control string `toml:"control"`
	// Leg is set for a single-phase site. Any other is three-phase and gives no zero sequence,
	// unless it is a machine with X0PU.
	Leg *Leg `toml:"leg,omitempty"`
	// KV is the rated voltage: line to line, or across Leg.
	KV float64 `toml:"kv"`

	// LimitPU is the most current that an inverter gives, as a multiple of its rated current.
	LimitPU float64 `toml:"limit_pu,omitempty"`
	// Support is set for an inverter that meets any fault with reactive current at its limit,
	// whatever its output. Any other holds its power until it reaches the limit.
	Support bool `toml:"support,omitempty"`

	// RPU and XPU are a machine's subtransient impedance on its own base. X0PU is its
	// zero-sequence reactance, or 0 if it is not grounded.
	RPU  float64 `toml:"r_pu,omitempty"`
	XPU  float64 `toml:"x_pu,omitempty"`
	X0PU float64 `toml:"x0_pu,omitempty"`
}

// Nodes lists the nodes that the site connects to.
func (s *Site) Nodes() []Node {
	if s.Leg != nil {
		return s.Leg[:]
	}
	return ThreePhase()
}

// RatedA is the site's current at full output and rated voltage.
func (s *Site) RatedA() float64 {
	if s.Leg != nil {
		return s.KVA / s.KV
	}
	return s.KVA / (math.Sqrt(3) * s.KV)
}

// Transfer is an allowed move of load from one feeder to another: line Open is isolated at
// both ends, and then the tie Close is put in service.
type Transfer struct {
	Name  string `toml:"name"`
	From  int    `toml:"-"`
	To    int    `toml:"-"`
	Open  int    `toml:"-"`
	Close int    `toml:"-"`
}
