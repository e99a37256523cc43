package importer

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// farEnd is the end of a line that is further from the source.
func (f *fitter) farEnd(line int) int {
	if l := f.Lines[line]; f.line[l.From] == line {
		return l.From
	}
	return f.Lines[line].To
}

// relieve adds a relay on each branch of a section where its faults fall out of its relay's reach. It reports
// whether the gap's own line now has another relay.
func (f *fitter) relieve(gap Gap) bool {
	const margin, smallShare = 1.08, 0.15
	amps, head, far := f.weakest[0], f.beyond[gap.Relay], f.farEnd(gap.Line)
	if gap.Ground {
		amps = f.weakest[1]
	}
	// Currents are compared as the relay sees them, through any transformer.
	seen := func(bus int) float64 { return amps[bus] * f.Buses[bus].KV }
	least, start := seen(far)*gap.Short*margin, slices.Index(f.order, head)
	now := f.protectors(f.Relays)
	owns := func(bus int) bool { return now[bus] != grid.None && f.Relays[now[bus]].Line == gap.Relay }
	for i := start + 1; i < start+f.size[head]; i++ {
		bus := f.order[i]
		if !owns(bus) || f.secondary[bus] || f.line[bus] == grid.None || bus != far && !(seen(bus) < least && !math.IsInf(least, 1)) {
			continue
		}
		// A trunk's relay goes as far out as it can, where it carries least. A lateral's goes at its start.
		seat := grid.None
		for at := bus; at != head; at = f.parent[at] {
			holds := f.line[at] != grid.None && f.beyond[f.line[at]] == at && !f.barred[at]
			if seat != grid.None && f.kva[at] > smallShare*f.kva[head] {
				break
			}
			if holds {
				seat = at
			}
		}
		if seat != grid.None {
			f.add(seat)
			f.thin(f.line[seat])
			now = f.protectors(f.Relays)
		}
	}
	return !owns(far)
}

// thin takes out proposed relays, but for that on one line, until no chain is deeper than the limit. Each time it is
// the one that sheds least of the load, which does least to lower a pickup.
func (f *fitter) thin(spared int) {
	for {
		guard, count := f.protectors(f.Relays), len(f.Relays)
		backup := func(i int) int { return guard[f.upstream(f.Relays[i])] }
		worst, worstShare := grid.None, 0.0
		for leaf := range count {
			var chain []int
			for i := leaf; i != grid.None; i = backup(i) {
				if !isFuse(f.Relays[i]) && !f.isTransformers(f.Relays[i]) {
					chain = append(chain, i)
				}
			}
			for j := 0; len(chain) > f.depth && j < len(chain)-1; j++ {
				relay, before := f.Relays[chain[j]], f.beyond[f.Relays[chain[j+1]].Line]
				far := f.beyond[relay.Line]
				share := f.kva[far] / f.kva[before]
				if j > 0 {
					share = max(share, f.kva[f.beyond[f.Relays[chain[j-1]].Line]]/f.kva[far])
				}
				if share > worstShare && !f.given[relay.Line] && relay.Line != spared && f.Buses[far].KV == f.Buses[before].KV {
					worst, worstShare = chain[j], share
				}
			}
		}
		if worst == grid.None {
			return
		}
		f.Relays = slices.Delete(f.Relays, worst, worst+1)
	}
}

// searchRoundBanks leaves only a feeder's first relay before each grounding bank. A bank feeds every ground fault
// through all three phases, so a relay before it must be set above that.
//
// Step 5. Only a feeder's first relay stays before a grounding bank, and on up to 300 buses the planner looks for single changes.
// Either may leave a large transformer to a line's relay, which the proof names. This is skipped as step 4 is, and with
// `--keep-settings`.
//
//reference:import Fitting
func (f *fitter) searchRoundBanks(first []grid.Relay) bool {
	f.barred = map[int]bool{}
	defer func() { f.barred = nil }()
	guard := f.protectors(first)
	for _, t := range f.Transformers {
		for _, wye := range t.Windings {
			grounds := len(wye.Legs) == 3 && wye.Legs[0][1] == grid.Ground && slices.ContainsFunc(t.Windings, func(w grid.Winding) bool {
				return w.Legs[0].BetweenPhases() && f.parent[w.Bus] == wye.Bus
			})
			for bus := wye.Bus; grounds && guard[bus] != grid.None; bus = f.parent[bus] {
				f.barred[bus] = true
			}
		}
	}
	kept := slices.DeleteFunc(slices.Clone(first), func(r grid.Relay) bool {
		isOwn := slices.ContainsFunc(f.own, func(own grid.Relay) bool { return own.Line == r.Line })
		return f.barred[f.beyond[r.Line]] && f.barred[f.upstream(r)] && (isOwn || !f.given[r.Line])
	})
	for i := range kept {
		if guard[f.upstream(kept[i])] == grid.None && !f.given[kept[i].Line] {
			kept[i] = f.onFirstSwitch(kept[i])
		}
	}
	gaps := f.gaps
	if f.mayAdd && f.accepting && len(kept) < len(first) && f.search(kept, false) {
		return true
	}
	f.gaps = gaps
	return false
}

// onFirstSwitch moves a head back over the switches that feed nothing else. No line is then left behind it, whose faults a bank would feed.
func (f *fitter) onFirstSwitch(head grid.Relay) grid.Relay {
	for {
		bus := f.upstream(head)
		if f.line[bus] == grid.None || f.beyond[f.line[bus]] != bus || f.size[bus] != f.size[f.beyond[head.Line]]+1 {
			return head
		}
		head = f.relayBefore(bus)
	}
}
