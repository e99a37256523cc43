package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// What a relay is taken to be unless its list says otherwise.
const (
	defaultGroups     = 6
	defaultSwitchTime = 4 * time.Millisecond
	defaultAgents     = 3
)

func isFuse(r grid.Relay) bool {
	return r.Fixed != nil && (r.Fixed.Phase.Curve == protection.FuseK || r.Fixed.Phase.Curve == protection.FuseT)
}

// formFeeders orders the relays from the source outward, completes them, and makes each tree of them a feeder.
// labels holds the feeder names that a list gave, by line.
func formFeeders(d *draft.Draft, t *tree, labels map[int]string) {
	rank := make([]int, len(d.Buses))
	for i, bus := range t.order {
		rank[bus] = i
	}
	slices.SortFunc(d.Relays, func(a, b grid.Relay) int { return rank[t.beyond[a.Line]] - rank[t.beyond[b.Line]] })
	guard, kva := t.protectors(d.Relays), through(d.Grid, t)
	backups := make([]int, len(d.Relays))
	for i, relay := range d.Relays {
		backups[i] = guard[t.upstream(relay)]
	}
	heads := zoneHeads(backups)
	for i := range d.Relays {
		relay := &d.Relays[i]
		far := t.beyond[relay.Line]
		relay.Name, relay.AtTo = d.Unique("relay", relay.Name), far == d.Lines[relay.Line].From
		if relay.Fixed == nil {
			relay.CTRatio = cmp.Or(relay.CTRatio, ctRatio(kva[far]/(math.Sqrt(3)*d.Buses[far].KV)))
			if relay.Groups == 0 {
				relay.Groups, relay.SwitchTime = defaultGroups, defaultSwitchTime
			}
		}
		if !heads[i] {
			relay.Feeder = d.Relays[backups[i]].Feeder
			continue
		}
		if backups[i] != grid.None {
			d.Note(fmt.Sprintf("a zone holds at most %d devices, so these head zones of their own", zoneSize), relay.Name)
		}
		relay.Feeder = len(d.Feeders)
		d.Feeders = append(d.Feeders, grid.Feeder{
			Name: d.Unique("feeder", cmp.Or(labels[relay.Line], relay.Name)), Substation: d.Buses[t.upstream(*relay)].Name, Agents: defaultAgents,
		})
	}
	noteUnprotected(d, t, guard)
}

// zoneHeads marks the relays with no backup, and cuts the largest branches off any tree that is too large.
// A relay's backup comes before it.
func zoneHeads(backups []int) []bool {
	heads, size, primaries := make([]bool, len(backups)), make([]int, len(backups)), make([][]int, len(backups))
	for i, backup := range slices.Backward(backups) {
		size[i] = 1
		slices.SortStableFunc(primaries[i], func(a, b int) int { return size[a] - size[b] })
		for _, primary := range primaries[i] {
			if heads[primary] = size[i]+size[primary] > zoneSize; !heads[primary] {
				size[i] += size[primary]
			}
		}
		if heads[i] = backup == grid.None; !heads[i] {
			primaries[backup] = append(primaries[backup], i)
		}
	}
	return heads
}

// through sums the kVA of load beyond each bus.
func through(g *grid.Grid, t *tree) []float64 {
	kva := make([]float64, len(g.Buses))
	for _, load := range g.Loads {
		kva[load.Bus] += math.Hypot(load.KW, load.KVAr)
	}
	return t.sumBeyond(func(bus int) float64 { return kva[bus] })
}

// ctRatio returns that of the smallest usual 5 A current transformer that carries 1.5 times the load.
func ctRatio(loadA float64) float64 {
	for _, primaryA := range []float64{100, 200, 300, 400, 600, 800, 1200, 2000, 3000} {
		if primaryA >= 1.5*loadA {
			return primaryA / 5
		}
	}
	return 4000 / 5
}

func noteUnprotected(d *draft.Draft, t *tree, guard []int) {
	const couplerKm = 0.005
	for i, line := range d.Lines {
		if !line.Open && t.beyond[i] == grid.None && guard[line.From] == grid.None && line.LengthKm > couplerKm {
			d.Note("no relay protects these lines, which lie on loops (open a tie to make the feeders radial)", line.Name)
		}
	}
}

// proposeTransfers lets the section at each end of each tie be fed from the other end.
func proposeTransfers(d *draft.Draft, t *tree) {
	guard := t.protectors(d.Relays)
	for i, tie := range d.Lines {
		for _, ends := range [][2]int{{tie.From, tie.To}, {tie.To, tie.From}} {
			moved, host := guard[ends[0]], guard[ends[1]]
			if !tie.Open || len(tie.Nodes) < 3 || moved == grid.None || host == grid.None {
				continue
			}
			from, to, relay := t.headFeeder(d, guard, moved), t.headFeeder(d, guard, host), d.Relays[moved]
			if from != to && guard[t.upstream(relay)] != grid.None {
				name := d.Unique("transfer", relay.Name+" via "+tie.Name)
				d.Transfers = append(d.Transfers, grid.Transfer{Name: name, From: from, To: to, Open: relay.Line, Close: i})
			}
		}
	}
}

// headFeeder returns the feeder of the relay that stands first between the source and the given one.
func (t *tree) headFeeder(d *draft.Draft, guard []int, relay int) int {
	for guard[t.upstream(d.Relays[relay])] != grid.None {
		relay = guard[t.upstream(d.Relays[relay])]
	}
	return d.Relays[relay].Feeder
}
