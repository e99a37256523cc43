package importer

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// A closed bypass round a regulator that is off its neutral tap, or has a control that may take it there, is an error. It shorts the
// regulator's turns.
//
//reference:import Errors and notes
func refuseBypasses(d *draft.Draft, fixedTaps bool) error {
	switches := map[int][]*grid.Line{}
	for i := range d.Lines {
		if line := &d.Lines[i]; !line.Open && line.LengthKm <= draft.JumperKm {
			switches[line.From], switches[line.To] = append(switches[line.From], line), append(switches[line.To], line)
		}
	}
	for i := range d.Transformers {
		t := &d.Transformers[i]
		controlled := !fixedTaps && slices.ContainsFunc(d.Regulators, func(r draft.Regulator) bool { return r.Transformer == i })
		if !d.IsRegulator(t) || !controlled && t.Windings[0].CoilKV == t.Windings[1].CoilKV {
			continue
		}
		for _, leg := range t.Windings[0].Legs {
			if names := switchesBetween(switches, t.Windings[0].Bus, t.Windings[1].Bus, leg); names != nil {
				return fmt.Errorf("regulator %s has a closed bypass, %s; open that, or take the regulator out of service", t.Name, draft.Some(names))
			}
		}
	}
	return nil
}

// switchesBetween names those that carry a leg's phases from one bus to another. It is nil if there is no such way.
func switchesBetween(switches map[int][]*grid.Line, from, to int, leg grid.Leg) []string {
	ways := map[int][]string{from: {}}
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, line := range switches[queue[0]] {
			lacks := func(node grid.Node) bool { return node.IsPhase() && !slices.Contains(line.Nodes, node) }
			if far := line.From + line.To - queue[0]; ways[far] == nil && !slices.ContainsFunc(leg[:], lacks) {
				ways[far], queue = append(slices.Clip(ways[queue[0]]), line.Name), append(queue, far)
			}
		}
	}
	delete(ways, from)
	return ways[to]
}
