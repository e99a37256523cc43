package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// seen returns the phasors of which an element takes the largest.
func seen(kind study.Kind, amps [3]complex128) phases {
	if kind == study.Ground {
		return phases{amps[0] + amps[1] + amps[2]}
	}
	return amps
}

func (t *topology) typesOn(line int) []fault.Type {
	if t.balanced {
		return []fault.Type{fault.ABC, fault.AB, fault.ABG, fault.AG}
	}
	return fault.TypesOn(&t.g.Lines[line])
}

// entry finds the point of a section's lines that is next to the relay of the given one.
func (t *topology) entry(relayOf, section int) (fault.Fault, bool) {
	near, _ := t.g.Ends(t.tree.Sections[relayOf].Relay)
	lines := t.tree.Sections[section].Lines
	if own := t.g.Relays[t.tree.Sections[relayOf].Relay].Line; slices.Contains(lines, own) {
		lines = []int{own}
	}
	for _, index := range lines {
		switch line := &t.g.Lines[index]; near {
		case line.From:
			return fault.Fault{Line: index}, true
		case line.To:
			return fault.Fault{Line: index, At: 1}, true
		}
	}
	return fault.Fault{}, false
}

// peak gathers the most current that one of a backup's elements sees.
type peak struct {
	kind, against study.Kind
	sums          []*sum
	worst         fault.Fault
	worstA, ratio float64
}

// addLinks bounds the currents of a section's relay and its backup. The nearest fault gives the most.
func (t *topology) addLinks(primary int, duty *study.Duty) {
	backup := t.tree.Sections[primary].Parent
	f, found := t.entry(primary, primary)
	if !found {
		// A reversed relay with nothing but a bus behind it: a fault on its other side is the same.
		f, _ = t.entry(primary, backup)
	}
	peaks := [2]peak{{kind: study.Phase}, {kind: study.Ground, against: study.Ground}}
	if fixed := t.Relay(t.unit(primary)).Fixed; fixed != nil && t.unit(primary).Element(fixed, study.Ground).PickupA == 0 {
		peaks[study.Ground].against = study.Phase
	}
	t.withEachMachineSet(backup, func() {
		for _, f.Type = range t.typesOn(f.Line) {
			f.Ohm = 0
			ohm := t.addFault(&peaks, primary, f)
			if f.Type >= fault.ABG && f.Type <= fault.CAG {
				// Some resistance to ground raises one phase's current above the bolted fault's.
				for _, share := range [...]float64{0.12, 0.35, 1} {
					f.Ohm = share * ohm
					t.addFault(&peaks, primary, f)
				}
			}
		}
	})
	t.afterwards(func() { duty.Links = append(duty.Links, t.links(primary, &peaks)...) })
}

func (t *topology) links(primary int, peaks *[2]peak) (links []study.Link) {
	backup := t.tree.Sections[primary].Parent
	var excess [2]*sum
	excess[study.Phase], excess[study.Ground] = t.excess(primary)
	for kind, p := range peaks {
		if len(p.sums) == 0 {
			continue
		}
		if p.against != p.kind { // the primary's phase carries what hangs below it, too
			below, _ := t.standingSums(primary)
			excess[kind].add(below)
		}
		through := merge(p.sums)
		through.base += t.strayA(backup)
		for i, zones := range t.Zones {
			if !slices.Contains(zones, t.Relay(t.unit(backup)).Feeder) {
				through.base += through.sites[i][study.Levels-1]
				through.sites[i] = atEveryLevel(0)
			}
		}
		links = append(links, study.Link{
			Primary: t.unit(primary), Kind: p.kind, Against: p.against, Worst: p.worst,
			Through: t.bound(through), Excess: t.bound(excess[kind]),
			Ratio: math.Ceil(max(p.ratio, t.kv(primary)/t.kv(backup))*1e3-1e-3) / 1e3,
		})
	}
	return links
}

// addFault adds one fault's bounds to the peaks, and returns the impedance behind it.
func (t *topology) addFault(peaks *[2]peak, primary int, f fault.Fault) (ohm float64) {
	backup := t.tree.Sections[primary].Parent
	relay := t.tree.Sections[backup].Relay
	loaded := t.loaded.Linear(f).Base(relay)
	linear := t.strong.Linear(f)
	base, beyond := linear.Base(relay), linear.Base(t.tree.Sections[primary].Relay)
	gains := t.gains(linear, relay)
	siteA := t.spareAmps
	for _, i := range t.inverters {
		siteA[i] = t.siteAmps(linear, i)
	}
	for k := range peaks {
		p := &peaks[k]
		amps := seen(p.kind, base)
		most := amps.largest()
		if p.kind == study.Ground && (!f.Type.Grounded() || f.Ohm > 0) {
			continue
		}
		if primaryA := seen(p.against, beyond).largest(); primaryA > 1 {
			p.ratio = max(p.ratio, most/primaryA)
		}
		if most > p.worstA {
			p.worst, p.worstA = f, most
		}
		for phase, phasor := range amps {
			// A phase that carries no fault current stays below pickup.
			if size := protection.Magnitude(phasor); size > most/2 || phase == 0 && p.kind == study.Ground {
				s := t.newSum(guard * max(size, protection.Magnitude(seen(p.kind, loaded)[phase])/t.sections[backup].strongSag))
				t.addInfeed(s, phasor, func(i int) complex128 { return seen(p.kind, gains[i])[phase] }, siteA)
				p.sums = append(p.sums, s)
			}
		}
	}
	return t.kv(backup) * 1e3 / math.Sqrt(3) / max(1, phases(base).largest())
}

// gains gives what an amp from each inverter adds at a relay. It is valid until the next call.
func (t *topology) gains(linear *fault.Linear, relay int) [][3]complex128 {
	for _, i := range t.inverters {
		t.spareGains[i] = linear.Gain(relay, t.Part.Sites[i])
	}
	return t.spareGains
}

// addInfeed adds each inverter's share along the total current, which lies within a known
// angle of the source's.
func (t *topology) addInfeed(s *sum, base complex128, gain func(site int) complex128, siteA [][study.Levels]float64) {
	var total float64
	for _, i := range t.inverters {
		total += protection.Magnitude(gain(i)) * siteA[i][study.Levels-1]
	}
	slack := math.Pi
	if total < protection.Magnitude(base) {
		slack = math.Asin(total / protection.Magnitude(base))
	}
	along := newCone(base, slack)
	for _, i := range t.inverters {
		perAmp := t.push(i, gain(i), along)
		for level, amps := range siteA[i] {
			s.sites[i][level] = perAmp * amps
		}
	}
}

func (s *sum) add(other *sum) {
	s.base += other.base
	for i := range s.sites {
		for level := range s.sites[i] {
			s.sites[i][level] += other.sites[i][level]
		}
	}
}

// merge returns a sum that is never below any of them. One with a lower base raises the
// terms only by what its shortfall does not cover.
func merge(sums []*sum) *sum {
	slices.SortStableFunc(sums, func(a, b *sum) int { return int(math.Round(b.base*1e3) - math.Round(a.base*1e3)) })
	merged := sums[0]
	for _, s := range sums[1:] {
		var over float64
		for i := range s.sites {
			var most float64
			for level, amps := range s.sites[i] {
				most = max(most, amps-merged.sites[i][level])
			}
			over += most
		}
		if over <= max(0, merged.base-s.base) {
			continue
		}
		share := 1 - max(0, merged.base-s.base)/over
		for i := range s.sites {
			before := 0.0
			for level, amps := range s.sites[i] {
				at := &merged.sites[i][level]
				*at = max(before, *at+share*max(0, amps-*at))
				before = *at
			}
		}
	}
	return merged
}
