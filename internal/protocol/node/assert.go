package node

// Assert stops a node whose own state breaks an invariant, in a deployment too. A node that stops
// costs time, and one that goes on could cost a right answer. No input may be able to trigger it.
func Assert(holds bool, invariant string) {
	if !holds {
		panic("broken invariant: " + invariant)
	}
}
