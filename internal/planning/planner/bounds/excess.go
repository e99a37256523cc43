package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// between returns what hangs between a primary and its backup.
func (t *topology) between(primary, backup int) *subtree {
	between, beyond := t.sections[backup], &t.sections[primary]
	alike := t.alike(primary, backup)
	if alike {
		between.load, between.shunt = between.load.minus(beyond.load), between.shunt.minus(beyond.shunt)
		between.straying, between.pull = between.straying.minus(beyond.straying), between.pull.minus(beyond.pull)
		between.residual, between.drained = between.residual.minus(beyond.residual), between.drained.minus(beyond.drained)
		between.foreign, between.unshared = foreign{}, nil // addLinks solves what the two differ by
		between.returned = slices.Clone(between.returned)
		for i := range between.returned {
			if beyond.returned == nil {
				between.returned[i] = between.returned[i].minus(beyond.residual)
			} else {
				between.returned[i] = between.returned[i].minus(beyond.returned[i])
			}
		}
	}
	// Opening a line on the way to the primary leaves no fault to see, and one below it changes both alike.
	apart := map[int]bool{}
	for feed := t.wiring.Feed(t.wiring.Beyond(t.relay(primary).Line)); feed.Parent != grid.None; feed = t.wiring.Feed(feed.Parent) {
		apart[feed.Line] = true
	}
	for _, b := range beyond.branches {
		apart[b.line] = alike
	}
	between.branches = slices.DeleteFunc(slices.Clone(between.branches), func(b branch) bool { return apart[b.line] })
	between.sites = slices.DeleteFunc(slices.Clone(between.sites), func(site int) bool {
		return t.hasSite(primary, site) || t.site(site).Rotating() // its output is paired with what it feeds the fault
	})
	t.measureStray(backup, &between)
	return &between
}

// alike says whether a primary's currents reach its backup on the same phases, and at the same
// voltage but for regulators.
func (t *topology) alike(primary, backup int) bool {
	near, _ := t.g.Ends(t.tree.Sections[primary].Relay)
	for feed := t.wiring.Feed(near); feed.Parent != grid.None && feed.Line != t.relay(backup).Line; feed = t.wiring.Feed(feed.Parent) {
		if feed.Line != grid.None && t.g.Lines[feed.Line].ToNodes != nil {
			return false
		}
		if feed.Transformer != grid.None {
			windings := t.g.Transformers[feed.Transformer].Windings
			if slices.ContainsFunc(windings, func(w grid.Winding) bool { return !slices.Equal(w.Legs, windings[0].Legs) }) {
				return false
			}
		}
	}
	return t.kv(backup) == t.kv(primary)
}

// turning allows for sites below a directional primary that turn its current out of the forward
// sector, while load keeps the backup's inside. In a resistive fault between two phases the leading
// one is only 15 degrees from the edge. The primary is then left with the other, which is 60 degrees
// behind and so smaller by at most the batteries' current. Export at unity power factor takes from
// both alike, but for the lead that a machine gives the fault's current. At the edge, load adds at
// most cos 45 of itself, so the rest offsets the sites.
//
// A current that leads by over 45 degrees is at most √2 times its leading part, of which the fault
// gives leadA. So this matters only up to the through current that is returned.
func (t *topology) turning(usual *sum, between *subtree, primary, backup int, leadA float64) (excess, through *sum) {
	const machineShare = 0.2
	excess, through = usual.atLeast(0), usual.atLeast(usual.base+math.Sqrt2*leadA)
	// Capacitors below it lead as a battery can.
	shuntA := guard * t.sections[primary].shunt.largest()
	totalA := shuntA
	for _, i := range t.sections[primary].sites {
		amps, share, lead := limitA(t.site(i), t.kv(backup)), 1.0, 1.0
		if t.follows(i) {
			if share, lead = 0, math.Sin(followerSpread); t.site(i).Rotating() {
				share, lead = machineShare, math.Sin(machineSpread)
			}
		}
		excess.sites[i], through.sites[i], totalA = atEveryLevel(share*amps), atEveryLevel(math.Sqrt2*lead*amps), totalA+share*amps
	}
	spareA := max(0, (1-math.Sqrt2/2)*between.load.largest()-between.shunt.largest())
	if totalA <= spareA+1 {
		return nil, nil
	}
	excess.base += shuntA * (1 - spareA/totalA)
	for _, i := range t.sections[primary].sites {
		excess.sites[i] = atEveryLevel(excess.sites[i][0] * (1 - spareA/totalA))
	}
	return excess, through
}

// leadA is the most by which a fault at a place puts a relay's current ahead of its voltage.
func (t *topology) leadA(section int, p place, ohm float64) (amps float64) {
	const betweenSamples = 1.05
	for _, p.Type = range t.typesAt(p) {
		for _, share := range [...]float64{2, 3, 4.5, 6.5, 10, 20} {
			p.Ohm = share * ohm
			linear := p.solve(t.strong)
			for _, z := range relative(t.onward(section, linear), linear.Phasors(t.tree.Sections[section].Relay).Prefault) {
				// A current near the opposite of its voltage is a healthy phase's.
				if real(z) > 0 {
					amps = max(amps, betweenSamples*imag(z))
				}
			}
		}
	}
	return amps
}
