package trial

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Stepped is what becomes of margins when sites trip in mid-fault, which a proof leaves out.
type Stepped struct {
	// Faults had a pair of relays, and Short of them left the backup less than the margin when its primary tripped.
	Faults, Short int
	// LeastS is the least that was left, and Worst says where.
	LeastS float64
	Worst  string
}

// SearchStepped has every site trip at once, at a random time in each fault. The relays are on their fastest groups.
func (b *Bench) SearchStepped(states int) (Stepped, error) {
	found := Stepped{LeastS: math.Inf(1)}
	for range states {
		if err := b.drawState(); err != nil {
			return found, err
		}
		if b.unproven || b.sudden || len(b.spots) == 0 {
			continue
		}
		at := pick(b, b.spots)
		path, line := b.pathTo(at.section), &b.g.Lines[at.line]
		if len(path) < 2 || slices.ContainsFunc(path[:2], func(d *device) bool { return d.group(1).IsFuse() }) {
			continue
		}
		f := fault.Fault{Type: pick(b, fault.TypesOn(line)), Line: at.line, At: b.edgy(0, 1)}
		f.Ohm = b.edgy(0, b.reachOhm(f.Type))
		var amps [2][2]protection.Currents
		for step, state := 0, b.state; step < len(amps); step, state.Sites = step+1, nil {
			b.solver.Set(state)
			result := b.solver.Solve(f)
			amps[step] = [2]protection.Currents{result.Relay(path[0].index), result.Relay(path[1].index)}
		}
		leftS := leftAfterStep(path[0].group(path[0].least), path[1].group(path[1].least), amps, b.random.Float64())
		if found.Faults++; leftS < marginS-roundingS {
			found.Short++
		}
		if leftS < found.LeastS {
			found.LeastS, found.Worst = leftS, fmt.Sprintf("%s has %.3f s left when %s trips, as sites step their currents from %+.0f to %+.0f", path[1].Name, leftS, path[0].Name, amps[0], amps[1])
		}
	}
	return found, nil
}

// leftAfterStep is the time that a backup has left when its primary trips, if their currents step after a share of the primary's time.
func leftAfterStep(primary, backup *protection.Settings, amps [2][2]protection.Currents, share float64) float64 {
	var timers [2]protection.Timer
	shots := [2]protection.Settings{new(primary.Slowest()).Shot(0), new(backup.Fastest()).Shot(0)}
	for step, part := range [...]float64{share, 1} {
		timers[0].Apply(&shots[0], amps[step][0])
		timers[1].Apply(&shots[1], amps[step][1])
		seconds := timers[0].Remaining()
		if math.IsInf(seconds, 1) {
			return seconds
		}
		timers[0].Advance(part * seconds)
		timers[1].Advance(part * seconds)
	}
	return timers[1].Remaining()
}
