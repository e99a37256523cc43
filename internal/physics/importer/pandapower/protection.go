package pandapower

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// attributes are those of a saved Python object, without numpy's wrappings.
type attributes map[string]any

// object reads the cell that holds one, and gives its class.
func (r row) object() (class string, values attributes) {
	var saved wrapped
	text, _ := json.Marshal(r.cell("object")) // it was JSON
	if json.Unmarshal(text, &saved) != nil || r.builder.unwrap(saved, &values) != nil {
		return "", nil
	}
	for name, value := range values {
		values[name] = bare(value)
	}
	return saved.Class, values
}

func bare(value any) any {
	switch value := value.(type) {
	case []any:
		for i := range value {
			value[i] = bare(value[i])
		}
	case map[string]any:
		if value["_module"] != "numpy" {
			break
		}
		if number, err := strconv.ParseFloat(label(value["_object"]), 64); err == nil {
			return number
		}
		return bare(value["_object"])
	}
	return value
}

// points pairs two lists of numbers. It is nil unless both are such, and as long.
func (a attributes) points(amps, seconds string) (points []protection.Point) {
	xs, _ := bare(a[amps]).([]any)
	ys, _ := bare(a[seconds]).([]any)
	if len(xs) != len(ys) {
		return nil
	}
	for i := range xs {
		x, isX := xs[i].(float64)
		y, isY := ys[i].(float64)
		if !isX || !isY {
			return nil
		}
		points = append(points, protection.Point{x, y})
	}
	slices.SortStableFunc(points, func(p, q protection.Point) int { return cmp.Compare(p[0], q[0]) })
	return points
}

// In `protection`, an `OCRelay` is an adaptive relay at its switch, which may be on a line or a transformer. Its settings are its
// `in_service` or, with `--keep-settings`, make it a fixed device with a phase element and no direction.
//
//reference:pandapower What is read
func (b *builder) addProtection(r row) {
	class, device := r.object()
	if device == nil {
		r.failf("object is no protection device")
		return
	}
	if device["in_service"] == false {
		return
	}
	place := b.guarded[label(device["switch_index"])]
	if place == nil {
		b.LeaveOut("as its switch is on no line or transformer in service", r.String())
		return
	}
	relay := place()
	relay.Name = b.Unique("relay", r.String())
	var err error
	switch {
	case class == "Fuse":
		relay.Fixed, err = b.fuse(r, device)
	case class != "OCRelay":
		err = errors.New("that is not supported")
	case b.supplied.KeepSettings:
		b.Applies(draft.KeepSettings, r.String())
		relay.Fixed, err = overcurrent(device)
	default:
		if settings, unread := overcurrent(device); unread == nil {
			relay.InService = settings
		}
		b.Note("the planner keeps what it can prove of the model's settings (--keep-settings keeps all, as fixed devices)", r.String())
	}
	if err != nil {
		err = r.errorf("the curve of the %.40s on %s is not read, as %v; give its settings with --relays", class, b.Lines[relay.Line].Name, err)
		b.Unset[relay.Name] = omit.Offer(err, r.item())
	}
	b.Relays = append(b.Relays, relay)
}

// overcurrent reads an inverse curve, two definite stages, or both. pandapower's currents are in kA.
func overcurrent(device attributes) (*protection.Settings, error) {
	number := func(name string) float64 {
		if value, isNumber := device[name].(float64); isNumber {
			return value
		}
		return math.NaN() // which no setting may be
	}
	stage := func(name string) protection.Stage {
		return protection.Stage{PickupA: draft.Round(1000 * number("I_"+name)), DelayS: number("t_" + name)}
	}
	low, high := stage("g"), stage("gg")
	e := protection.Element{PickupA: draft.Round(1000 * number("I_s")), TMS: number("tms"), AdderS: number("t_grade")}
	e.Curve = map[string]protection.Curve{
		"standard_inverse": protection.IECStandard, "very_inverse": protection.IECVery,
		"extremely_inverse": protection.IECExtreme, "long_inverse": protection.IECLong,
	}[label(device["curve_type"])]
	switch label(device["oc_relay_type"]) {
	case "IDMT":
	case "IDTOC":
		e.Stages = []protection.Stage{low, high}
	case "DTOC":
		e = protection.Element{Curve: protection.Definite, PickupA: low.PickupA, TMS: low.DelayS, Stages: []protection.Stage{high}}
	default:
		return nil, errors.New("its oc_relay_type is none of DTOC, IDMT and IDTOC")
	}
	if !(e.PickupA > 0) {
		return nil, errors.New("it has no pickup")
	}
	settings := &protection.Settings{Fuse: true, Phase: e}
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	return settings, nil
}

// A `Fuse` keeps its curve, straight between its points on log-log paper. If its standard type has `t_min` and `t_total`, those are
// its band. A single curve is taken for the mean of a band that is 20% wide in current, with a note.
//
//reference:pandapower What is read
func (b *builder) fuse(r row, device attributes) (*protection.Settings, error) {
	const meanOverLeast = 1.1
	name := label(device["fuse_type"])
	melt, clearing := b.fuseTypes[name].points("x_min", "t_min"), b.fuseTypes[name].points("x_total", "t_total")
	if len(melt) == 0 {
		melt, clearing = b.characteristic(label(device["characteristic_index"])), nil
		for i := range melt {
			melt[i][0] /= meanOverLeast
		}
		b.Note("these fuses have one curve, so they are taken to melt within a tenth of its current", r.String())
	}
	if len(melt) == 0 || !(melt[0][0] > 0) {
		return nil, errors.New("the net has no points for it")
	}
	element, err := b.Tabulated(draft.Curve{Name: name, IsFuse: true, Points: melt, Clearing: clearing})
	return &protection.Settings{Fuse: true, Phase: element}, err
}

// characteristic gives the points of a curve on log-log paper, or nil.
func (b *builder) characteristic(index string) []protection.Point {
	if b.characteristics == nil {
		b.characteristics = b.table("characteristic")
	}
	at := slices.IndexFunc(b.characteristics, func(r row) bool { return r.index == index })
	if at < 0 {
		return nil
	}
	_, curve := b.characteristics[at].object()
	points := curve.points("_x_vals", "_y_vals")
	for i, logarithms := range points {
		points[i] = protection.Point{math.Pow(10, logarithms[0]), draft.Round(math.Pow(10, logarithms[1]))}
	}
	return points
}

// guardBank makes a place for a device at each closed switch of the transformer that was added last.
func (b *builder) guardBank(switches []row) {
	transformer := len(b.Transformers) - 1
	for _, s := range switches {
		bus := s.bus("bus")
		if slices.ContainsFunc(b.Transformers[transformer].Windings, func(w grid.Winding) bool { return w.Bus == bus }) {
			b.guarded[s.index] = sync.OnceValue(func() grid.Relay { return grid.Relay{Line: b.SwitchBefore(bus, transformer)} })
		}
	}
}

func onLine(line int, atTo bool) func() grid.Relay {
	return func() grid.Relay { return grid.Relay{Line: line, AtTo: atTo} }
}
