// Package draft is a grid while it is being imported: what every format's reader builds.
package draft

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/cmplx"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Supplied is data that a model may lack, given by the user. Zero values are not given.
type Supplied struct {
	// SourceMVA is the three-phase short-circuit power. It replaces every source's own.
	SourceMVA, SourceXR, SourceZ0Z1 float64
	// LineZ0Z1 is the lines' zero-sequence impedance over their positive-sequence impedance.
	LineZ0Z1    float64
	VectorGroup string
	// InverterLimitPU and MachineXPU are on each site's own rating.
	InverterLimitPU, MachineXPU float64
	// KeepSettings makes the model's relays and reclosers fixed devices, on the settings that it gives.
	KeepSettings bool
	// Snapshot leaves the loads of an OpenDSS model as its own fault study has them, and not at the peaks of their shapes.
	Snapshot bool
	// Fuses is grid.SaveFuses or grid.BlowFuses, for reclosers with fast shots that do not say.
	Fuses string
	// Curves are those of the user's own devices.
	Curves []Curve
	// LeaveOut names what is not to be read.
	LeaveOut omit.List
	// Overloaded says that the network cannot carry the power that its loads state, which the model scales down.
	Overloaded bool
}

// Regulator is an automatic tap changer, in the volts of its voltage transformer's secondary.
type Regulator struct {
	Transformer, Winding, TapWinding int
	// It measures one of the winding's legs, or HighestLeg or LowestLeg, at Bus. RemoteLeg, if set, is measured there instead.
	Leg, Bus            int
	RemoteLeg           grid.Leg
	VTRatio, BusVTRatio float64
	Aim
	// MostV, if set, is the most that it allows at its own terminals.
	MostV float64
	// These are per unit of the tapped coil's rated turns, and Retap puts the transformer on a tap.
	Tap, MinTap, MaxTap, Step float64
	Retap                     func(t *grid.Transformer, tap float64)
	// Downward says that the model counts its taps the other way.
	Downward bool

	// InReverse is what it does, with ReverseAim, once over ReverseKW flows into the winding.
	InReverse  Reversal
	ReverseAim Aim
	ReverseKW  float64
}

// Aim is the voltage that a regulator holds.
type Aim struct {
	TargetV, BandV float64
	// The compensator is in primary ohms. One with a size ignores the current's angle.
	CompensatorOhm     complex128
	CompensatorSizeOhm float64
}

// Reversal is what a regulator does in reverse flow.
type Reversal int

// It goes on as before, holds its other side, holds the same side to another aim, or goes to its neutral tap.
const (
	Unaware Reversal = iota
	OtherSide
	SameSide
	ToNeutral
)

// A regulator may follow whichever leg has the highest or the lowest voltage.
const (
	HighestLeg = -1
	LowestLeg  = -2
)

// Former is what a model says of a battery while it forms a grid. Zero values are not given.
type Former struct {
	LimitA, RPU, XPU float64
	Ungrounded       bool
}

// LineEnd is one end of the line that has a name.
type LineEnd struct {
	Line string
	AtTo bool
}

// Draft is a grid that has no feeders yet and may hold dead buses.
type Draft struct {
	*grid.Grid
	Regulators []Regulator
	// Unset says, by relay name, why a fixed device's settings could not be read. A relay list must replace it.
	Unset map[string]error
	// Shots says, by relay name, where its open times come from.
	Shots map[string]ShotSource
	// Links gives, by relay name, the standard link that a fuse is.
	Links map[string]protection.Link
	// GridForming has, by the Key of their names, the batteries that can supply their feeder as an island.
	GridForming map[string]Former
	// OpenPoints gives, by the name of a line that is open at one end, the name of the switch there.
	OpenPoints map[string]string
	// CTs gives, by relay name, where a device measures if that is not where it opens.
	CTs map[string]LineEnd
	// LegOf gives, by name, the first leg of a site that each further one belongs to.
	LegOf map[string]string
	// Classed gives the name of a site by the Key of its class and name, as in pvsystem.barn.
	Classed map[string]string
	// FreeAngles says that the model's own fault study takes all sources to be in phase, whatever angles they have.
	FreeAngles bool
	// Notes tell the user what was assumed or left out.
	Notes []string
	// HasStatedLoad says that loads draw more than the model ever scales them to.
	HasStatedLoad bool
	// HasPlan says that the planner has succeeded with its relays.
	HasPlan bool
	// Reading is the origin of whatever is named next. It may be nil.
	Reading *Origin

	origins    map[[2]string]*Origin
	tabulated  map[string]*tabulated
	omitted    map[string]bool
	taken      map[[2]string][]string
	conductors map[string]int
	noted      map[string]*[]string
	topics     []string
	inFull     map[string]bool
	applied    map[Flag][]string
}

// New returns an empty draft.
func New(name string) *Draft {
	d := &Draft{
		GridForming: map[string]Former{}, Links: map[string]protection.Link{}, Unset: map[string]error{}, LegOf: map[string]string{}, CTs: map[string]LineEnd{},
		Shots: map[string]ShotSource{}, Classed: map[string]string{}, taken: map[[2]string][]string{}, conductors: map[string]int{}, noted: map[string]*[]string{},
		applied: map[Flag][]string{}, OpenPoints: map[string]string{}, inFull: map[string]bool{},
		origins: map[[2]string]*Origin{}, omitted: map[string]bool{}, tabulated: map[string]*tabulated{},
	}
	d.Grid = &grid.Grid{Name: d.Unique("grid", name), Limits: grid.DefaultLimits()}
	return d
}

// Clone returns a draft, with no notes, to which switches and relays can be added without altering this one.
func (d *Draft) Clone() *Draft {
	c := New(d.Name)
	*c.Grid = *d.Grid
	c.Buses, c.Lines, c.Conductors, c.Relays = slices.Clone(d.Buses), slices.Clone(d.Lines), slices.Clone(d.Conductors), slices.Clone(d.Relays)
	c.Transformers, c.taken, c.conductors = slices.Clone(d.Transformers), maps.Clone(d.taken), maps.Clone(d.conductors)
	return c
}

// Note adds an item to the note on a topic, so that a thousand alike make one line.
func (d *Draft) Note(topic, item string) {
	if d.noted[topic] == nil {
		d.noted[topic], d.topics = new([]string), append(d.topics, topic)
	}
	*d.noted[topic] = appendNew(*d.noted[topic], item)
}

// NoteInFull is Note for a topic of which no item may be left unnamed.
func (d *Draft) NoteInFull(topic, item string) {
	d.Note(topic, item)
	d.inFull[topic] = true
}

// LeaveOut is Note for something that a proof would otherwise be taken to cover. The grid keeps its name.
func (d *Draft) LeaveOut(why, item string) {
	d.Note("left out, "+why, item)
	d.LeftOut = append(d.LeftOut, item+": "+why)
}

// CoverLeastLoad lowers the grid's min_load to the least share of its peak that the model gives any load.
func (d *Draft) CoverLeastLoad(share float64) {
	if share = max(0, math.Floor(Round(100*share))/100); share < d.Limits.MinLoad {
		d.Notes = append(d.Notes, fmt.Sprintf("the model takes a load below %g of its peak, so the grid's min_load is %g", d.Limits.MinLoad, share))
		d.Limits.MinLoad = share
	}
}

// AllNotes returns the notes, one line for each topic.
func (d *Draft) AllNotes() []string {
	notes := slices.Clone(d.Notes)
	for _, topic := range d.topics {
		items := Some(*d.noted[topic])
		if d.inFull[topic] {
			items = strings.Join(*d.noted[topic], ", ")
		}
		notes = append(notes, topic+": "+items)
	}
	return notes
}

// Some lists the first few items and counts the rest.
func Some(items []string) string { return words.List(items, 3) }

// Conductor returns the index of the construction with the given ohms and siemens per km,
// adding it under the given name if it is new.
func (d *Draft) Conductor(name string, z, y wires.Matrix) int { return d.Wire(name, z, y, 0) }

// Wire is Conductor for one whose withstand is known.
func (d *Draft) Wire(name string, z, y wires.Matrix, withstandKA float64) int {
	c := grid.Conductor{WithstandKA: withstandKA, ROhmPerKm: part(z, 1), XOhmPerKm: part(z, -1i)}
	if slices.ContainsFunc(slices.Concat(y...), func(v complex128) bool { return v != 0 }) {
		c.BMicroSPerKm = part(y, -1e6i)
	}
	key := fmt.Sprint(c)
	index, known := d.conductors[key]
	if !known {
		index, c.Name = len(d.Conductors), d.Unique("conductor", name)
		d.conductors[key], d.Conductors = index, append(d.Conductors, c)
	}
	return index
}

// part returns the real part of m times a factor, exactly symmetric.
func part(m wires.Matrix, factor complex128) [][]float64 {
	rows := make([][]float64, len(m))
	for i := range m {
		for j := range m {
			rows[i] = append(rows[i], Round(real(m[min(i, j)][max(i, j)]*factor)))
		}
	}
	return rows
}

// Round keeps nine digits, so that a file is readable and like values are equal.
func Round(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 9, 64), 64)
	return rounded + 0 // not -0
}

// Finite reports whether every value is a finite number.
func Finite(values ...complex128) bool {
	return !slices.ContainsFunc(values, func(v complex128) bool { return cmplx.IsNaN(v) || cmplx.IsInf(v) })
}

// AddShunt puts an impedance in each leg. One that is not finite is an open circuit.
func (d *Draft) AddShunt(name string, bus int, legs []grid.Leg, ohm complex128) {
	const solidOhm = 1e-6
	if ohm == 0 {
		ohm = solidOhm
	}
	if Finite(ohm) {
		d.Shunts = append(d.Shunts, grid.Shunt{
			Name: d.Unique("shunt", name), Bus: bus, Legs: legs, ROhm: Round(real(ohm)), XOhm: Round(imag(ohm)),
		})
	}
}

// AddSite adds a site as imported sites are by default: it cannot wait for a permit,
// and as an inverter it gives its full limit whenever it is connected.
func (d *Draft) AddSite(site grid.Site) {
	site.Name, site.Control, site.Support = d.Unique("site", site.Name), grid.Nameplate, !site.Rotating()
	d.Sites = append(d.Sites, site)
}

// JoinLegs records that the sites from the first on are the legs of one.
func (d *Draft) JoinLegs(first int) {
	for i := first + 1; i < len(d.Sites); i++ {
		d.LegOf[d.Sites[i].Name] = d.Sites[first].Name
	}
}

// FuseChoice is what a recloser with fast shots does about fuses, if its own data do not say.
// Unless the user accepts that it opens before them, it must wait for them.
func (d *Draft) FuseChoice(supplied Supplied, recloser string) string {
	d.Applies(Fuses, recloser)
	if supplied.Fuses == "" {
		d.Note("fast shots must wait for the fuses beyond them, unless they are meant to save those (supply --fuses save)", recloser)
	}
	return cmp.Or(supplied.Fuses, grid.BlowFuses)
}

// ShotSource is where a device's open times come from.
type ShotSource int

// The model gives them or their number, or nothing does, or the list of relays does.
const (
	ModelledShots ShotSource = iota
	AssumedShots
	ListedShots
)

// AssumeShots returns the open times of a device whose own data give none. They may be none at all.
func (d *Draft) AssumeShots(device string, openS ...float64) []float64 {
	assumed := "not to reclose"
	if len(openS) > 0 {
		assumed = fmt.Sprintf("to reclose after %v s", openS)
	}
	d.Note("these give no open times, and are taken "+assumed+" (supply open1_s with --relays)", device)
	return openS
}

// AssumeLimit is the fault current, over rated current, of an inverter whose own data do not say.
func (d *Draft) AssumeLimit(supplied Supplied, inverter string) float64 {
	d.Applies(InverterLimit, inverter)
	if supplied.InverterLimitPU == 0 {
		d.Note(fmt.Sprintf("inverters are taken to give %g times rated current (supply --inverter-limit)", grid.InverterLimitPU), inverter)
	}
	return cmp.Or(supplied.InverterLimitPU, grid.InverterLimitPU)
}

// SetImpedance gives a source its sequence impedances.
func SetImpedance(source *grid.Source, z1, z0 complex128) {
	source.R1Ohm, source.X1Ohm, source.R0Ohm, source.X0Ohm = Round(real(z1)), Round(imag(z1)), Round(real(z0)), Round(imag(z0))
}

// SuppliedStrength gives the impedances of a source whose strength the user supplies.
//
// `--source-xr` is 10 and `--source-z0z1` is 1 unless given, plus any impedance of an OpenDSS source's earthing. For OpenDSS both
// need `--source-mva`, and replace the model's values too.
//
//reference:import Missing data
func (d *Draft) SuppliedStrength(supplied Supplied, source string, kv float64, earthing complex128) (z1, z0 complex128) {
	z1 = Impedance(kv*kv/supplied.SourceMVA, cmp.Or(supplied.SourceXR, 10))
	for _, flag := range []Flag{SourceMVA, SourceXR, SourceZ0Z1} {
		d.Applies(flag, source)
	}
	if supplied.SourceXR == 0 {
		d.Note("with --source-mva, sources have an X/R of 10 (supply --source-xr)", source)
	}
	if supplied.SourceZ0Z1 == 0 {
		d.Note("with --source-mva, sources have the same impedance in zero sequence, and any that the model adds for earthing (supply --source-z0z1)", source)
		return z1, z1 + earthing
	}
	return z1, z1 * complex(supplied.SourceZ0Z1, 0)
}

// Earthing is what a source's zero sequence has above its positive one, which another strength does not change. It is 0 if that is the smaller.
func Earthing(z1, z0 complex128) complex128 {
	if cmplx.Abs(z0) <= cmplx.Abs(z1) {
		return 0
	}
	return complex(max(0, real(z0-z1)), max(0, imag(z0-z1)))
}

// Impedance has the given size and ratio of reactance to resistance.
func Impedance(ohm, xOverR float64) complex128 { return cmplx.Rect(ohm, math.Atan(xOverR)) }
