package opendss

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// tappedKV is the rated voltage of the coil whose turns a winding's tap changes. An
// autotransformer's first is its series coil, which lies between its two sides.
func (t *bank) tappedKV(i int) float64 {
	if t.auto && i == 0 {
		return t.coilKV(0) - t.coilKV(1)
	}
	return t.coilKV(i)
}

// retap puts one winding of a bank on a tap, per unit.
func (t *bank) retap(out *grid.Transformer, i int, tap float64) {
	t.windings[i].tap = tap
	if t.booster != nil {
		t.boost(out, t.ratio(t.windings[1].tap))
		return
	}
	if !t.auto || i == 2 {
		out.Windings[i].CoilKV = draft.Round(t.coilKV(i) * tap)
		return
	}
	commonKV := t.tappedKV(1) * t.windings[1].tap
	highKV := t.tappedKV(0)*t.windings[0].tap + commonKV
	out.Windings[0].CoilKV, out.Windings[1].CoilKV = draft.Round(highKV), draft.Round(commonKV)

	// The leakage between the coils stays, and the high side sees it by the series coil's share of its turns.
	k := t.windings[0].tap * t.coilKV(0) / highKV
	x, r := t.untapped.XPercent, t.untapped.Windings
	out.XPercent[0] = draft.Round(k * k * x[0])
	if len(r) == 2 {
		out.Windings[0].RPercent, out.Windings[1].RPercent = draft.Round(k*k*r[0].RPercent), draft.Round(k*k*r[1].RPercent)
		return
	}
	out.XPercent[1] = draft.Round(k*k*x[0] + x[2] - k*(x[0]+x[2]-x[1]))
	common := k * r[1].RPercent
	for w, percent := range [...]float64{k*k*(r[0].RPercent+r[1].RPercent) - common, common, r[1].RPercent + r[2].RPercent - common} {
		out.Windings[w].RPercent = draft.Round(max(percent, 0))
	}
}
