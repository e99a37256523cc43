package grid

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Feeder is a tree of relays, and one zone of the running system.
type Feeder struct {
	// Name is unique among feeders.
	Name string `toml:"name"`
	// Substation is a label. What is connected to what follows from the lines.
	Substation string `toml:"substation,omitempty"`
	// Agents is how many agents keep its log: 3 or 5.
	Agents int `toml:"agents"`
	// FireRisk gives it a fast-trip mode.
	FireRisk bool `toml:"fire_risk,omitempty"`
	// Rural is a label, by which reports group feeders.
	Rural bool `toml:"rural,omitempty"`
}

// MaxGroups is the most setting groups that a relay may have.
const MaxGroups = 64

// Relay is a relay with its breaker, a recloser or a fuse. It sits at the end of its line
// that is nearer the source in the normal topology, and forward is into the line.
// A line has at most one.
type Relay struct {
	// Name is unique among relays.
	Name   string `toml:"name"`
	Feeder int    `toml:"-"`
	Line   int    `toml:"-"`
	// AtTo puts it at the line's `to` end.
	AtTo bool `toml:"at_to,omitempty"`
	// Type is nil if it names none. Spec says what it then offers.
	Type *RelayType `toml:"-"`
	// NonDirectional is set if it cannot tell direction although its type could, for want of voltages.
	NonDirectional bool `toml:"-"`
	// CTRatio is primary amps for each secondary amp.
	CTRatio float64 `toml:"ct_ratio"`
	// Groups is how many setting groups it has. With 1, the planner sets it once. With a `type` or a `default_type` it may be left out.
	Groups int `toml:"groups"`
	// SwitchTime is how long it is blind when it changes group.
	SwitchTime time.Duration `toml:"-"`
	// AcceptBlind lets it change mode although that blinds it for over 20 ms. A fault meanwhile may find less than the margin.
	AcceptBlind bool `toml:"accept_blind,omitempty"`
	// Dwell is the least time on a group; 0 is no limit.
	Dwell time.Duration `toml:"-"`
	// DailySwitches is the most changes of group in the last 24 hours that its node has run; 0 is no limit. It goes to a faster group
	// only if it could still climb back. The count outlasts restarts, so the node needs a data folder that can be written.
	DailySwitches int `toml:"daily_switches,omitempty"`
	// Gateway is "plain" for a relay without its type's heartbeat logic, and "watchdog" confirms that it has it. With this key and no
	// type, it counts as `default` with a `write_bound` of 100 ms and a `boot` of 0.
	Gateway string `toml:"gateway,omitempty"`
	// Fixed holds settings that the planner must take as they are. Only `feeder` and `line` are then needed.
	Fixed *protection.Settings `toml:"fixed,omitempty"`
	// InService holds the settings that it has now, with the keys of `fixed`. The planner keeps what it can prove of them. For a fixed
	// device, they are those that must be replaced.
	InService *protection.Settings `toml:"in_service,omitempty"`

	// BreakerS is the time from a trip until the current stops, or 0 for the 0.083 s that the margin allows for.
	BreakerS float64 `toml:"breaker_s,omitempty"`
	// OpenS makes it a recloser, with the time that it stays open before each reclosure, and
	// FastShots of its trips are fast. A fixed device has both in its settings.
	OpenS     []float64 `toml:"open_s,omitempty"`
	FastShots int       `toml:"fast_shots,omitempty"`
	// Fuses is "save" if its fast shots open before the fuses beyond it, or "blow" if every shot waits for them. It must be stated if
	// there are fast shots.
	Fuses string `toml:"fuses,omitempty"`
	// NoBackup, if set, is the reason for accepting that no relay sees all of this one's faults.
	NoBackup string `toml:"no_backup,omitempty"`
	// WaitS, if set, is the longest that the relays before this fuse wait for it. Only the planner sets it, in its own copy of a grid.
	WaitS float64 `toml:"-"`
}

// MapElements changes each element of its fixed settings, and of those in service. A copy of the relay keeps its own.
func (r *Relay) MapElements(change func(protection.Element) protection.Element) {
	if r.Fixed != nil {
		r.Fixed = new(r.Fixed.Map(change))
	}
	if r.InService != nil {
		r.InService = new(r.InService.Map(change))
	}
}

// UsualBreakerS is five cycles at 60 Hz.
const UsualBreakerS = 5.0 / 60

// SlowBreakerS is how much longer the relay's breaker takes than the margin allows for.
func (r *Relay) SlowBreakerS() float64 { return max(0, r.BreakerS-UsualBreakerS) }

// What a recloser's fast shots do about the fuses beyond it.
const (
	// SaveFuses lets them open before a fuse does, so that a passing fault costs no link.
	SaveFuses = "save"
	// BlowFuses has every shot wait for the fuses.
	BlowFuses = "blow"
)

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

// The kinds of site. All are inverters but Machine, and Wind with an XPU, which is type 3.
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
	// Name is unique among sites.
	Name string `toml:"name"`
	// Kind is "solar", "wind", "battery" or "machine". Wind with `x_pu` is of type 3, and feeds a fault as a machine does.
	Kind Kind `toml:"kind"`
	Bus  int  `toml:"-"`
	// KVA is its rating.
	KVA float64 `toml:"kva"`
	// Control is "permit", "nameplate" or "report".
	Control string `toml:"control"`
	// Leg is set for a single-phase site. Any other is three-phase and gives no zero sequence,
	// unless it is a machine with X0PU.
	Leg *Leg `toml:"-"`
	// KV is the rated voltage: line to line, or across its leg.
	KV float64 `toml:"kv"`

	// LimitPU is the most current that an inverter gives, as a multiple of its rated current.
	LimitPU float64 `toml:"limit_pu,omitempty"`
	// Support is set for an inverter that meets any fault with reactive current at its limit,
	// whatever its output. Any other holds its power until it reaches the limit.
	Support bool `toml:"support,omitempty"`

	// RPU and XPU are a machine's subtransient impedance on its own base. X0PU is its zero-sequence reactance, or 0 if it is not
	// grounded, and R0PU that resistance if it is not `r_pu`.
	RPU  float64 `toml:"r_pu,omitempty"`
	XPU  float64 `toml:"x_pu,omitempty"`
	R0PU float64 `toml:"r0_pu,omitempty"`
	X0PU float64 `toml:"x0_pu,omitempty"`

	// Trips is the protection that stops its own infeed.
	Trips protection.SourceTrips `toml:"trips,omitempty"`
}

// Rotating says whether the site feeds a fault as a voltage behind an impedance, as a machine
// and a type-3 wind farm do.
func (s *Site) Rotating() bool { return s.Kind == Machine || s.Kind == Wind && s.XPU != 0 }

// Island is what a grid-forming battery can supply once the Boundary line is isolated.
type Island struct {
	// Name is unique among islands, and is also that of its mode.
	Name     string `toml:"name"`
	Feeder   int    `toml:"-"`
	Boundary int    `toml:"-"`
	// Bus is the battery's.
	Bus int `toml:"-"`
	// KVA and KV are the battery's ratings.
	KVA float64 `toml:"kva"`
	KV  float64 `toml:"kv"`
	// The battery is a voltage behind RPU and XPU, to which it adds impedance until no phase carries more than LimitPU.
	RPU     float64 `toml:"r_pu,omitempty"`
	XPU     float64 `toml:"x_pu"`
	LimitPU float64 `toml:"limit_pu"`
	// X0PU is its grounding bank, which is connected only in the island.
	X0PU float64 `toml:"x0_pu"`
	// Trips is the battery's own protection.
	Trips protection.SourceTrips `toml:"trips,omitempty"`
	// Site names the site that the battery is while it follows the grid. With none it stands by, and gives nothing.
	Site string `toml:"site,omitempty"`
	// DeadTransfer says that it cannot synchronise with the grid, so it always parts and returns through an outage.
	DeadTransfer bool `toml:"dead_transfer,omitempty"`
}

// RatedA is the battery's rated current.
func (i *Island) RatedA() float64 { return i.KVA / (math.Sqrt(3) * i.KV) }

// NewIsland returns an island whose battery has the usual impedances, limit and trips.
func NewIsland(name string, feeder, boundary, bus int, kva, kv float64) Island {
	return Island{
		Name: name, Feeder: feeder, Boundary: boundary, Bus: bus, KVA: kva, KV: kv,
		RPU: 0.03, XPU: 0.15, LimitPU: InverterLimitPU, X0PU: 0.6,
		Trips: protection.SourceTrips{PhasePU: 1.1, PhaseS: 1, ResidualPU: 0.25, ResidualS: 1, UndervoltagePU: 0.8, UndervoltageS: 1},
	}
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
	// Name is unique among transfers, and is also that of any mode for it.
	Name  string `toml:"name"`
	From  int    `toml:"-"`
	To    int    `toml:"-"`
	Open  int    `toml:"-"`
	Close int    `toml:"-"`
	// Restoration marks one that the normal groups need not cover, since it has a mode of its own.
	Restoration bool `toml:"restoration,omitempty"`
}
