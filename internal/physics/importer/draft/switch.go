package draft

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

const (
	// LumpKm is the length given to a switch, or to a series reactor or capacitor.
	LumpKm = 0.001
	// JumperKm is the longest line that is a piece of switchgear, and no line to be protected.
	JumperKm = 0.005
	// SwitchSuffix follows the name of what a switch was added to.
	SwitchSuffix = ".switch"
)

// BusBeside adds a bus with the voltage and place of another.
func (d *Draft) BusBeside(bus int, name string) int {
	beside := d.Buses[bus]
	beside.Name = d.Unique("bus", name)
	d.Buses = append(d.Buses, beside)
	return len(d.Buses) - 1
}

// AddSwitch adds a closed switch, NAME.switch, from a bus to a new one, NAME.end, for the given nodes.
func (d *Draft) AddSwitch(name string, bus int, nodes []grid.Node) (line, inner int) {
	nodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(n grid.Node) bool { return n == grid.Ground })
	inner = d.BusBeside(bus, name+".end")
	return d.AddJumper(name+SwitchSuffix, bus, inner, nodes), inner
}

// AddJumper adds a line with no impedance, and returns it.
func (d *Draft) AddJumper(name string, from, to int, nodes []grid.Node) int {
	d.Lines = append(d.Lines, grid.Line{
		Name: d.Unique("line", name), From: from, To: to, Nodes: nodes, LengthKm: LumpKm,
		Conductor: d.Conductor("switch", wires.Sequence(len(nodes), 0, 0), nil),
	})
	return len(d.Lines) - 1
}

// SplitEnd puts a closed switch between one end of a line and its bus, and returns the switch.
func (d *Draft) SplitEnd(line int, atTo bool) int {
	l := d.Lines[line]
	bus, nodes := &l.From, l.Nodes
	if atTo {
		bus, nodes = &l.To, l.NodesAtTo()
	}
	var added int
	added, *bus = d.AddSwitch(l.Name, *bus, nodes)
	d.Lines[line] = l
	return added
}

// OpenEnd opens a line at one end, so that it stays live from the other, and returns the open switch.
// The line keeps its name, and a transfer that closes that name closes the switch.
func (d *Draft) OpenEnd(line int, atTo bool) int {
	added := d.SplitEnd(line, atTo)
	d.Lines[added].Open = true
	d.OpenPoints[d.Lines[line].Name] = d.Lines[added].Name
	return added
}

// SwitchBefore puts a closed switch between a bus and some transformers' windings there, and returns the switch.
func (d *Draft) SwitchBefore(bus int, transformers ...int) int {
	var nodes []grid.Node
	var moved []*grid.Winding
	for _, transformer := range transformers {
		t := &d.Transformers[transformer]
		t.Windings = slices.Clone(t.Windings) // which a Clone shares
		for i, w := range t.Windings {
			if w.Bus != bus {
				continue
			}
			moved = append(moved, &t.Windings[i])
			for _, leg := range w.Legs {
				nodes = append(nodes, leg[:]...)
			}
		}
	}
	line, inner := d.AddSwitch(d.Transformers[transformers[0]].Name, bus, nodes)
	for _, w := range moved {
		w.Bus = inner
	}
	return line
}
