package figures

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// step says that an element needs at least seconds at any current up to amps.
type step struct{ amps, seconds float64 }

// ideal is a lower bound on any settings that keep the margin over the same bounds: that of a
// relay that can take any characteristic at all, with no steps in its settings, no security
// factor and no lease to fit. Each is then exactly a margin above its slowest primary.
type ideal struct {
	*study.Study
	anchor     int
	everywhere bool
	known      map[study.Unit]*[2][]step
}

func newIdeal(s *study.Study, anchor int, everywhere bool) *ideal {
	return &ideal{Study: s, anchor: anchor, everywhere: everywhere, known: map[study.Unit]*[2][]step{}}
}

// steps returns a unit's staircases, from the highest current down.
func (b *ideal) steps(u study.Unit) *[2][]step {
	if known := b.known[u]; known != nil {
		return known
	}
	fastest := step{math.Inf(1), study.LeastDelayS}
	stairs := &[2][]step{{fastest}, {fastest}}
	if b.known[u] = stairs; b.Relay(u).Fixed != nil {
		return stairs // a bound may take it as instantaneous
	}
	for _, duty := range b.Duties[u] {
		if duty.Transfer != study.Normal && !b.everywhere {
			continue
		}
		for _, link := range duty.Links {
			marginS := study.MarginS + min(b.Relay(link.Primary).SwitchTime, study.BlindAllowance).Seconds()
			for _, below := range b.steps(link.Primary)[link.Against] {
				amps := min(link.Through.At[b.anchor], below.amps*link.Ratio+link.Excess.At[b.anchor])
				stairs[link.Kind] = append(stairs[link.Kind], step{amps, below.seconds + marginS})
			}
		}
	}
	for kind, all := range stairs {
		slices.SortFunc(all, func(x, y step) int { return cmp.Or(cmp.Compare(y.amps, x.amps), cmp.Compare(y.seconds, x.seconds)) })
		stairs[kind] = all[:1]
		for _, s := range all[1:] {
			if s.seconds > stairs[kind][len(stairs[kind])-1].seconds {
				stairs[kind] = append(stairs[kind], s)
			}
		}
	}
	return stairs
}

// time is the least operate time for a fault. An element with under an amp sees nothing.
func (b *ideal) time(u study.Unit, amps [2]float64) float64 {
	least := b.Part.Grid.Limits.BackupS
	for kind, stairs := range b.steps(u) {
		seconds := 0.0
		for _, s := range stairs {
			if amps[kind] <= s.amps {
				seconds = s.seconds
			}
		}
		if amps[kind] > 1 {
			least = min(least, seconds)
		}
	}
	return least
}
