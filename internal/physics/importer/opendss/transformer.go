package opendss

import (
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// bank is a transformer as its properties leave it.
type bank struct {
	index, phases, active int
	windings              []winding
	buses                 [3]*script.Property
	xPercent              [3]float64
	magnetising           complex128 // admittance, in percent
	lowSideLeads          bool
}

type winding struct {
	delta                                  bool
	kv, kva, tap, rPercent, minTap, maxTap float64
	steps                                  int
	neutralOhm                             complex128
}

func (t *bank) reset() {
	t.phases, t.xPercent, t.magnetising = 3, [3]float64{7, 35, 30}, 0
	t.setWindings(2)
}

func (t *bank) setWindings(count int) {
	t.active = min(t.active, count-1)
	t.windings = slices.Repeat([]winding{{kv: 12.47, kva: 1000, tap: 1, rPercent: 0.2, minTap: 0.9, maxTap: 1.1, steps: 32, neutralOhm: -1}}, count)
}

func (t *bank) apply(properties []script.Property) {
	for _, p := range properties {
		switch p.Name {
		case "xfmrcode":
			active := t.active
			t.active = 0
			t.reset()
			t.apply(p.Code.Properties)
			t.active = min(active, len(t.windings)-1)
		case "phases":
			t.phases = p.Int(1, 3)
		case "windings":
			t.setWindings(p.Int(2, 3))
		case "wdg":
			t.active = p.Int(1, len(t.windings)) - 1
		case "buses", "conns", "kvs", "kvas", "taps", "%rs":
			for i, item := range p.List() {
				if i < len(t.windings) {
					t.setWinding(i, strings.TrimSuffix(strings.TrimSuffix(p.Name, "s"), "e"), item)
				}
			}
			t.active = len(t.windings) - 1
		case "kva": // the first winding's rating is every winding's, and two windings have but one
			if t.active == 0 || len(t.windings) == 2 {
				t.windings[0].kva = p.Positive()
			}
		case "xhl", "x12", "xhx":
			t.xPercent[0] = p.Number()
		case "xht", "x13":
			t.xPercent[1] = p.Number()
		case "xlt", "x23", "xxt":
			t.xPercent[2] = p.Number()
		case "xscarray":
			copy(t.xPercent[:], p.Numbers())
		case "%loadloss":
			t.windings[0].rPercent, t.windings[1].rPercent = p.Number()/2, p.Number()/2
		case "%noloadloss":
			t.magnetising = complex(p.Number(), imag(t.magnetising))
		case "%imag":
			t.magnetising = complex(real(t.magnetising), -p.Number())
		case "leadlag":
			t.lowSideLeads = p.Choice("lag", "ansi", "lead", "euro") >= 2
		default:
			t.setWinding(t.active, p.Name, p)
		}
	}
}

func (t *bank) setWinding(i int, name string, p script.Property) {
	switch w := &t.windings[i]; name {
	case "bus":
		t.buses[i] = &p
	case "conn":
		w.delta = isDelta(p)
	case "kv":
		w.kv = p.Positive()
	case "kva":
		w.kva = p.Positive()
	case "tap":
		w.tap = p.Positive()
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

// addTransformer adds a bank. An autotransformer is the wye-wye bank that has the same terminal impedances.
func (b *builder) addTransformer(o *script.Object) {
	t := &bank{index: len(b.Transformers)}
	t.reset()
	if o.Class == "autotrans" {
		t.xPercent[0] = 10
	}
	t.apply(o.Properties)
	out := grid.Transformer{Name: b.Unique("transformer", o.Name), KVA: t.windings[0].kva, XPercent: t.xPercent[:2*len(t.windings)-3]}
	var ratedKV []float64
	for i, w := range t.windings {
		if t.buses[i] == nil {
			o.Failf("winding %d has no bus", i+1)
			return
		}
		at := b.terminal(*t.buses[i], t.phases, t.phases+1)
		star := at.nodes[t.phases]
		var legs []grid.Leg
		for phase := range t.phases {
			leg := grid.Leg{at.nodes[phase], star}
			if w.delta && t.phases > 1 {
				leg[1] = at.nodes[(phase+t.deltaStep()+3)%3]
			}
			if leg[0] == leg[1] {
				t.buses[i].Failf("a coil has both ends on one node")
			}
			legs = append(legs, leg)
		}
		if !w.delta {
			b.groundNeutral(o, at.bus, star, w.neutralOhm)
		}
		out.Windings = append(out.Windings, grid.Winding{Bus: at.bus, Legs: legs, CoilKV: draft.Round(t.coilKV(i) * w.tap), RPercent: w.rPercent})
		ratedKV = append(ratedKV, lineKV(legs[0], t.coilKV(i)))
	}
	if second := out.Windings[1]; t.magnetising != 0 {
		baseOhm := second.CoilKV * second.CoilKV * 1000 * float64(t.phases) / out.KVA
		b.AddShunt(o.String()+".core", second.Bus, second.Legs, complex(100*baseOhm, 0)/t.magnetising)
	}
	b.banks[o], b.Transformers, b.ratedKV = t, append(b.Transformers, out), append(b.ratedKV, ratedKV)
}

// lineKV is the line-to-line voltage that a voltage across a leg implies.
func lineKV(leg grid.Leg, kv float64) float64 {
	if slices.Contains(leg[:], grid.Ground) || slices.Contains(leg[:], grid.Neutral) {
		return kv * math.Sqrt(3)
	}
	return kv
}

func (b *builder) addRegulator(o *script.Object) {
	name := o.Word("transformer", "")
	t := b.banks[b.script.Find("transformer", name)]
	if t == nil {
		t = b.banks[b.script.Find("autotrans", name)]
	}
	if t == nil {
		b.Note("regulator controls with no transformer in service", o.String())
		return
	}
	r := draft.Regulator{Transformer: t.index, TargetV: o.Positive("vreg", 120), BandV: o.Positive("band", 3), VTRatio: o.Positive("ptratio", 60)}
	r.Winding = o.Int("winding", 1, len(t.windings)) - 1
	r.TapWinding = r.Winding
	if p, given := o.Last("winding", "tapwinding"); given {
		r.TapWinding = p.Int(1, len(t.windings)) - 1
	}
	if p, given := o.Last("ptphase"); given && !strings.HasPrefix(p.Word(), "m") {
		r.Leg = p.Int(1, t.phases) - 1
	}
	r.CompensatorOhm = complex(o.Number("r", 0), o.Number("x", 0)) * complex(r.VTRatio/o.Positive("ctprim", 300), 0)
	w, kv := t.windings[r.TapWinding], t.coilKV(r.TapWinding)
	r.MinKV, r.MaxKV, r.StepKV = w.minTap*kv, w.maxTap*kv, (w.maxTap-w.minTap)*kv/float64(max(w.steps, 1))
	if p, given := o.Last("tapnum"); given {
		b.Transformers[t.index].Windings[r.TapWinding].CoilKV = draft.Round((r.MinKV+r.MaxKV)/2 + p.Number()*r.StepKV)
	}
	switch {
	case b.script.ControlsOff || !o.Enabled() || o.Number("maxtapchange", 16) == 0 || r.StepKV <= 0:
	case o.Word("bus", "") != "":
		b.Note("regulators that watch a remote bus stay on the model's tap", o.String())
	default:
		b.Regulators = append(b.Regulators, r)
	}
}
