package modes

import (
	"math/big"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
)

// move takes a relay to a step of its path. It comes after some earlier moves, and after its relay's own.
type move struct {
	stance
	after []int
}

// order is a partial order of moves. A state that it can reach is a set of moves that includes
// whatever its members come after.
type order []move

// closures gives each move the set of itself and all that it comes after, and finds moves by their stances.
func (o order) closures() ([]big.Int, map[stance]int) {
	sets, index := make([]big.Int, len(o)), make(map[stance]int, len(o))
	for i, m := range o {
		index[m.stance] = i
		sets[i].SetBit(&sets[i], i, 1)
		for _, before := range o.before(i, index) {
			sets[i].Or(&sets[i], &sets[before])
		}
	}
	return sets, index
}

// before lists the moves that one waits for directly.
func (o order) before(i int, index map[stance]int) []int {
	if own, found := index[stance{o[i].relay, o[i].step - 1}]; found {
		return append(slices.Clip(o[i].after), own)
	}
	return o[i].after
}

// reaches says whether some state has all the stances. The least state that has made the moves
// into them is the union of those moves' closures, so it is enough that this leaves none of them.
func reaches(stances []stance, closures []big.Int, index map[stance]int) bool {
	for _, s := range stances {
		entry, moved := index[s]
		for _, other := range stances {
			if exit, leaves := index[stance{other.relay, other.step + 1}]; moved && leaves && closures[entry].Bit(exit) == 1 {
				return false
			}
		}
	}
	return true
}

// prove returns what is unsafe in any state that an order can reach. It knows nothing of how the order was found.
//
// In every state that an order can reach, each tripping relay trails the next tripping ones, and each fuse beyond it unless its
// group is a fast trip's. The first tripping relay clears each fault within `primary_s`, and the next within `backup_s` unless the
// first is named as unbacked.
//
//reference:modes What is proven
func (w *world) prove(p paths, o order) (failures []proof.Failure) {
	closures, index := o.closures()
	for _, h := range w.hazards(p) {
		if reaches(h.stances, closures, index) {
			failures = append(failures, *h.explain())
		}
	}
	return failures
}

// safe is prove for those who need no description, which is costly.
func (w *world) safe(p paths, o order) bool {
	closures, index := o.closures()
	return !slices.ContainsFunc(w.hazards(p), func(h hazard) bool { return reaches(h.stances, closures, index) })
}

// proveEnd returns the first thing that is unsafe once every move is made, or nil.
func (w *world) proveEnd(p paths) *proof.Failure {
	if hazards := w.hazards(p.last()); len(hazards) > 0 {
		return hazards[0].explain()
	}
	return nil
}
