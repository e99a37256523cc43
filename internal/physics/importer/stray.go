package importer

import (
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// Above 1 kV, a line must carry each phase on node 1, 2 or 3, since relays and faults know a phase by its node. Only a jumper may
// have one on another node, and not at the end where a relay could sit.
//
//reference:import Errors and notes
func refuseStrayPhases(d *draft.Draft) error {
	const leastPU = 0.3 // far above a neutral's voltage
	t := newTree(d.Grid)
	for _, part := range d.Parts() {
		var flow *fault.Result
		for _, index := range part.Lines {
			line := &d.Lines[index]
			for bus, nodes := range map[int][]grid.Node{line.From: line.Nodes, line.To: line.NodesAtTo()} {
				holdsNoRelay := t.beyond[index] == grid.None || t.beyond[index] == bus
				isPlainJumper := line.LengthKm <= draft.JumperKm && !line.Open && holdsNoRelay
				if isPlainJumper || d.Buses[bus].KV <= grid.LowVoltageKV || !slices.ContainsFunc(nodes, isSpare) {
					continue
				}
				if flow == nil {
					flow = atPeak(part).Flow()
				}
				for _, node := range nodes {
					leg := grid.Leg{node, grid.Ground}
					if isSpare(node) && cmplx.Abs(flow.Across(bus, leg)) > leastPU*1000*leg.Share()*d.Buses[bus].KV {
						return grid.EntryErrorf("line", line.Name, "it carries a phase on a node above 3; give that wire its phase's node at both ends")
					}
				}
			}
		}
	}
	return nil
}

func isSpare(node grid.Node) bool { return node >= grid.Neutral }
