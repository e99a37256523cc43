package proof

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Fill writes the part's relays, pairs and bounds into their zones, whose sites are listed
// already. slots gives each of the grid's relays its place in its zone. The proof must have no failures.
func (p *Proof) Fill(zones []*plan.Zone, slots []int) {
	writers := make(map[int]*zoneWriter, len(p.Part.Feeders))
	for _, feeder := range p.Part.Feeders {
		writers[feeder] = newZoneWriter(p.Study, zones[feeder])
	}
	for r, index := range p.Part.Relays {
		w := writers[p.Part.Grid.Relays[index].Feeder]
		relay := &w.zone.Relays[slots[index]]
		relay.Stagger = p.leases[r].Stagger
		relay.Band = plan.NewBand(&p.ladders[r].Default().Phase, p.Part.Grid.Relays[index].WaitS)
		relay.Ladder, relay.Valid = make([]protection.Settings, p.top(r)+1), make([]plan.Conditions, p.top(r)+1)
		for g := p.top(r); g >= 0; g-- {
			if relay.Ladder[g] = p.ladders[r][g].Settings; g < p.top(r) {
				relay.Valid[g] = both(p.secureWhile(w, r, g), relay.Valid[g+1])
			}
		}
		for _, pair := range p.pairs[r] {
			primary, table := p.Part.Relays[pair.primary], p.table(w, pair)
			w.zone.Pairs = append(w.zone.Pairs, plan.Pair{
				PrimaryZone: p.Part.Grid.Relays[primary].Feeder, Primary: slots[primary], Backup: slots[index],
				Ordered: pair.ordered, Cut: !pair.ordered && p.relies(pair), Compatible: table,
			})
			for g := 0; g < p.top(r) && !pair.ordered; g++ {
				relay.Valid[g] = both(relay.Valid[g], table[0][g])
			}
		}
	}
	for _, w := range writers {
		w.zone.TimeLeases()
	}
}

// secureWhile gives the conditions under which a group does not trip with no fault of its own.
func (p *Proof) secureWhile(w *zoneWriter, r, group int) (conditions plan.Conditions) {
	for _, u := range [...]study.Unit{study.UnitOf(r, false), study.UnitOf(r, true)} {
		for d := range p.Duties[u] {
			duty := &p.Duties[u][d]
			if duty.Transfer != study.Normal && !p.rides(u, duty, group) {
				conditions = append(conditions, w.notDuring(duty.Transfer))
			}
			for _, kind := range study.Kinds() {
				switch {
				case p.secure(u, duty, group, p.Top(), kind):
				case duty.Transfer != study.Normal:
					conditions = append(conditions, w.notDuring(duty.Transfer))
				default:
					name := func() string { return fmt.Sprintf("%s %v standing", p.Name(u), kind) }
					conditions = append(conditions, w.atMost(duty.Standing[kind], standingLimitA(p.pickupA(u, group, kind)), name))
				}
			}
		}
	}
	return conditions
}

// table gives a pair's conditions. Each cell also asks what the cells with a faster primary or
// a slower backup ask, so the table is monotone whatever the rounding. An independent pair
// has the row of the primary's default throughout.
func (p *Proof) table(w *zoneWriter, pair *pair) [][]plan.Conditions {
	table := make([][]plan.Conditions, p.top(pair.primary)+1)
	for primary := range table {
		if !pair.ordered && primary > 0 {
			table[primary] = table[0]
			continue
		}
		row, against := make([]plan.Conditions, p.top(pair.backup)+1), primary
		if !pair.ordered {
			against = p.top(pair.primary)
		}
		for backup := len(row) - 2; backup >= 0; backup-- {
			if row[backup] = row[backup+1]; primary > 0 {
				row[backup] = both(row[backup], table[primary-1][backup])
			}
			for _, l := range pair.links {
				if !never(row[backup]) {
					row[backup] = both(row[backup], p.holdsWhile(w, setting{l, against, backup, p.Top()}))
				}
			}
		}
		table[primary] = row
	}
	return table
}

// holdsWhile gives a link's conditions: the excess of the highest anchor at which the margin
// holds, and the most through current that it holds for with that excess.
func (p *Proof) holdsWhile(w *zoneWriter, at setting) (conditions plan.Conditions) {
	if at.transfer != study.Normal {
		if p.holds(at) {
			return nil
		}
		return plan.Conditions{w.notDuring(at.transfer)}
	}
	mostA, belowA := at.Through.At[p.Top()], 0.0
	for ; at.anchor >= 0; at.anchor-- {
		if excess := at.Excess.At; at.anchor == p.Top() || excess[at.anchor] != excess[at.anchor+1] {
			belowA = p.holdsBelow(at, mostA)
		}
		if belowA <= at.Through.At[at.anchor] || p.slips(at) != nil {
			continue
		}
		if p.slips(at.upTo(min(math.Ceil(belowA)-1, mostA))) != nil {
			belowA = at.Through.At[at.anchor] + 1
		}
		name := func(what string) func() string {
			return func() string { return fmt.Sprintf("%s %v %s %s", p.Name(at.backup), at.Kind, what, p.Name(at.Primary)) }
		}
		if belowA <= mostA {
			conditions = append(conditions, w.atMost(at.Through, math.Ceil(belowA)-1, name("through")))
		}
		if excessA := at.Excess.At[at.anchor]; excessA < at.Excess.At[p.Top()] {
			conditions = append(conditions, w.atMost(at.Excess, excessA, name("beyond")))
		}
		return conditions
	}
	return plan.Conditions{{Bound: plan.Never}}
}

func never(conditions plan.Conditions) bool {
	return len(conditions) > 0 && conditions[0].Bound == plan.Never
}

// both returns the conditions of two lists, with the tightest for each bound. It changes neither.
func both(a, b plan.Conditions) plan.Conditions {
	if len(a)+len(b) == 0 {
		return nil
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y plan.Condition) int {
		return cmp.Or(cmp.Compare(x.Bound, y.Bound), cmp.Compare(x.AtMost, y.AtMost))
	})
	if never(all) {
		return all[:1]
	}
	return slices.CompactFunc(all, func(x, y plan.Condition) bool { return x.Bound == y.Bound })
}
