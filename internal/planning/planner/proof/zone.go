package proof

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// zoneWriter adds a bound to a zone when a condition first needs it.
type zoneWriter struct {
	*study.Study
	zone *plan.Zone
	// slots gives the place in the zone of each of the plan's sites that reports to it.
	slots     map[int]int
	written   map[*study.Bound]int32
	transfers map[int]int32
}

func newZoneWriter(s *study.Study, zone *plan.Zone) *zoneWriter {
	w := &zoneWriter{Study: s, zone: zone, slots: map[int]int{}, written: map[*study.Bound]int32{}, transfers: map[int]int32{}}
	for slot, site := range zone.Sites {
		w.slots[site.Index] = slot
	}
	return w
}

func (w *zoneWriter) add(bound plan.Bound) int32 {
	w.zone.Bounds = append(w.zone.Bounds, bound)
	return int32(len(w.zone.Bounds) - 1)
}

// atMost is the condition that a bound stays within some amps. Equal bounds are written once:
// relays on one bus share theirs.
func (w *zoneWriter) atMost(b *study.Bound, amps float64, name func() string) plan.Condition {
	index, written := w.written[b]
	if !written {
		terms := slices.Clone(b.Terms)
		for i := range terms {
			terms[i].Site = w.slots[w.Part.Sites[terms[i].Site]]
		}
		index = int32(slices.IndexFunc(w.zone.Bounds, func(other plan.Bound) bool {
			return other.Base == b.Base && other.Transfer == nil && slices.EqualFunc(other.Terms, terms, func(x, y plan.Term) bool {
				return x.Site == y.Site && slices.Equal(x.Amps, y.Amps)
			})
		}))
		if index < 0 {
			index = w.add(plan.Bound{Name: name(), Base: b.Base, Terms: terms})
		}
		w.written[b] = index
	}
	return plan.Condition{Bound: index, AtMost: int32(amps)}
}

// notDuring is the condition that a transfer's cap is 0.
func (w *zoneWriter) notDuring(transfer int) plan.Condition {
	index, written := w.transfers[transfer]
	if !written {
		g := w.Part.Grid
		index = w.add(plan.Bound{
			Name: "transfer " + g.Transfers[transfer].Name, Transfer: new(w.slots[len(g.Sites)+transfer]), Base: 1,
		})
		w.transfers[transfer] = index
	}
	return plan.Condition{Bound: index}
}
