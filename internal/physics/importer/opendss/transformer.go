package opendss

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// coreSuffix ends the name of a bank's magnetising branch.
const coreSuffix = ".core"

// bank is a transformer as its properties leave it.
type bank struct {
	index, phases, active int
	auto                  bool
	windings              []winding
	buses                 [3]*script.Property
	// xPercent holds the reactances in force. A command that gives any of the named ones ends by putting all
	// three in force. stated marks those that are no defaults.
	xPercent, named [3]float64
	stated          [3]bool
	renamed         bool
	magnetising     complex128 // admittance, in percent
	floatPPM        float64
	lowSideLeads    bool
	// tappedAt is the Order of the last assignment to a tap.
	tappedAt int
	// untapped is what it becomes with every tap at 1.
	untapped grid.Transformer
	booster  *booster
}

type winding struct {
	delta, rated                           bool
	kv, kva, tap, rPercent, minTap, maxTap float64
	steps                                  int
	neutralOhm                             complex128
}

func (t *bank) setWindings(count int) {
	if t.active = min(t.active, count-1); len(t.windings) < 3 {
		t.xPercent[1], t.xPercent[2] = 30, 30
	}
	t.windings = slices.Repeat([]winding{{kv: 12.47, kva: 1000, tap: 1, rPercent: 0.2, minTap: 0.9, maxTap: 1.1, steps: 32, neutralOhm: -1}}, count)
	if t.auto {
		t.windings[0].kv = 115
	}
}

func (t *bank) derive() {
	if t.renamed {
		t.xPercent, t.renamed = t.named, false
	}
}

// take copies what both like and a code give.
func (t *bank) take(other *bank, p script.Property) {
	p.Replace()
	t.phases, t.windings, t.xPercent, t.named, t.stated = other.phases, slices.Clone(other.windings), other.xPercent, other.named, other.stated
	t.active, t.tappedAt, t.magnetising = min(t.active, len(t.windings)-1), p.Order, complex(real(other.magnetising), imag(t.magnetising))
}

func (b *builder) replayBank(o *script.Object) *bank {
	if known := b.replayed[o]; known != nil {
		return known
	}
	t := &bank{phases: 3, auto: o.Class == "autotrans", xPercent: [3]float64{7}, named: [3]float64{7, 35, 30}, floatPPM: 1}
	if t.auto {
		t.xPercent[0], t.named[0] = 10, 10
	}
	t.setWindings(2)
	for _, p := range o.All() {
		switch p.Name {
		case "like":
			t.take(b.replayBank(p.Code), p)
		case "xfmrcode":
			code := b.replayBank(p.Code)
			t.take(code, p)
			t.magnetising, t.floatPPM = code.magnetising, code.floatPPM
			t.derive()
		default:
			t.set(p)
		}
		if p.Ends {
			t.derive()
		}
	}
	b.replayed[o] = t
	return t
}

func (t *bank) set(p script.Property) {
	switch p.Name {
	case "phases":
		t.phases = p.Int(1, 3)
	case "windings":
		t.setWindings(p.Int(2, 3))
	case "wdg":
		t.active = p.Int(1, len(t.windings)) - 1
	case "buses", "conns", "kvs", "kvas", "taps", "%rs":
		for i, item := range p.AtMost(len(t.windings), "windings") {
			t.setWinding(i, strings.TrimSuffix(strings.TrimSuffix(p.Name, "s"), "e"), item)
		}
		t.active = len(t.windings) - 1
	case "kva": // the first winding's rating is the base of every impedance, and two windings have but one
		if kva := p.Positive(); t.active == 0 || len(t.windings) == 2 {
			t.windings[0].kva, t.windings[0].rated = kva, true
		}
	case "xhl", "x12", "xhx", "xht", "x13", "xlt", "x23", "xxt":
		i := map[string]int{"xht": 1, "x13": 1, "xlt": 2, "x23": 2, "xxt": 2}[p.Name]
		t.named[i], t.stated[i], t.renamed = p.Number(), true, true
	case "xscarray":
		t.xPercent = [3]float64{}
		for i, item := range p.AtMost(2*len(t.windings)-3, "pairs of windings") {
			t.xPercent[i], t.stated[i] = item.Number(), true
		}
	case "%loadloss":
		t.windings[0].rPercent, t.windings[1].rPercent = p.Number()/2, p.Number()/2
	case "%noloadloss":
		t.magnetising = complex(p.Number(), imag(t.magnetising))
	case "%imag":
		t.magnetising = complex(real(t.magnetising), -p.Number())
	case "ppm_antifloat":
		t.floatPPM = p.Number()
	case "leadlag":
		t.lowSideLeads = p.Choice("lag", "ansi", "lead", "euro") >= 2
	default:
		t.setWinding(t.active, p.Name, p)
	}
}

func (t *bank) setWinding(i int, name string, p script.Property) {
	switch w := &t.windings[i]; name {
	case "bus":
		t.buses[i] = &p
	case "conn":
		w.delta = isDelta(p) && (!t.auto || i == 2)
	case "kv":
		w.kv = p.Positive()
	case "kva":
		w.kva, w.rated = p.Positive(), true
	case "tap":
		w.tap, t.tappedAt = p.Number(), p.Order
	case "%r":
		w.rPercent = p.Number()
	case "rneut", "xneut":
		setPart(&w.neutralOhm, p)
	case "mintap":
		w.minTap = p.Number()
	case "maxtap":
		w.maxTap = p.Positive()
	case "numtaps":
		w.steps = p.Int(0, 100_000)
	}
}

// deltaStep says which phase a delta coil ends on: the next (+1) or the one before (-1). In a
// delta-wye bank it is chosen so that the low side lags by 30 degrees, unless it is to lead.
func (t *bank) deltaStep() int {
	high, low := t.windings[0], t.windings[1]
	if high.kv < low.kv {
		high, low = low, high
	}
	if high.delta != low.delta && high.delta != t.lowSideLeads {
		return -1
	}
	return 1
}

func (t *bank) coilKV(i int) float64 { return legKV(t.windings[i].kv, t.phases, t.windings[i].delta) }

// addTransformer adds a bank. An autotransformer is the wye-wye bank that has the same terminal impedances, with one star point.
//
// A `Transformer`, with or without an `XfmrCode`, or an `AutoTrans` becomes a bank of two or three windings, in any connection, with
// neutral and core impedances. An autotransformer's two sides share one star point, and each tap changes its own coil.
//
//reference:opendss The network
func (b *builder) addTransformer(o *script.Object) {
	t, ratio := b.replayBank(o), b.frequencyRatio(o)
	t.index = len(b.Transformers)
	out := grid.Transformer{Name: b.Unique("transformer", o.Name), KVA: t.windings[0].kva}
	for _, x := range t.xPercent[:2*len(t.windings)-3] {
		out.XPercent = append(out.XPercent, draft.Round(x*ratio))
	}
	if slices.Contains(t.stated[:len(out.XPercent)], false) {
		b.Note(defaultsNote, fmt.Sprintf("%s (reactances of %v%%)", o, out.XPercent))
	}
	if !t.windings[0].rated {
		b.Note(defaultsNote, o.String()+" (kva)")
	}
	resistanceRatio := 1.0
	if p, given := o.Last("xrconst"); given && p.Bool() {
		resistanceRatio = ratio
	}
	o.Replace("bus", "buses") // a later one overrides an earlier
	var ratedKV []float64
	for i, w := range t.windings {
		if t.buses[i] == nil {
			o.Failf("winding %d has no bus", i+1)
			return
		}
		if isSeries := t.booster != nil && i == 1; !isSeries && w.tap <= 0 || isSeries && max(w.tap, -w.tap, w.maxTap, -w.minTap) > 2 {
			o.Failf("the tap of winding %d must be above zero, or from -2 to 2 on a booster's series winding", i+1)
			return
		}
		winding := b.connectWinding(o, t, i)
		winding.RPercent = w.rPercent * resistanceRatio
		out.Windings, ratedKV = append(out.Windings, winding), append(ratedKV, lineKV(winding.Legs[0], winding.CoilKV))
	}
	out.Auto = t.auto && out.Windings[1].Legs[0][1] != grid.Ground
	t.untapped.XPercent, t.untapped.Windings = slices.Clone(out.XPercent), slices.Clone(out.Windings)
	for i, w := range t.windings {
		t.retap(&out, i, w.tap)
	}
	if second := out.Windings[1]; t.magnetising != 0 {
		baseOhm := second.CoilKV * second.CoilKV * 1000 * float64(t.phases) / out.KVA
		b.AddShunt(o.String()+coreSuffix, second.Bus, second.Legs, complex(100*baseOhm, 0)/atRatio(t.magnetising, 1/ratio))
	}
	b.banks[o], b.Transformers, b.ratedKV = t, append(b.Transformers, out), append(b.ratedKV, ratedKV)
}

// connectWinding puts a winding on its bus or, if its terminal is open, on a bus of its own: an open delta is still a path for zero sequence.
func (b *builder) connectWinding(o *script.Object, t *bank, i int) grid.Winding {
	if t.booster != nil {
		return b.connectBooster(o, t, i)
	}
	w, at := t.windings[i], b.terminal(*t.buses[i], t.phases, t.phases+1)
	if o.Open(i+1, t.phases) {
		at.bus = b.BusBeside(at.bus, fmt.Sprintf("%s.%d.end", o.Name, i+1))
	}
	star := at.nodes[t.phases]
	if t.auto && i == 0 { // its coil ends on the common winding, whatever its bus says
		star = grid.Ground
	}
	var legs, ends []grid.Leg
	for phase := range t.phases {
		leg := grid.Leg{at.nodes[phase], star}
		if w.delta && t.phases > 1 {
			leg[1] = at.nodes[(phase+t.deltaStep()+3)%3]
		}
		if leg[0] == leg[1] {
			t.buses[i].Failf("a coil has both ends on one node")
		}
		legs = append(legs, leg)
		for _, node := range leg {
			if node != grid.Ground {
				ends = append(ends, grid.Leg{node, grid.Ground})
			}
		}
	}
	if !w.delta {
		b.groundNeutral(o, at.bus, star, atRatio(w.neutralOhm, b.frequencyRatio(o)))
	}
	// The few parts per million that keep a winding from floating are the solver's business. More is a real shunt.
	if kv := t.coilKV(i); math.Abs(t.floatPPM) > 20 {
		for _, end := range ends {
			b.AddShunt(o.String()+".float", at.bus, []grid.Leg{end}, complex(0, 2e9*kv*kv*float64(t.phases)/(t.floatPPM*t.windings[0].kva)))
		}
	}
	if first, _, _ := strings.Cut(t.buses[0].Word(), "."); i == 0 || b.buses[first] != at.bus { // or it is an autotransformer's series coil
		b.rate(o, at.bus, legs[0], t.coilKV(i))
	}
	return grid.Winding{Bus: at.bus, Legs: legs, CoilKV: t.coilKV(i)}
}

// lineKV is the line-to-line voltage that a voltage across a leg implies.
func lineKV(leg grid.Leg, kv float64) float64 {
	if !leg.BetweenPhases() {
		return kv * math.Sqrt(3)
	}
	return kv
}
