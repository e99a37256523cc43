// Package study is the coordination problem of one substation, with the network solved away:
// who backs up whom in each topology, and bounds on the currents that they see.
package study

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

const (
	// MarginS is how far a backup must trail its primary.
	MarginS = 0.3
	// BlindAllowance is the most blind time that every setting leaves room for.
	BlindAllowance = plan.BlindAllowance
	// Security is the least ratio of a threshold to the largest current that it must not reach.
	Security = 1.2
	// LeastDelayS is the fastest that the planner sets any element.
	LeastDelayS = plan.AtOnceS
	// Normal stands for the topology with no transfer in force.
	Normal = -1
)

// Kind is the phase element or the ground element.
type Kind int

// The kinds of element.
const (
	Phase Kind = iota
	Ground
)

// Kinds lists both kinds.
func Kinds() [2]Kind { return [2]Kind{Phase, Ground} }

func (k Kind) String() string { return [...]string{"phase", "ground"}[k] }

// Unit is one direction of one of the substation's relays: a phase and a ground element.
type Unit int

// UnitOf returns a direction of the relay at the given place in Part.Relays.
func UnitOf(relay int, reverse bool) Unit {
	if reverse {
		return Unit(2*relay + 1)
	}
	return Unit(2 * relay)
}

// Relay is the place in Part.Relays.
func (u Unit) Relay() int { return int(u / 2) }

// Reverse says whether the unit looks towards the normal source.
func (u Unit) Reverse() bool { return u%2 == 1 }

// Element returns the unit's element in a group. A device that is not directional has no reverse unit.
func (u Unit) Element(s *protection.Settings, kind Kind) *protection.Element {
	if u.Reverse() {
		return [2]*protection.Element{&s.ReversePhase, &s.ReverseGround}[kind]
	}
	return [2]*protection.Element{&s.Phase, &s.Ground}[kind]
}

// Study is one part of the grid.
type Study struct {
	Part *grid.Part
	// Anchors are nested envelopes over Part.Sites, at which groups are designed and the table
	// is exact. The last has every site at nameplate.
	Anchors []Anchor
	// Zones[site] are the feeders that each of Part.Sites reports to, in rising order.
	Zones [][]int
	// Duties[unit] has one duty for each topology that matters to the unit, the normal one first.
	Duties [][]Duty
	// Transfers are those of Part.Transfers that the duties cover.
	Transfers []int
	// Reaching are those that some duties allow for, though the unit's feeder is no party to them.
	Reaching []int
	// Reached[transfer][line] has a bit for each type of fault that some duty's Weakest stands for on
	// that line. Under a transfer it holds only the feeders that the transfer changes.
	Reached map[int]map[int]Types
	// Tight sets that of each need, for a topology that has no room for more.
	Tight bool
	// Counted says which of Part.Sites the bounds allow for.
	Counted []bool
	// Samples[unit] are typical faults in its own section.
	Samples [][]Sample
	// Work is what it took to solve the network.
	Work fault.Work
}

// Relay returns the grid's relay for a unit.
func (s *Study) Relay(u Unit) *grid.Relay { return &s.Part.Grid.Relays[s.Part.Relays[u.Relay()]] }

// Name names a unit for people.
func (s *Study) Name(u Unit) string {
	if u.Reverse() {
		return s.Relay(u).Name + " (reverse)"
	}
	return s.Relay(u).Name
}

// RelayNamed is the place in Part.Relays of the relay one of whose units has a name, or -1.
func (s *Study) RelayNamed(name string) int {
	for u := range Unit(2 * len(s.Part.Relays)) {
		if s.Name(u) == name {
			return u.Relay()
		}
	}
	return -1
}

// Top is the anchor with every site at nameplate.
func (s *Study) Top() int { return len(s.Anchors) - 1 }

// Duty is what one unit must do in one topology.
type Duty struct {
	// Transfer is the grid's transfer in force, or Normal. Under a transfer every site counts
	// at nameplate, so no bound has terms.
	Transfer int
	// Standing bounds what each element sees with no fault ahead of it: load, infeed, imbalance.
	Standing [2]*Bound
	// Fickle says that with a little less load, the phase element's would be as high at every anchor as at the last.
	Fickle bool
	// Rides are what else it must not trip on.
	Rides []Ride
	// Weakest are the faults that it must clear with the least current.
	Weakest []Weak
	// Links lead to the primaries that it backs up.
	Links []Link
}

// Link says how a backup's currents relate to a primary's, for any fault beyond the primary.
// There is one for each kind of the backup's elements.
type Link struct {
	Primary Unit
	// Kind is the backup's element, and Against the primary's that it is graded with. They
	// differ where the primary has no ground element.
	Kind, Against Kind
	// The backup sees at most Through, and at most Ratio times the primary's current plus Excess.
	Through, Excess *Bound
	Ratio           float64
	// Step is how far the backup's current can move when sites trip in mid-fault, with every site at nameplate.
	Step grading.Step
	// Turned marks a second link, for the weak faults in which sites turn the primary's current backwards.
	Turned bool
	// Lagging marks the turned link in which export takes the most lagging phase out of the primary's sector.
	Lagging bool
	// HeldAlike is set only on a copy: one whose headroom covers the dropout ratio, or one from Inheriting.
	HeldAlike bool
	// Saved is set for a fuse that the backup's fast shots need not wait for.
	Saved bool
	// Worst is the fault that gives the most current.
	Worst fault.Fault
}

// Ride is a current that an element must ride through, at any value up to UpToA.
type Ride struct {
	Kind Kind
	// Cause names it for people.
	Cause string
	UpToA float64
	// Seconds is how long it lasts, and may be +Inf.
	Seconds float64
	// Sympathetic marks a fault that is not ahead of the element, or a motor's start. It is better not to pick up on that at all.
	Sympathetic bool
	// Fuse, if set, is the link that ends it instead. The element sees at most Ratio times the link's current, plus ExcessA.
	Fuse *protection.Element
	// Transformer has that link, and the largest fault behind it.
	Transformer    int
	Ratio, ExcessA float64
}

// Types is a set of types of fault.
type Types uint16

// TypesOf returns the set of the types listed.
func TypesOf(types ...fault.Type) (set Types) {
	for _, t := range types {
		set |= 1 << t
	}
	return set
}

// TypesWith lists the types of fault that some phases can have.
func TypesWith(phases [3]bool) []fault.Type {
	return slices.DeleteFunc(fault.Types(), func(t fault.Type) bool {
		return t.Joins(0) && !phases[0] || t.Joins(1) && !phases[1] || t.Joins(2) && !phases[2]
	})
}

// Weak is a fault at the stated resistance, with the least currents that it can give.
type Weak struct {
	Fault fault.Fault
	Amps  [2]float64
	// AsBackup is set for a fault in a primary's section.
	AsBackup bool
	// Damage makes it a step of a wire's damage curve instead: from these currents up, the relay must operate WithinS.
	Damage  bool
	WithinS float64
}

// Sample is a fault as its primary sees it. Weights are km of line times likelihood.
type Sample struct {
	Amps   [2]float64
	Weight float64
}

// Bound is an upper bound on a current, in whole amps. The Site of each term is a place in Part.Sites.
type Bound struct {
	Base  int32
	Terms []plan.Term
	// At is its value at each anchor.
	At []float64
}

// NewBound works out a bound's value at each anchor.
func (s *Study) NewBound(base int32, terms []plan.Term) *Bound {
	b := &Bound{Base: base, Terms: terms, At: make([]float64, len(s.Anchors))}
	for a := range s.Anchors {
		amps := base
		for _, term := range terms {
			if level := s.Anchors[a].Caps[term.Site]; level > 0 {
				amps += term.Amps[level-1]
			}
		}
		b.At[a] = float64(amps)
	}
	return b
}

// LimitS is the longest time allowed for the fault.
func (w *Weak) LimitS(limits *grid.Limits) float64 {
	if w.AsBackup {
		return limits.BackupS
	}
	if w.Damage {
		return w.WithinS
	}
	return limits.PrimaryS
}

// Without returns the study less the duties that some transfers bring.
func (s *Study) Without(dropped func(transfer int) bool) *Study {
	less := *s
	less.Transfers = slices.DeleteFunc(slices.Clone(s.Transfers), dropped)
	less.Duties = make([][]Duty, len(s.Duties))
	for u, duties := range s.Duties {
		for _, duty := range duties {
			if duty.Transfer == Normal || !dropped(duty.Transfer) {
				less.Duties[u] = append(less.Duties[u], duty)
			}
		}
	}
	return &less
}

// Switches says whether a relay may have more than its default. One that cannot go back to
// the default by itself may not: it would be stuck on a fast group when the sites are freed.
func Switches(relay *grid.Relay) bool {
	spec := relay.Spec()
	return spec.Leasable() && spec.WriteBound > 0 && plan.ShortestLease(spec.WriteBound) <= plan.LongestLease
}

// Melts says whether a device is a fuse.
func Melts(relay *grid.Relay) bool { return relay.Fixed != nil && relay.Fixed.IsFuse() }

// Yields says whether a device is a fuse that the relays before it wait for only so long.
func Yields(relay *grid.Relay) bool { return relay.WaitS > 0 }

// Ladder is a relay's groups, the fastest first and the default last.
type Ladder []Group

// Group is one rung of a ladder.
type Group struct {
	protection.Settings
	// Anchor is the highest anchor that it is meant for in the normal topology, or Unstated.
	// The default is meant for everything.
	Anchor int
	// Only, unless it is nil, names the only primaries that it may count on being off their defaults.
	Only []string
}

// At returns the lowest group that is meant for an anchor.
func (l Ladder) At(anchor int) *protection.Settings {
	for g := range l {
		if l[g].Anchor >= anchor {
			return &l[g].Settings
		}
	}
	return l.Default()
}

// Default returns the top group.
func (l Ladder) Default() *protection.Settings { return &l[len(l)-1].Settings }

// Unstated leaves it to the proof to find where a group can be used.
const Unstated = -1
