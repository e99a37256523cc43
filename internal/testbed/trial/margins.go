package trial

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const (
	marginS        = 0.3
	faultsPerState = 10
	// mostFindings bounds how many of each kind are kept in words.
	mostFindings = 3
)

// Verdict is what a search for broken margins found.
type Verdict struct {
	Faults int
	// Combinations counts (fault, pair, primary's group, backup's group).
	Combinations int
	// LeastMarginS is net of the primary's blind time.
	LeastMarginS float64
	// Broken counts margins under 0.3 s, faults within reach cleared late, and pickups with no fault ahead.
	Broken   int
	Findings []string

	byKind map[string]int
}

// Search solves faults in random states. It favours the ends of every range, where bounds are
// tight, and goes past the stated fault resistance, where one relay may see what another does not.
func (b *Bench) Search(faults int) (Verdict, error) {
	v := Verdict{LeastMarginS: math.Inf(1), byKind: map[string]int{}}
	for v.Faults < faults {
		if err := b.drawState(); err != nil {
			return v, err
		}
		b.checkQuiet(&v, b.solver.Flow(), nil, "no fault")
		for range faultsPerState {
			b.checkFault(&v)
		}
	}
	return v, nil
}

// edgy draws from a range, and half the time gives one of its ends.
func (b *Bench) edgy(least, most float64) float64 {
	return least + (most-least)*max(0, min(1, 2*b.random.Float64()-0.5))
}

func (b *Bench) drawState() error {
	limits, r := &b.g.Limits, b.random
	b.state.Load, b.state.SourcePU = b.edgy(limits.MinLoad, limits.MaxLoad), b.edgy(limits.MinSourcePU, limits.MaxSourcePU)
	b.state.Outage, b.state.Transfers, b.state.Tripped, b.state.Opened = r.IntN(5) == 0, nil, nil, nil
	connected, highest, dark := b.edgy(0, 1), 1+r.IntN(3), r.IntN(3) == 0
	for _, index := range b.part.Sites {
		site, kind := &b.plan.Sites[index], b.g.Sites[index].Kind
		output := b.edgy(0, float64(site.Bands[r.IntN(min(highest, len(site.Bands)))]))
		if kind == grid.Battery && r.IntN(2) == 0 {
			output = -output
		}
		b.caps[index] = 1 // so that no hysteresis widens the envelope
		b.setSite(index, plan.Status{Connected: r.Float64() < connected && (!dark || kind != grid.Solar), Output: int16(output)})
	}
	var busy []int
	for _, i := range r.Perm(len(b.part.Transfers)) {
		index := b.part.Transfers[i]
		transfer, site := &b.g.Transfers[index], len(b.g.Sites)+index
		b.caps[site] = 0
		if r.IntN(4) > 0 || b.plan.Sites[site].Refused != "" || slices.Contains(busy, transfer.From) || slices.Contains(busy, transfer.To) {
			continue
		}
		b.caps[site], busy = 1, append(busy, transfer.From, transfer.To)
		if r.IntN(4) > 0 { // else permitted, and not made yet
			b.state.Transfers = append(b.state.Transfers, index)
		}
	}
	for r.IntN(4) == 0 {
		b.state.Tripped = append(b.state.Tripped, b.part.Relays[r.IntN(len(b.part.Relays))])
	}
	if len(b.state.Tripped) == 0 && len(b.switches) > 0 && r.IntN(6) == 0 {
		b.state.Opened = []int{b.switches[r.IntN(len(b.switches))]}
	}
	// Any line that has all its phases may be open too, even beside tripped breakers.
	if line := b.part.Lines[b.openings.IntN(len(b.part.Lines))]; b.openings.IntN(8) == 0 && len(b.g.Lines[line].Nodes) >= 3 {
		b.state.Opened = []int{line}
	}
	return b.apply()
}

func (b *Bench) checkFault(v *Verdict) {
	at := b.spots[b.random.IntN(len(b.spots))]
	types := fault.TypesOn(&b.g.Lines[at.line])
	f := fault.Fault{Type: types[b.random.IntN(len(types))], Line: at.line, At: b.edgy(0, 1)}
	switch f.Ohm = b.reachOhm(f.Type); b.random.IntN(3) {
	case 0:
		f.Ohm *= b.edgy(0, 1)
	case 1:
		f.Ohm *= math.Pow(b.edgy(0, 0.5), 2)
	default:
		f.Ohm *= math.Pow(50, b.random.Float64())
	}
	var path []int
	for s := at.section; b.tree.Sections[s].Relay != grid.None; s = b.tree.Sections[s].Parent {
		path = append(path, b.tree.Sections[s].Relay)
	}
	result := b.solver.Solve(f)
	if cmplx.Abs(result.Fault[0])+cmplx.Abs(result.Fault[1])+cmplx.Abs(result.Fault[2]) < 1 {
		return // behind an open breaker or switch
	}
	// An island's machines must clear its faults themselves, but no relay in it may trip out of turn.
	island := slices.ContainsFunc(path, b.open)
	v.Faults++
	b.checkQuiet(v, result, path, f)
	for i, primary := range path {
		if i+1 < len(path) {
			b.checkPair(v, result, [2]int{primary, path[i+1]}, f)
		}
		if limitS := [...]float64{b.g.Limits.PrimaryS, b.g.Limits.BackupS}; !island && i < len(limitS) && f.Ohm <= b.reachOhm(f.Type) {
			relay := b.relay(primary)
			if seconds := relay.Ladder[relay.Default()-1].Time(result.Relay(primary)); seconds > limitS[i] {
				b.found(v, f, "%s takes %.2f s on its default", relay.Name, seconds)
			}
		}
	}
}

func (b *Bench) open(relay int) bool {
	return slices.Contains(b.state.Tripped, relay) || slices.Contains(b.state.Opened, b.g.Relays[relay].Line)
}

func (b *Bench) found(v *Verdict, during any, format string, args ...any) {
	v.Broken++
	if v.byKind[format]++; v.byKind[format] <= mostFindings {
		s := &b.state
		v.Findings = append(v.Findings, fmt.Sprintf(format, args...)+fmt.Sprintf("; %+v, load %.2f, source %.2f, outage %v, transfers %v, tripped %v, opened %v",
			during, s.Load, s.SourcePU, s.Outage, s.Transfers, s.Tripped, s.Opened))
	}
}

// checkQuiet checks that no relay off the fault's path picks up, on its most sensitive valid group.
func (b *Bench) checkQuiet(v *Verdict, result *fault.Result, path []int, during any) {
	for _, index := range b.part.Relays {
		relay, group := b.relay(index), b.floor(index)
		if currents := result.Relay(index); !slices.Contains(path, index) && !math.IsInf(relay.Ladder[group-1].Time(currents), 1) {
			b.found(v, during, "%s picks up on group %d at %+v", relay.Name, group, currents)
		}
	}
}

// checkPair tries every two groups that the table allows, which covers every step of any switch.
func (b *Bench) checkPair(v *Verdict, result *fault.Result, relays [2]int, f fault.Fault) {
	primary, backup := b.relay(relays[0]), b.relay(relays[1])
	zone := b.plan.Zones[b.g.Relays[relays[1]].Feeder]
	pair := slices.IndexFunc(zone.Pairs, func(p plan.Pair) bool {
		return p.PrimaryZone == b.g.Relays[relays[0]].Feeder && p.Primary == b.slots[relays[0]] && p.Backup == b.slots[relays[1]]
	})
	if pair < 0 {
		b.found(v, f, "the plan has no pair for %s behind %s", backup.Name, primary.Name)
		return
	}
	var blindS float64
	if primary.Default() > 1 {
		blindS = primary.SwitchTime.Seconds()
	}
	primaryA, backupA := result.Relay(relays[0]), result.Relay(relays[1])
	for p := b.floor(relays[0]); p <= primary.Default(); p++ {
		least, primaryS := b.floor(relays[1]), primary.Ladder[p-1].Time(primaryA)+blindS
		if zone.Pairs[pair].Ordered {
			least = max(least, b.tables[zone.Index].Least(pair, p))
		}
		for g := least; g <= backup.Default(); g++ {
			v.Combinations++
			backupS := backup.Ladder[g-1].Time(backupA)
			if math.IsInf(backupS, 1) {
				continue
			}
			if v.LeastMarginS = min(v.LeastMarginS, backupS-primaryS); backupS-primaryS < marginS-1e-9 {
				b.found(v, f, "%s on group %d at %+v trails %s on group %d at %+v by %.3f s", backup.Name, g, backupA, primary.Name, p, primaryA, backupS-primaryS)
			}
		}
	}
}
