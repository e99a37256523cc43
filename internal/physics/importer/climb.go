package importer

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// layout is some relays, and how far they are from clearing the faults of their own sections.
type layout struct {
	relays []grid.Relay
	// gaps are the primaries', the worst first.
	gaps      []Gap
	shortfall float64
	// hopeless is set if not even ideal relays would do.
	planned, hopeless bool
}

// judge sums up a try. Any fault that not even an ideal relay clears outweighs all that the planner only just misses.
func (f *fitter) judge(relays []grid.Relay, planned bool, gaps []Gap) layout {
	const perRelay, ifHopeless = 0.01, 0.2
	l, guard, worst := layout{relays: slices.Clone(relays), planned: planned}, f.protectors(relays), map[int]float64{}
	for _, gap := range gaps {
		if primary := guard[f.farEnd(gap.Line)]; primary == grid.None || relays[primary].Line != gap.Relay {
			continue
		}
		short := perRelay * (1 + min(gap.LateS, 1))
		if gap.LateS == 0 {
			short, l.shortfall, l.hopeless = perRelay+math.Log(min(gap.Short, 100)), ifHopeless, true
		}
		l.gaps, worst[gap.Relay] = append(l.gaps, gap), max(worst[gap.Relay], short)
	}
	for _, line := range slices.Sorted(maps.Keys(worst)) {
		l.shortfall += worst[line]
	}
	if len(l.gaps) == 0 && !planned {
		l.shortfall = math.Inf(1) // nothing shows which relay to move
	}
	slices.SortStableFunc(l.gaps, func(a, b Gap) int { return cmp.Compare(b.Short, a.Short) })
	return l
}

// climb starts from the nearest miss so far. It tries a dozen or so changes around the worst gap on the planner
// itself, and keeps the best, until every relay clears its own faults. Backups are looked at only then.
func (f *fitter) climb() bool {
	const mostTries, worthIt = 400, 0.99
	now := f.nearest
	if !f.mayAdd || !f.accepting || math.IsInf(now.shortfall, 1) {
		return false
	}
	for tries := min(mostTries, 5*f.allowance()); !now.planned && len(now.gaps) > 0 && tries > 0 && !f.isSpent(); {
		moves := f.movesFor(now.relays, now.gaps[0])
		results := make([]layout, len(moves))
		sideBySide(len(moves), func(i int) {
			planned, gaps := f.tryRelays(f.withoutBackups(moves[i]))
			results[i] = f.judge(moves[i], planned, gaps)
		})
		tries -= len(moves)
		best := slices.MinFunc(append(results, now), func(a, b layout) int { return cmp.Compare(a.shortfall, b.shortfall) })
		if best.shortfall < worthIt*now.shortfall {
			now = best
		} else {
			relay := now.gaps[0].Relay
			now.gaps = slices.DeleteFunc(slices.Clone(now.gaps), func(gap Gap) bool { return gap.Relay == relay })
		}
	}
	if !now.planned && !now.hopeless {
		f.persist = true
		now.planned, _ = f.tryRelays(f.withoutBackups(now.relays))
		f.persist = now.planned
	}
	if now.planned {
		f.Relays = f.withoutBackups(now.relays)
		f.trimAcceptances()
	}
	return now.planned
}

func (f *fitter) withoutBackups(relays []grid.Relay) []grid.Relay {
	relays, guard := slices.Clone(relays), f.protectors(relays)
	for i := range relays {
		if guard[f.upstream(relays[i])] != grid.None {
			relays[i].NoBackup = cmp.Or(relays[i].NoBackup, noBackupReason)
		}
	}
	return relays
}

// movesFor lists what could bring a fault within its relay's reach: one more relay on the way to it, that
// relay further out, or one of the largest beyond it, which hold its pickups up, elsewhere or gone.
func (f *fitter) movesFor(relays []grid.Relay, gap Gap) (moves [][]grid.Relay) {
	const largest, none = 3, grid.None
	guard, made := f.protectors(relays), map[[2]int]bool{}
	move := func(relay, bus int) {
		moved := slices.Clone(relays)
		if relay != none {
			if f.given[relays[relay].Line] || guard[f.upstream(relays[relay])] == none {
				return
			}
			moved = slices.Delete(moved, relay, relay+1)
		}
		if bus != none {
			moved = append(moved, f.relayBefore(bus))
		}
		if !made[[2]int{relay, bus}] {
			made[[2]int{relay, bus}], moves = true, append(moves, moved)
		}
	}
	along := func(relay, end int, shares ...float64) {
		seats := f.seatsTo(end, guard, relays)
		for i := 0; i < len(shares) && len(seats) > 0; i++ {
			move(relay, seats[int(shares[i]*float64(len(seats)))])
		}
	}
	far := f.farEnd(gap.Line)
	along(none, far, 0.1, 0.3, 0.55, 0.8)
	along(guard[far], far, 0.1, 0.3, 0.6)
	move(guard[far], none)
	for relay, count := guard[far], largest; relay != none; count = 1 {
		beyond := f.primariesOf(relay, guard, relays)
		for _, primary := range beyond[:min(count, len(beyond))] {
			move(primary, none)
		}
		if relay = none; len(beyond) > 0 {
			relay = beyond[0]
			along(relay, f.upstream(relays[relay]), 0.4, 0.8)
			along(relay, f.trunkEnd(relay, guard, relays), 0.3, 0.7)
		}
	}
	return moves
}

// seatsTo lists the buses before which a relay could go, on the way from the start of a bus's section to it.
func (f *fitter) seatsTo(end int, guard []int, relays []grid.Relay) (seats []int) {
	for bus := end; bus != f.beyond[relays[guard[end]].Line]; bus = f.parent[bus] {
		if f.line[bus] != grid.None && f.beyond[f.line[bus]] == bus && !f.secondary[bus] {
			seats = append(seats, bus)
		}
	}
	slices.Reverse(seats)
	return seats
}

// primariesOf lists the next relays beyond one, those with the most load first.
func (f *fitter) primariesOf(relay int, guard []int, relays []grid.Relay) (primaries []int) {
	for i := range relays {
		if guard[f.upstream(relays[i])] == relay {
			primaries = append(primaries, i)
		}
	}
	slices.SortStableFunc(primaries, func(a, b int) int {
		return cmp.Compare(f.kva[f.beyond[relays[b].Line]], f.kva[f.beyond[relays[a].Line]])
	})
	return primaries
}

// trunkEnd is the last bus of a relay's section that has over half of its load beyond it.
func (f *fitter) trunkEnd(relay int, guard []int, relays []grid.Relay) int {
	head := f.beyond[relays[relay].Line]
	end := head
	for _, bus := range f.order[slices.Index(f.order, head):][:f.size[head]] {
		if guard[bus] == relay && f.kva[bus] > f.kva[head]/2 {
			end = bus
		}
	}
	return end
}
