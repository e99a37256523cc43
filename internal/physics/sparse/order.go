package sparse

import "slices"

// elimination orders unknowns in rounds. Taking only those of least degree, the leaves, gives a radial network no fill.
// But a solution for one row then walks half of the longest line. So what is left after some rounds also loses
// every other bus of each run of line, which halves that walk in each round, for a little fill.
type elimination struct {
	// neighbours has those that are left, until an unknown is taken. It then keeps those that it had.
	neighbours   [][]int32
	order, place []int32
	// touched is the last round in which an unknown lost a neighbour.
	touched []int
	round   int
}

// leafRounds take all of a small network, and the short laterals of a large one.
const leafRounds = 6

func newElimination(size int, cliques [][]int32) *elimination {
	e := &elimination{neighbours: make([][]int32, size), place: slices.Repeat([]int32{-1}, size), touched: make([]int, size)}
	for _, clique := range cliques {
		for _, u := range clique {
			e.neighbours[u] = append(e.neighbours[u], clique...)
		}
	}
	for u := range int32(size) {
		e.neighbours[u] = distinct(e.neighbours[u], u, u)
	}
	return e
}

func (e *elimination) run() {
	left := make([]int32, len(e.place))
	for u := range left {
		left[u] = int32(u)
	}
	for e.round = 1; len(left) > 0; e.round++ {
		before := len(e.order)
		e.takeEach(left, e.fillsNothing)
		if e.round > leafRounds {
			e.takeEach(left, e.isInRun)
		}
		if len(e.order) == before { // only meshes are left
			least := slices.MinFunc(left, func(a, b int32) int { return len(e.neighbours[a]) - len(e.neighbours[b]) })
			degree := len(e.neighbours[least])
			e.takeEach(left, func(u int32) bool { return len(e.neighbours[u]) == degree })
		}
		left = slices.DeleteFunc(left, func(u int32) bool { return e.place[u] >= 0 })
	}
}

// takeEach takes those that qualify, each with its twins, unless the round has taken a neighbour of theirs.
func (e *elimination) takeEach(left []int32, qualifies func(int32) bool) {
	for _, u := range left {
		if e.place[u] >= 0 || e.touched[u] == e.round || !qualifies(u) {
			continue
		}
		for _, twin := range append(e.twins(u), u) {
			e.take(twin)
		}
	}
}

func (e *elimination) take(u int32) {
	e.place[u], e.order = int32(len(e.order)), append(e.order, u)
	for _, v := range e.neighbours[u] {
		e.neighbours[v], e.touched[v] = distinct(append(e.neighbours[v], e.neighbours[u]...), u, v), e.round
	}
}

// encloses says whether a neighbour of an unknown has all of its other neighbours too.
func (e *elimination) encloses(v, u int32) bool {
	return len(e.neighbours[v]) >= len(e.neighbours[u]) &&
		!slices.ContainsFunc(e.neighbours[u], func(w int32) bool { return w != v && !slices.Contains(e.neighbours[v], w) })
}

func (e *elimination) fillsNothing(u int32) bool {
	return !slices.ContainsFunc(e.neighbours[u], func(v int32) bool { return !e.encloses(v, u) })
}

// twins are the unknowns that are coupled just as one is, such as the other phases of its bus.
func (e *elimination) twins(u int32) (twins []int32) {
	for _, v := range e.neighbours[u] {
		if len(e.neighbours[v]) == len(e.neighbours[u]) && e.encloses(v, u) {
			twins = append(twins, v)
		}
	}
	return twins
}

// isInRun says whether an unknown has no more neighbours than a bus between two of its own size.
func (e *elimination) isInRun(u int32) bool { return len(e.neighbours[u]) < 3*(len(e.twins(u))+1) }

// distinct sorts a list and drops repeats and the two given members.
func distinct(list []int32, drop, dropToo int32) []int32 {
	slices.Sort(list)
	return slices.DeleteFunc(slices.Compact(list), func(u int32) bool { return u == drop || u == dropToo })
}
