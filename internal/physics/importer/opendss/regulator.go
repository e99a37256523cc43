package opendss

import (
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// A `RegControl` gives the tap on which it settles at peak load, with the sites off. If power flows back through it, it follows
// `Reversible`, `Cogen` and `RevNeutral`. `--fixed-taps` keeps the model's tap, and so does `ControlMode=OFF` if no `Solve` came
// before it.
//
//reference:opendss The network
func (b *builder) addRegulator(o *script.Object) {
	name := o.Word("transformer", "")
	t := b.banks[b.script.Find("transformer", name)]
	if t == nil {
		t = b.banks[b.script.Find("autotrans", name)]
	}
	if t == nil {
		b.pass(o, "regulator controls with no transformer in service")
		return
	}
	r := draft.Regulator{
		Transformer: t.index, Winding: o.Int("winding", 1, len(t.windings)) - 1,
		VTRatio: o.Positive("ptratio", 60), MostV: o.Number("vlimit", 0),
	}
	r.TapWinding, r.Bus, r.BusVTRatio = r.Winding, b.Transformers[t.index].Windings[r.Winding].Bus, r.VTRatio
	if p, given := o.Last("winding", "tapwinding"); given {
		r.TapWinding = p.Int(1, len(t.windings)) - 1
	}
	if p, given := o.Last("ptphase"); given && strings.HasPrefix(p.Word(), "m") {
		r.Leg = []int{draft.HighestLeg, draft.LowestLeg}[p.Choice("max", "min")]
	} else if given {
		r.Leg = p.Int(1, t.phases) - 1
	}
	ohmPerVolt := r.VTRatio / o.Positive("ctprim", 300)
	aim := func(target, band, r, x, size string) draft.Aim {
		return draft.Aim{
			TargetV: o.Positive(target, 120), BandV: o.Positive(band, 3),
			CompensatorOhm: complex(o.Number(r, 0)*ohmPerVolt, o.Number(x, 0)*ohmPerVolt), CompensatorSizeOhm: o.Number(size, 0) * ohmPerVolt,
		}
	}
	r.Aim = aim("vreg", "band", "r", "x", "ldc_z")
	if r.InReverse, r.ReverseKW = reversal(o), o.Number("revthreshold", 100); r.InReverse != draft.Unaware {
		r.ReverseAim = aim("revvreg", "revband", "revr", "revx", "rev_z")
	} else {
		o.Replace("revvreg", "revband", "revr", "revx", "rev_z")
	}
	b.watchRemoteBus(o, &r, t.windings[r.Winding].delta)

	tapped := r.TapWinding
	w := &t.windings[tapped]
	r.MinTap, r.MaxTap, r.Step = w.minTap, w.maxTap, (w.maxTap-w.minTap)/float64(max(w.steps, 1))
	r.Retap = func(out *grid.Transformer, tap float64) { t.retap(out, tapped, tap) }
	tappedAt := t.tappedAt
	if p, given := o.Last("tapnum"); given {
		if tap := (r.MinTap+r.MaxTap)/2 + p.Number()*r.Step; p.Order > tappedAt {
			r.Retap(&b.Transformers[t.index], min(max(tap, r.MinTap), r.MaxTap))
			tappedAt = p.Order
		}
	}
	r.Tap = w.tap
	// One that was turned off after a solution stays where that left it.
	acts := o.Enabled() && o.Number("maxtapchange", 16) > 0 && !b.script.ControlsOff
	o.Replace("maxtapchange")
	if (acts || o.ActedAt > tappedAt) && r.Step > 0 && w.steps > 0 {
		if t.booster != nil {
			t.controlBooster(o, &r)
		}
		b.Regulators = append(b.Regulators, r)
	}
}

func reversal(o *script.Object) draft.Reversal {
	on := func(name string) bool {
		p, given := o.Last(name)
		return given && p.Bool()
	}
	switch reversible, cogen, neutral := on("reversible"), on("cogen"), on("revneutral"); {
	case !reversible && !cogen:
		return draft.Unaware
	case neutral:
		return draft.ToNeutral
	case cogen:
		return draft.SameSide
	}
	return draft.OtherSide
}

// watchRemoteBus makes a regulator hold another bus's voltage, in place of its compensator, whichever way power flows.
// It measures from the first node named to ground, or to the second node if its winding is a delta.
func (b *builder) watchRemoteBus(o *script.Object, r *draft.Regulator, delta bool) {
	ratio := r.VTRatio
	if p, given := o.Last("ptratio", "remoteptratio"); given {
		ratio = p.Positive()
	}
	p, given := o.Last("bus")
	if !given || p.Word() == "" {
		return
	}
	if _, known := b.buses[busName(p)]; !known {
		p.Failf("there is no such bus")
	}
	conductors := 1
	if delta {
		conductors = 2
	}
	at := b.terminal(p, 1, conductors)
	copy(r.RemoteLeg[:], at.nodes)
	r.Bus, r.BusVTRatio, r.CompensatorOhm, r.CompensatorSizeOhm, r.InReverse = at.bus, ratio, 0, 0, draft.Unaware
}
