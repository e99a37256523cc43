package node

// Serving says which of a relay's two nodes has the stint, as of an epoch that has just been certified. If Stint is 0, neither has.
type Serving struct {
	Node               ID
	Stint, Epoch, Term uint64
	// New is false if the leader has only found it in the log.
	New bool
}

func (Serving) event() {}
