package bounds

import (
	"math"
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// followerSpread is how far from its pre-fault voltage the current of a site that follows its
// output may turn. Any other site's current may take any angle.
const followerSpread = 30 * math.Pi / 180

func (t *topology) site(i int) *grid.Site { return &t.g.Sites[t.Part.Sites[i]] }

func follows(site *grid.Site) bool {
	return !site.Support && (site.Kind == grid.Solar || site.Kind == grid.Wind)
}

// limitA is the most that a site adds to a phase at a voltage level. For a machine that is
// its output: what it feeds into a fault lags as the source's current does, and only relieves it.
func limitA(site *grid.Site, kv float64) float64 {
	amps := site.KVA / (math.Sqrt(3) * kv) * max(site.LimitPU, grid.InverterLimitPU)
	if site.Leg != nil {
		amps *= 3
	}
	return amps
}

// measureSites finds what load and other inverters can do to each inverter's voltage.
func (t *topology) measureSites() {
	count := len(t.Part.Sites)
	t.sagPU, t.swingPU, t.heading = make([]float64, count), make([]float64, count), make([]complex128, count)
	idle, loaded := t.strong.LinearFlow(), t.loaded.LinearFlow()
	for _, i := range t.inverters {
		site := t.Part.Sites[i]
		volts := idle.SiteVoltage(site)
		if t.heading[i] = direction(volts); volts == 0 {
			continue
		}
		t.sagPU[i] = min(1, protection.Magnitude(loaded.SiteVoltage(site))/protection.Magnitude(volts))
		if t.transfer != study.Normal {
			continue // all count at nameplate
		}
		for _, from := range t.inverters {
			t.swingPU[i] += protection.Magnitude(idle.VoltageGain(site, t.Part.Sites[from])) * t.site(from).RatedA() * t.site(from).LimitPU
		}
	}
}

// siteAmps is the most that an inverter gives in a fault at each level. It holds its power as
// its voltage sags, up to its limit.
func (t *topology) siteAmps(linear *fault.Linear, i int) [study.Levels]float64 {
	site := t.site(i)
	amps := atEveryLevel(site.RatedA() * site.LimitPU)
	if site.Support || t.transfer != study.Normal {
		return amps
	}
	leastPU := protection.Magnitude(linear.SiteVoltage(t.Part.Sites[i]))*t.sagPU[i] - t.swingPU[i]
	for level, band := range study.Bands() {
		if output := float64(band) / plan.FullOutput; output < leastPU*site.LimitPU {
			amps[level] = site.RatedA() * output / leastPU
		}
	}
	return amps
}

// cone is a range of directions: a centre and, as a unit phasor, a half-width.
type cone struct{ centre, width complex128 }

func newCone(centre complex128, slack float64) cone {
	return cone{direction(centre), cmplx.Rect(1, min(followerSpread+slack, math.Pi))}
}

// push is the most that one amp from an inverter adds along any direction in the cone.
func (t *topology) push(i int, gain complex128, along cone) float64 {
	size := protection.Magnitude(gain)
	if !follows(t.site(i)) {
		return size
	}
	relative := gain * t.heading[i] * cmplx.Conj(along.centre)
	if real(relative) >= size*real(along.width) {
		return size
	}
	return max(0, real(relative)*real(along.width)+math.Abs(imag(relative))*imag(along.width))
}

// strayA bounds the infeed that other feeders' transfers can bring to a section's busbar.
func (t *topology) strayA(section int) (amps float64) {
	busbar, feeder := t.busbar(t.tree, section), t.g.Relays[t.tree.Sections[section].Relay].Feeder
	for i, moved := range t.moved {
		if transfer := &t.g.Transfers[t.Part.Transfers[i]]; transfer.From == feeder || transfer.To == feeder {
			continue
		}
		for _, site := range moved {
			if t.busbar(t.trees[i], t.trees[i].OfBus(t.site(site).Bus)) != busbar {
				continue
			}
			if s := t.site(site); s.Kind == grid.Machine {
				amps += limitA(s, t.kv(section)) / s.XPU
			} else {
				amps += limitA(s, t.kv(section))
			}
		}
	}
	return amps
}
