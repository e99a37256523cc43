package opendss

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

func isProtection(o *script.Object) bool {
	return o.Class == "relay" || o.Class == "recloser" || o.Class == "fuse"
}

// switched returns the element that a device opens.
func (b *builder) switched(o *script.Object) *script.Object {
	p, given := o.Last("switchedobj", "monitoredobj")
	if !given {
		o.Failf("it names no element")
		return nil
	}
	class, name, _ := strings.Cut(p.Word(), ".")
	element := b.script.Find(class, name)
	if element == nil {
		p.Failf("no such element has been defined")
	}
	return element
}

// applySwitch opens the element of a switch or a protective device that is open.
func (b *builder) applySwitch(o *script.Object) {
	state, given := o.Last("state", "action", "normal")
	if o.Class != "swtcontrol" && !isProtection(o) || !given || !o.Enabled() {
		return
	}
	var open []bool
	for _, phase := range state.List() {
		open = append(open, phase.Choice("close", "open", "trip") > 0)
	}
	element := b.switched(o)
	switch {
	case element == nil || !slices.Contains(open, true):
	case slices.Contains(open, false):
		state.Failf("opening one conductor of several is not supported")
	default:
		element.Opened = append(element.Opened, 1)
	}
}

func (b *builder) addControl(o *script.Object) {
	if o.Class == "regcontrol" {
		b.addRegulator(o)
	}
	if !isProtection(o) || !o.Enabled() {
		return
	}
	if kind := o.Word("type", "current"); !strings.HasPrefix(kind, "c") && !strings.HasPrefix(kind, "do") {
		b.Note("relays other than overcurrent are left out", o.String())
		return
	}
	line, onLine := b.lines[b.switched(o)]
	if !onLine {
		b.Note("devices that are not on a line are left out", o.String())
		return
	}
	relay := grid.Relay{Name: o.Name, Line: line}
	switch {
	case o.Class == "fuse":
		relay.Fixed = &protection.Settings{Fuse: true, Phase: b.element(o, o.Word("fusecurve", "tlink"), o.Positive("ratedcurrent", 1), 1)}
	case !b.supplied.KeepSettings:
		b.Note("the planner replaces the model's settings (--keep-settings keeps them, as fixed devices)", o.String())
	case o.Class == "relay":
		relay.Fixed = b.settings(o, [2]string{o.Word("phasecurve", ""), o.Word("groundcurve", "")}, [2]string{"tdphase", "tdground"})
	default: // a recloser's backup must outlast its delayed curve
		relay.Fixed = b.settings(o, [2]string{o.Word("phasedelayed", "d"), o.Word("grounddelayed", "")}, [2]string{"tdphdelayed", "tdgrdelayed"})
	}
	if relay.Fixed != nil && o.Number("delay", 0) != 0 {
		b.unset(o, "a delay is added to its curve")
	}
	if b.Unset[o.Name] != nil {
		relay.Fixed = nil
	}
	b.Relays = append(b.Relays, relay)
}

func (b *builder) unset(o *script.Object, cause string) {
	b.Unset[o.Name] = fmt.Errorf("%s: %s: %s; give its settings with --relays", o.Place, o, cause)
}

// settings reads the phase and ground elements. OpenDSS's devices have no sense of direction.
func (b *builder) settings(o *script.Object, curves, dials [2]string) *protection.Settings {
	const instantaneousS = 0.01
	s := &protection.Settings{Fuse: true}
	for i, element := range []*protection.Element{&s.Phase, &s.Ground} {
		kind := []string{"phase", "ground"}[i]
		if curves[i] == "" || curves[i] == "none" {
			continue
		}
		*element = b.element(o, curves[i], o.Positive(kind+"trip", 1), o.Positive(dials[i], 1))
		if amps := o.Number(kind+"inst", 0); amps > 0 {
			element.Stages = []protection.Stage{{PickupA: max(amps, element.PickupA), DelayS: instantaneousS}}
		}
	}
	return s
}

// element returns the element for a named curve, whose multiples are of baseA.
func (b *builder) element(o *script.Object, curve string, baseA, dial float64) protection.Element {
	// Save Circuit writes out the built-in links as well.
	if points := b.script.Find("tcc_curve", curve); points != nil && curve != "tlink" && curve != "klink" {
		return b.fitted(o, points, baseA, dial)
	}
	known, builtIn := map[string]protection.Curve{
		"tlink": protection.FuseT, "klink": protection.FuseK, "definite": protection.Definite,
		"mod_inv": protection.IEEEModerate, "very_inv": protection.IEEEVery, "ext_inv": protection.IEEEExtreme,
	}[curve]
	if !builtIn {
		b.unset(o, fmt.Sprintf("the curve %q is not a standard one", curve))
	}
	if known == protection.FuseT || known == protection.FuseK {
		b.Note("T and K links follow constant I²t from twice their rating, not the model's table", o.String())
		baseA *= 2
	}
	return protection.Element{Curve: known, PickupA: baseA, TMS: dial}
}

// fitted returns the standard curve that a table of points follows.
func (b *builder) fitted(o, points *script.Object, baseA, dial float64) protection.Element {
	const tolerance = 1.05
	var columns [2][]float64
	for i, name := range []string{"c_array", "t_array"} {
		if p, given := points.Last(name); given {
			columns[i] = p.Numbers()
		}
	}
	multiples, times := columns[0], columns[1]
	if len(multiples) < 2 || len(multiples) != len(times) {
		points.Failf("c_array and t_array must have the same number of points, and at least two")
		return protection.Element{}
	}
	best, bestSpread := protection.Element{}, tolerance*tolerance
	for _, curve := range append(protection.Curves(), protection.Definite, protection.FuseK, protection.FuseT) {
		for _, pickup := range []float64{1, multiples[0]} {
			least, most := math.Inf(1), 0.0
			for i, multiple := range multiples {
				if m := multiple / pickup; m >= 1.5 && m <= protection.MaxMultiple {
					least, most = min(least, times[i]/curve.Time(m)), max(most, times[i]/curve.Time(m))
				}
			}
			if spread := most / least; least > 0 && most > 0 && spread < bestSpread {
				best, bestSpread = protection.Element{Curve: curve, PickupA: baseA * pickup, TMS: draft.Round(dial * math.Sqrt(least*most))}, spread
			}
		}
	}
	if best.PickupA == 0 {
		b.unset(o, fmt.Sprintf("%s is not within 5%% of a standard curve", points))
		return best
	}
	b.Note("tabulated curves are replaced by the standard curve that they follow within 5%", o.String())
	return best
}
