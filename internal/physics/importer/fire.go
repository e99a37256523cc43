package importer

import (
	"cmp"
	"fmt"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// Speed is how fast the fast trips of a grid's plan are.
type Speed struct {
	// Fast counts the feeders that have a fast trip, or whose normal is as fast. Quick counts those of two levels at most.
	Fast, Quick int
	// LongestS is the longest clearing time of any of those, without the breaker's.
	LongestS float64
}

// restraint is what a proposal gives up for a faster trip. The zero value gives up nothing.
type restraint struct {
	// relays bounds those that a feeder starts with. The fitting adds more where faults are out of reach.
	relays int
	// ohm bounds the fault resistances that the import chooses.
	ohm float64
}

// attempt is one import of a grid with fire risk.
type attempt struct {
	*imported
	Speed
}

func (a attempt) isQuick() bool { return a.Quick == len(a.Feeders) }

// betters ignores a gain that makes no fast trip quick, which is not worth what a later attempt gives up.
func (a attempt) betters(other attempt) bool {
	share := func(a attempt, feeders int) float64 { return float64(feeders) / float64(len(a.Feeders)) }
	return cmp.Or(
		cmp.Compare(share(a, a.Fast), share(other, other.Fast)),
		cmp.Compare(share(a, a.Quick), share(other, other.Quick)),
	) > 0
}

// keepsUp says whether normal running is as fast and as well backed up as another attempt's. No fast trip is bought with either.
func (a attempt) keepsUp(usual attempt) bool {
	return a.Limits.PrimaryS <= usual.Limits.PrimaryS && coverageOf(a.Draft).unbackedKm <= coverageOf(usual.Draft).unbackedKm
}

// fitForFire imports the models again and again, each time giving up more, until every feeder's fast trip is quick.
//
// With `--fire-risk`, every feeder gets `fire_risk`, and the grid is planned. If a fast trip is missing or takes over 0.44 s, the
// fitting starts again from 4 relays on a feeder, and then with 0.6 and 0.3 of the fault resistance. The first grid whose fast trips
// are all that quick is kept, or else the first with the most, and notes say what it gives up. It never has more line without a backup, or longer
// time limits. Your own relays, bounds and resistances stay. A later import keeps the flag, unless it has `--fresh`.
//
//reference:import Fire risk
func fitForFire(first *imported, paths []string, options Options) *imported {
	const fewRelays = 4
	usual := withSpeed(first, options)
	best := usual
	// try reports whether a restraint leaves a plan.
	try := func(r restraint) bool {
		options.restraint = r
		d, err := equipped(paths, options)
		if err != nil { // what is kept of an earlier grid may have no place among fewer relays
			return false
		}
		if next := withSpeed(d, options); next.betters(best) && next.keepsUp(usual) {
			best = next
		}
		return d.HasPlan
	}
	var r restraint
	mayThin := len(first.AppliedTo(draft.MaxRelays)) > 0 && options.MaxRelays == 0
	if !best.isQuick() && mayThin && try(restraint{relays: fewRelays}) {
		r.relays = fewRelays
	}
	mayLower := first.HasPlan && (options.PhaseFaultOhm == nil || options.GroundFaultOhm == nil)
	for _, share := range []float64{0.6, 0.3} {
		r.ohm = math.Ceil(100*share*max(first.Limits.PhaseFaultOhm, first.Limits.GroundFaultOhm)) / 100
		if !best.isQuick() && mayLower && r.ohm > 0 {
			try(r)
		}
	}
	best.report(usual)
	return best.imported
}

func withSpeed(d *imported, options Options) attempt {
	g, err := d.Typed()
	if err != nil || !d.HasPlan {
		return attempt{imported: d}
	}
	options.tell("planning fast trips with %d relays and fuses", len(d.Relays))
	return attempt{d, options.Planner.FastTrips(g)}
}

func (a attempt) report(usual attempt) {
	note := func(format string, args ...any) { a.Notes = append(a.Notes, fmt.Sprintf(format, args...)) }
	if a.Fast > 0 {
		note("--fire-risk finds a fast trip for %d of %d feeders, of at most %g s before the breaker's time", a.Fast, len(a.Feeders), a.LongestS)
	} else {
		note("--fire-risk finds no fast trip; plan will say what stands in the way")
	}
	if a.Draft == usual.Draft {
		return
	}
	if len(a.Relays) < len(usual.Relays) {
		note("for a faster trip the grid has %d relays and fuses in place of %d, so a fault cuts off %.0f%% of the load on average in place of %.0f%%",
			len(a.Relays), len(usual.Relays), 100*coverageOf(a.Draft).cutOff, 100*coverageOf(usual.Draft).cutOff)
	}
	if more := len(a.LeftOut) - len(usual.LeftOut); more > 0 {
		note("for a faster trip, left_out has %d more entries", more)
	}
	if now, was := a.Limits, usual.Limits; now.PhaseFaultOhm < was.PhaseFaultOhm || now.GroundFaultOhm < was.GroundFaultOhm {
		note("for a faster trip, faults must be cleared only up to %g ohm between phases and %g ohm to ground, in place of %g and %g ohm",
			now.PhaseFaultOhm, now.GroundFaultOhm, was.PhaseFaultOhm, was.GroundFaultOhm)
	}
}

// coverage is what a grid's relays do for its lines in normal running.
type coverage struct {
	// cutOff is the share of its tree's load that a fault cuts off, if each km of line is as likely to have it.
	cutOff     float64
	unbackedKm float64
}

func coverageOf(d *draft.Draft) (c coverage) {
	p := newProposal(d, newTree(d.Grid))
	guard, headKVA, km := p.protectors(d.Relays), make([]float64, len(d.Buses)), 0.0
	for _, bus := range p.order {
		if guard[bus] == grid.None {
			continue
		}
		relay := &d.Relays[guard[bus]]
		sectionKVA := p.kva[p.beyond[relay.Line]]
		headKVA[bus] = cmp.Or(headKVA[p.parent[bus]], sectionKVA)
		c.cutOff += p.km(bus) * sectionKVA / cmp.Or(headKVA[bus], 1)
		km += p.km(bus)
		if relay.NoBackup != "" {
			c.unbackedKm += p.km(bus)
		}
	}
	c.cutOff /= cmp.Or(km, 1)
	return c
}
