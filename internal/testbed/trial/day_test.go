package trial

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Times holds operate times in seconds, one for each fault.
type Times struct {
	Primary, Backup []float64
	// Head has those of Primary in which the primary is a feeder's first relay.
	Head []float64
}

// Day is the same faults under the defaults, and under the groups that an instant oracle picks.
type Day struct {
	Default, Adaptive Times
	// OnDefaults has them by the first relay that trips.
	OnDefaults Outcomes
}

// Play follows a stream's sites and load for a time, and adds the given number of faults at
// each of evenly spaced moments.
func (b *Bench) Play(day *Day, stream *timeline.Stream, length time.Duration, moments, faults int) error {
	for _, action := range stream.Initial {
		b.act(action)
	}
	for moment := range moments {
		for stream.Due() <= length*time.Duration(2*moment+1)/time.Duration(2*moments) {
			b.act(stream.Take())
		}
		if err := b.apply(); err != nil {
			return err
		}
		assigned := map[int][]plan.Group{}
		for feeder, table := range b.tables {
			assigned[feeder] = make([]plan.Group, len(table.Floor))
			table.Assign(assigned[feeder])
		}
		for range faults {
			b.timeFault(day, assigned)
		}
	}
	return nil
}

func (b *Bench) act(action timeline.Action) {
	if action.Site != nil && action.Site.Site < len(b.g.Sites) {
		b.setSite(action.Site.Site, action.Site.Status)
	}
	if action.Load != nil {
		b.state.Load, b.state.SourcePU = action.Load.Share, action.Load.SourcePU
	}
}

// drawFault is even along the lines and up to the stated resistance; 70% reach ground.
func (b *Bench) drawFault() (f fault.Fault, section int) {
	i, _ := slices.BinarySearch(b.kmUpTo[1:], b.random.Float64()*b.kmUpTo[len(b.spots)])
	f = fault.Fault{Line: b.spots[i].line, At: b.random.Float64()}
	kinds := [...]fault.Type{fault.AG, fault.AG, fault.AG, fault.AG, fault.AG, fault.AG, fault.ABG, fault.AB, fault.AB, fault.ABC}
	for types := fault.TypesOn(&b.g.Lines[f.Line]); ; {
		if f.Type = kinds[b.random.IntN(len(kinds))]; f.Type != fault.ABC {
			f.Type += fault.Type(b.random.IntN(3))
		}
		if slices.Contains(types, f.Type) {
			f.Ohm = b.random.Float64() * b.reachOhm(f.Type)
			return f, b.spots[i].section
		}
	}
}

func (b *Bench) timeFault(day *Day, assigned map[int][]plan.Group) {
	f, s := b.drawFault()
	b.strike(&day.OnDefaults, f, s)
	result, section := b.solver.Solve(f), &b.tree.Sections[s]
	add := func(onDefault, adaptive *[]float64, index int) {
		d, currents := b.device(index), result.Relay(index)
		*onDefault = append(*onDefault, d.group(d.most).Time(currents))
		*adaptive = append(*adaptive, d.group(assigned[d.Feeder][d.slot]).Time(currents))
	}
	add(&day.Default.Primary, &day.Adaptive.Primary, section.Relay)
	if backup := b.tree.Sections[section.Parent].Relay; backup != grid.None {
		add(&day.Default.Backup, &day.Adaptive.Backup, backup)
	} else {
		add(&day.Default.Head, &day.Adaptive.Head, section.Relay)
	}
}

// Slowest returns the given share of the times, from the slowest down.
func Slowest(seconds []float64, share float64) []float64 {
	sorted := slices.Sorted(slices.Values(seconds))
	return sorted[len(sorted)-int(math.Ceil(share*float64(len(sorted)))):]
}
