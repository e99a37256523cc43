package draft

import (
	"cmp"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// AddOnLegs shares a site on one or two phases among its legs.
func (d *Draft) AddOnLegs(site grid.Site, legs []grid.Leg, legKV float64) {
	first := len(d.Sites)
	site.KVA, site.KV = site.KVA/float64(len(legs)), Round(legKV)
	for _, leg := range legs {
		site.Leg = &leg
		d.AddSite(site)
	}
	d.JoinLegs(first)
}

// Arm is an arm of a bank's star.
func Arm(percent complex128) *grid.Impedance {
	return &grid.Impedance{RPercent: Round(real(percent)), XPercent: Round(imag(percent))}
}

// SetZeroSequence gives a bank of two windings, each a delta or a grounded wye, its own Z0 and the impedances in its neutrals, all in percent.
func SetZeroSequence(t *grid.Transformer, z0 complex128, neutrals [2]complex128) {
	t.OwnZero = true
	for i, neutral := range neutrals {
		if w := &t.Windings[i]; w.Legs[0].BetweenPhases() {
			t.ZeroGround = Arm(z0 / 2)
		} else {
			w.Zero = Arm(z0/2 + 3*neutral)
		}
	}
}

// Spreader returns a function that gives a voltage to a bus and to all that it feeds.
// It takes the line-to-line voltages of each transformer's windings, which are zeros for a regulator.
func (d *Draft) Spreader(ratedKV [][]float64) func(bus int, kv float64) {
	type step struct {
		to int
		kv float64 // or 0 for the same
	}
	steps := map[int][]step{}
	for _, line := range d.Lines {
		if !line.Open {
			steps[line.From], steps[line.To] = append(steps[line.From], step{to: line.To}), append(steps[line.To], step{to: line.From})
		}
	}
	for i, t := range d.Transformers {
		for _, from := range t.Windings {
			for w, to := range t.Windings {
				steps[from.Bus] = append(steps[from.Bus], step{to.Bus, ratedKV[i][w]})
			}
		}
	}
	return func(bus int, kv float64) {
		for queue := []step{{bus, kv}}; len(queue) > 0; queue = queue[1:] {
			if at := queue[0]; d.Buses[at.to].KV == 0 {
				d.Buses[at.to].KV = at.kv
				for _, next := range steps[at.to] {
					queue = append(queue, step{next.to, cmp.Or(next.kv, at.kv)})
				}
			}
		}
	}
}
