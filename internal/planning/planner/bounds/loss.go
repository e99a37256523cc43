package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// loss is what open devices take from a network. Every line stays live, so a fault can be solved anywhere.
type loss struct {
	// banks are places in the builder's. Shunts are the grid's, and so are the cables, which lose their capacitance.
	banks, shunts, cables []int
	// standIn, if set, is a reactance in zero sequence that stands for any share of all those.
	standIn grid.Grounding
}

func (l *loss) equal(other *loss) bool {
	return slices.Equal(l.banks, other.banks) && slices.Equal(l.shunts, other.shunts) && slices.Equal(l.cables, other.cables) && l.standIn == other.standIn
}

// mixes gives the switched shunts of a state apart, where some of one sign lie below a relay and some do not. Those elsewhere
// move its voltage, and those below its current as well, so each can be worst while the others are out.
//
// Each `switched` shunt is in or out, with those beyond a relay apart from the rest. Each set of phases is solved in and out, so
// three single-phase banks take eight times as long to plan.
//
//reference:planning The states
func (t *topology) mixes(section int) []loss {
	var lowering, raising loss
	placed, mixed := map[[2]bool]bool{}, false
	for _, index := range t.Part.Shunts {
		shunt := &t.g.Shunts[index]
		if at := t.tree.OfBus(shunt.Bus); shunt.Switched && !shunt.Open && t.root(at) == t.root(section) {
			leading, below := shunt.XOhm < 0, t.below(at, section)
			placed[[2]bool{leading, below}], mixed = true, mixed || placed[[2]bool{leading, !below}]
			if leading != below {
				lowering.shunts = append(lowering.shunts, index)
			} else {
				raising.shunts = append(raising.shunts, index)
			}
		}
	}
	if !mixed {
		return nil
	}
	return []loss{lowering, raising}
}

// lose gives the builder solvers for the part with a loss.
func (b *builder) lose(lost loss) {
	if b.strong != nil && lost.equal(&b.lost) {
		return
	}
	network := b.without(&lost)
	b.dropSolvers()
	b.lost, b.strong, b.loaded, b.weak, b.weakLoaded = lost, network.NewSolver(), network.NewSolver(), network.NewSolver(), network.NewSolver()
}

// dropSolvers frees what they have kept, which is most of a chain's memory. lose makes new ones.
func (b *builder) dropSolvers() {
	if b.strong != nil {
		b.work += b.strong.Work() + b.loaded.Work() + b.weak.Work() + b.weakLoaded.Work()
	}
	b.strong, b.loaded, b.weak, b.weakLoaded = nil, nil, nil, nil
}

func (b *builder) without(lost *loss) *fault.Network {
	part, g := *b.Part, *b.g
	part.Grid, part.Groundings, part.Transformers = &g, slices.Clone(part.Groundings), slices.Clone(part.Transformers)
	for _, i := range lost.banks {
		part.Groundings = slices.DeleteFunc(part.Groundings, func(index int) bool { return index == b.banks[i].grounding })
		part.Transformers = slices.DeleteFunc(part.Transformers, func(index int) bool { return index == b.banks[i].transformer })
	}
	part.Shunts = slices.DeleteFunc(slices.Clone(part.Shunts), func(index int) bool { return slices.Contains(lost.shunts, index) })
	if lost.standIn != (grid.Grounding{}) {
		part.Groundings, g.Groundings = append(part.Groundings, len(g.Groundings)), append(slices.Clip(g.Groundings), lost.standIn)
	}
	return b.network.Altered(&part, lost.cables)
}
