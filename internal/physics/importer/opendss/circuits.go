package opendss

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// seat is where a node of a further circuit is in the grid.
type seat struct {
	bus  int
	node grid.Node
}

// markCircuits comes after markBooster, and before any element is placed.
//
// Where a line has a circuit on three nodes above 3, as in `bus2=a.1.2.3.4.5.6`, those are the phases of a bus of their own, `a.4`.
//
//reference:opendss The network
func (b *builder) markCircuits(o *script.Object) {
	if o.Class != "line" {
		return
	}
	for _, end := range []string{"bus1", "bus2"} {
		p, given := o.Last(end)
		if !given {
			continue
		}
		words := strings.Split(p.Word(), ".")
		for circuit := range slices.Chunk(words[1:], 3) {
			b.markCircuit(words[0], circuit)
		}
	}
}

func (b *builder) markCircuit(name string, words []string) {
	var numbers []int
	for _, word := range words {
		number, _ := strconv.Atoi(word) // statedTerminal refuses any other
		if number >= int(grid.Neutral) && !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) < 3 {
		return
	}
	bus := b.bus(name)
	isSeated := func(number int) bool { _, seated := b.seats[[2]int{bus, number}]; return seated }
	if b.boosted[bus] != nil || slices.ContainsFunc(numbers, isSeated) {
		return
	}
	slices.Sort(numbers)
	own := b.BusBeside(bus, fmt.Sprint(name, ".", numbers[0]))
	for i, number := range numbers {
		b.seats[[2]int{bus, number}] = seat{own, grid.A + grid.Node(i)}
	}
}

// circuitsOf groups the wires of a line, so that each group can be a line of the grid.
func circuitsOf(all []int) [][]int {
	const mostWires = 4
	if len(all) <= mostWires {
		return [][]int{all}
	}
	return append([][]int{all[:3]}, circuitsOf(all[3:])...)
}

// among gives the rows and columns of some wires, which follow each other.
func among(m wires.Matrix, first, count int) wires.Matrix {
	return wires.Fill(count, func(i, j int) complex128 { return m[first+i][first+j] })
}

// A line of over four wires that are not grounded becomes a line for each three. A grid has no coupling between lines, so if they
// are coupled, `--leave-out coupling.NAME` must accept that.
//
//reference:opendss The network
func (b *builder) refuseCoupling(o *script.Object, z, y wires.Matrix, circuits [][]int) {
	coupled, first := false, 0
	for _, circuit := range circuits {
		for i := first; i < first+len(circuit); i++ {
			coupled = coupled || slices.ContainsFunc(slices.Concat(z[i][:first], y[i][:first]), func(v complex128) bool { return v != 0 })
		}
		first += len(circuit)
	}
	if item := "coupling." + o.Name; coupled && !b.Omits(b.supplied, item) {
		o.FailForf(item, "its %d wires make %d lines, and a grid has no coupling between lines", first, len(circuits))
	}
}
