package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

const (
	defaultAgents = 3
	highVoltageKV = 52
)

func isFuse(r grid.Relay) bool { return r.Fixed != nil && r.Fixed.IsFuse() }

func ampsOf(kva, kv float64) float64 { return kva / (math.Sqrt(3) * kv) }

// complete gives a relay its final name and, where nothing says otherwise, a CT for its load and its type's groups.
func complete(d *draft.Draft, relay *grid.Relay, loadA float64) {
	relay.Name = d.Unique("device", relay.Name)
	spec := d.TypeOf(relay)
	if hasCTs := relay.Fixed == nil || relay.Type != nil; hasCTs && relay.CTRatio == 0 {
		secondaryA := ratedSecondaryA(spec)
		relay.CTRatio = ratedPrimaryA(loadA) / secondaryA
		d.Note(fmt.Sprintf("these are taken to have CTs for %g A relays (supply ct_ratio with --relays, or --relay-type)", secondaryA), relay.Name)
	}
	if relay.Fixed == nil && relay.Type == nil {
		d.Applies(draft.RelayType, relay.Name)
	}
	if relay.Fixed == nil && relay.Groups == 0 {
		relay.Groups, relay.SwitchTime = spec.Groups, spec.Blind
	}
}

// formFeeders orders the relays from the source outward, completes them, and makes each tree of them a feeder.
// rows holds a list's rows, by line.
func formFeeders(d *draft.Draft, t *tree, rows map[int]sheet.Row) error {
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
	heads, labels := zoneHeads(d.Relays, backups), make([]string, len(backups))
	for i := range d.Relays {
		relay := &d.Relays[i]
		far := t.beyond[relay.Line]
		relay.AtTo = far == d.Lines[relay.Line].From
		complete(d, relay, ampsOf(kva[far], d.Buses[far].KV))
		label := ""
		if row, listed := rows[relay.Line]; listed {
			label = row.Text("feeder")
		}
		if backups[i] == grid.None {
			labels[i] = cmp.Or(label, relay.Name)
		} else if labels[i] = labels[backups[i]]; label != "" && draft.Key(label) != draft.Key(labels[i]) && !heads[i] {
			return fmt.Errorf("line %d: column feeder: relay %q is fed through feeder %q, so it cannot be on %q",
				rows[relay.Line].Line, relay.Name, labels[i], label)
		}
		if !heads[i] {
			relay.Feeder = d.Relays[backups[i]].Feeder
			continue
		}
		if backups[i] != grid.None {
			d.Note(fmt.Sprintf("a zone holds at most %d relays, with %d fuses counting as one, so these head zones of their own", zoneSize, fusesPerRelay), relay.Name)
		}
		relay.Feeder = len(d.Feeders)
		d.Feeders = append(d.Feeders, grid.Feeder{
			Name: d.Unique("feeder", cmp.Or(label, relay.Name)), Substation: d.Buses[t.upstream(*relay)].Name, Agents: defaultAgents,
		})
	}
	noteUnprotected(d, t, guard)
	return nil
}

// fusesPerRelay is how many fuses take a relay's room in a zone. They have no node, and a tree that is cut can have no modes.
const fusesPerRelay = 16

// zoneHeads marks the relays with no backup, and cuts the largest branches off any tree that is too large.
// A relay's backup comes before it.
func zoneHeads(relays []grid.Relay, backups []int) []bool {
	heads, size, primaries := make([]bool, len(backups)), make([]int, len(backups)), make([][]int, len(backups))
	for i, backup := range slices.Backward(backups) {
		size[i] = fusesPerRelay
		if isFuse(relays[i]) {
			size[i] = 1
		}
		slices.SortStableFunc(primaries[i], func(a, b int) int { return size[a] - size[b] })
		for _, primary := range primaries[i] {
			if heads[primary] = size[i]+size[primary] > zoneSize*fusesPerRelay; !heads[primary] {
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

// `ct_ratio` is written as `120` or `600/5`. The default is the smallest usual CT, from 400 A, that carries 1.5 times the load. Its
// secondary is 5 A, or 1 A if the relay's type cannot pick up at 10 A.
//
//reference:import The list of relays
func ratedPrimaryA(loadA float64) float64 {
	for _, primaryA := range []float64{400, 600, 800, 1200, 2000, 3000} {
		if primaryA >= 1.5*loadA {
			return primaryA
		}
	}
	return 4000
}

// ratedSecondaryA lets a relay pick up at twice its CT's rating, which heavy load and grading need.
func ratedSecondaryA(spec *grid.RelayType) float64 {
	if spec.PickupA.Max < 2*5 {
		return 1
	}
	return 5
}

func noteUnprotected(d *draft.Draft, t *tree, guard []int) {
	for i, line := range d.Lines {
		isLooped := !line.Open && t.beyond[i] == grid.None
		if isLooped && guard[line.From] == grid.None && line.LengthKm > draft.JumperKm && line.Unprotected == "" {
			d.Note("no relay protects these lines, which lie on loops (open a tie to make the feeders radial)", line.Name)
		}
	}
}

// A model may start further up than its feeders. Lines of 52 kV or more that lie on a loop before every relay are `unprotected`, since
// they have a transmission system's protection. They still set the currents.
//
//reference:import Proposed relays
func leaveSupplyLoops(d *draft.Draft, t *tree) {
	if feederLevel(d.Grid) >= highVoltageKV {
		return
	}
	guard := t.protectors(d.Relays)
	for i := range d.Lines {
		line := &d.Lines[i]
		isLooped := !line.Open && t.beyond[i] == grid.None
		if isLooped && guard[line.From] == grid.None && d.Buses[line.From].KV >= highVoltageKV && line.LengthKm > draft.JumperKm {
			line.Unprotected = "it is on a loop of the high-voltage supply, which has its own protection"
			d.Note("these lines are on loops of the high-voltage supply, so no relay is proven to clear their faults", line.Name)
		}
	}
}
