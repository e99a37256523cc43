package history

import "math"

// Sole is the stint of a first node whose leader knows of no standby.
const Sole = math.MaxInt64

// What a simulation records of a relay that has a standby, such as `r12.7b`.
const (
	// Serves says that the leader of a `term` has certified an `epoch` by which this node has the stint `seq`. If that is 0, neither has one.
	Serves Kind = "serves"
	// Entitled says that this node may write until the true time `until_ns`.
	Entitled Kind = "entitled"
	// Wrote says that a write has left this node for its relay.
	Wrote Kind = "wrote"
	// Dialled says that this node has the one connection of a relay that accepts no second, and HungUp that it no longer does.
	Dialled Kind = "dialled"
	HungUp  Kind = "hung_up"
)
