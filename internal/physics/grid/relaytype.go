package grid

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// RelayType is what a make of relay offers. The zero value of each field is the worst that a
// relay may do. Relays share a type, so it never changes.
type RelayType struct {
	// Name is what relays call it.
	Name string `toml:"name"`
	// Curves lists each `curve` that it offers, with the range of its multiplier or dial as `tms`. It is required.
	Curves []CurveRange `toml:"curves"`
	// PickupA is the range of an element's pickup, in secondary amps. It is required; `default` has 0.05 to 25.
	PickupA Range `toml:"pickup_a"`
	// StageA is the range of a stage's pickup, in secondary amps; `default` has 0.05 to 200.
	StageA Range `toml:"stage_a,omitempty"`
	// DelayS is the range of a stage's delay, and of the longest operate time; `default` has up to 200.
	DelayS Range `toml:"delay_s,omitempty"`
	// Stages counts the definite-time stages of an element. Left out, it has none; `default` has 2.
	Stages int `toml:"stages,omitempty"`
	// LongestTime says whether an element has `backstop_s`, as those of `default` do.
	LongestTime bool `toml:"longest_time,omitempty"`
	// TimeAdder says whether an element has `adder_s`. Those of `default` do not.
	TimeAdder bool `toml:"time_adder,omitempty"`
	// FlatAt is the multiple of pickup from which its curves are flat. Left out, as in `default`, it may be anywhere from 20 to 50.
	FlatAt float64 `toml:"flat_at,omitempty"`
	// FlatUpTo is set only by Spec, for a relay whose flat point is known to lie between FlatAt and this.
	FlatUpTo float64 `toml:"-" json:"-"`
	// Reset is "instant", as in `default`, or "disk" if a curve runs back slowly. Left out, it may be either.
	Reset protection.Reset `toml:"reset,omitempty"`
	// Directional says whether it can tell direction, as `default` can.
	Directional bool `toml:"directional,omitempty"`
	// Groups is how many setting groups it has. Left out, it has 1; `default` has 6.
	Groups int `toml:"groups,omitempty"`
	// Blind is how long it trips nothing when it changes group.
	Blind time.Duration `toml:"-"`

	// WriteBound is W: a write takes effect within it, or never.
	WriteBound time.Duration `toml:"-"`
	// Boot is the least time from power-up until it can trip.
	Boot time.Duration `toml:"-"`
	// PowerUp is the group that it starts on: "default", as in `default`, or "last". Left out, it is not taken to start on its default.
	PowerUp string `toml:"power_up,omitempty"`
	// Heartbeat says whether it has the logic to fall back when its pulses stop, as `default` has.
	Heartbeat bool `toml:"heartbeat,omitempty"`
}

// The group that a relay is on when it powers up.
const (
	OnDefault = "default"
	OnLast    = "last"
)

// What a type in a file is taken to have if it does not say.
const (
	worstBlind      = time.Second
	worstWriteBound = 5 * time.Second
)

// longestWriteBound covers a relay that takes 10 s to answer, and as long again to change group.
const longestWriteBound = 30 * time.Second

// CurveRange is a curve that a type offers, with its multipliers or dials.
type CurveRange struct {
	Curve protection.Curve `toml:"curve"`
	// Table is set if the curve is not built in.
	Table *protection.Table `toml:"-"`
	TMS   Range             `toml:"tms"`
}

// The names of the built-in types.
const (
	DefaultTypeName   = "default"
	WideRangeTypeName = "wide-range"
)

var defaultType, wideRangeType = builtInTypes()

// DefaultType is a common numerical feeder relay, and the type of any relay that names none.
func DefaultType() *RelayType { return defaultType }

// WideRangeType takes any setting, and goes flat at 30 times pickup.
func WideRangeType() *RelayType { return wideRangeType }

// Two types are built in. `wide-range` is `default` with any multiplier or pickup, and with curves that go flat at 30 times pickup.
//
//reference:grid Relay types
func builtInTypes() (usual, wide *RelayType) {
	offer := func(tms Range, curves ...protection.Curve) []CurveRange {
		return each(curves, func(c protection.Curve) CurveRange { return CurveRange{Curve: c, TMS: tms} })
	}
	usual = &RelayType{
		Name: DefaultTypeName,
		Curves: slices.Concat(
			offer(Range{0.05, 1, 0.01}, protection.IECStandard, protection.IECVery, protection.IECExtreme, protection.IECLong),
			offer(Range{0.05, 15, 0.01}, protection.IEEEModerate, protection.IEEEVery, protection.IEEEExtreme),
			offer(Range{0.5, 15, 0.01}, protection.USCurves()...),
			offer(Range{Min: 0.01, Max: 200}, protection.Definite)),
		PickupA: Range{Min: 0.05, Max: 25}, StageA: Range{Min: 0.05, Max: 200}, DelayS: Range{Max: 200},
		Stages: 2, LongestTime: true, Reset: protection.Instant, Directional: true, Groups: 6, Blind: 4 * time.Millisecond,
		WriteBound: 50 * time.Millisecond, Boot: 5 * time.Second, PowerUp: OnDefault, Heartbeat: true,
	}
	wide = new(*usual)
	anything := Range{Max: 1e6}
	wide.Name, wide.FlatAt, wide.Stages, wide.Groups = WideRangeTypeName, protection.MaxMultiple, 16, MaxGroups
	wide.Curves = offer(anything, slices.Concat(protection.Curves(), protection.USCurves(), []protection.Curve{protection.Definite})...)
	wide.PickupA, wide.StageA, wide.DelayS = anything, anything, anything
	return usual, wide
}

// TypeNamed finds one of the grid's types or a built-in one. It is nil if there is none.
func (g *Grid) TypeNamed(name string) *RelayType {
	for _, t := range slices.Concat(g.RelayTypes, []*RelayType{defaultType, wideRangeType}) {
		if t.Name == name {
			return t
		}
	}
	return nil
}

// TypeOf is the type that a relay has, or will take when its grid is read.
func (g *Grid) TypeOf(r *Relay) *RelayType {
	return cmp.Or(r.Type, g.TypeNamed(g.DefaultType), defaultType)
}

// Leasable says whether a relay of the type comes back to its default by itself, whatever fails.
func (t *RelayType) Leasable() bool { return t.Heartbeat && t.PowerUp == OnDefault && t.Groups > 1 }

// Spec is the relay's type, with what the relay's own keys say in place of the type's.
func (r *Relay) Spec() RelayType {
	spec := *cmp.Or(r.Type, defaultType)
	if r.Type == nil && r.Gateway != "" {
		// This is a real device, of which no one has stated more than that its gateway's commands take 100 ms.
		spec.WriteBound, spec.Boot = 100*time.Millisecond, 0
	}
	spec.Groups, spec.Blind = r.Groups, r.SwitchTime
	spec.Heartbeat = spec.Heartbeat && r.Gateway != Plain
	spec.Directional = spec.Directional && !r.NonDirectional
	if r.Fixed != nil {
		spec.Groups, spec.Heartbeat, spec.Directional = 1, false, spec.Directional && !r.Fixed.Fuse
		if r.Type == nil {
			spec.Reset = ""
		}
	} else if r.InService != nil {
		for trips := range r.InService.FastShots() + 1 {
			shot := r.InService.Shot(trips)
			for _, e := range shot.Elements() {
				spec.allowFlatAt(e.FlatAt)
			}
		}
	}
	return spec
}

// flatBand is the least and the most multiple of pickup from which the type's curves may be flat.
func (t *RelayType) flatBand() (least, most float64) {
	if t.FlatAt == 0 {
		return protection.LeastFlat, protection.MostFlat
	}
	return t.FlatAt, max(t.FlatAt, t.FlatUpTo)
}

// If `in_service` has a `flat_at` that the relay's type does not allow, every group is proven for both, and for all between.
//
//reference:grid Relay types
func (t *RelayType) allowFlatAt(multiple float64) {
	if least, most := t.flatBand(); multiple != 0 && (multiple < least || multiple > most) {
		t.FlatAt, t.FlatUpTo = min(least, multiple), max(most, multiple)
	}
}

// Stamp returns settings as they behave on the type: where they go flat, how they reset, and
// whether they tell direction. Every group must pass through it before it is graded.
func (t *RelayType) Stamp(s protection.Settings) protection.Settings {
	s.Fuse = s.Fuse || !t.Directional
	return s.Map(t.StampElement)
}

// WithPoints gives an element the points that the type has for its curve, if it offers that.
func (t *RelayType) WithPoints(e protection.Element) protection.Element {
	if offer := t.Offer(e.Curve); offer != nil {
		e.Table = offer.Table
	}
	return e
}

// StampElement is Stamp for one element. One that states where it goes flat keeps that.
func (t *RelayType) StampElement(e protection.Element) protection.Element {
	if e.IsFuse() {
		return e
	}
	if t.Reset != protection.Instant {
		e.Reset = cmp.Or(t.Reset, protection.UnknownReset)
	}
	switch least, most := t.flatBand(); {
	case e.FlatAt != 0 || e.Table != nil || e.Curve == protection.Definite:
	case least < most:
		e.FlatAt, e.FlatUpTo = least, most
	case least != protection.MaxMultiple:
		e.FlatAt = least
	}
	return e
}
