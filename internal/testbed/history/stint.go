package history

import "math"

// Sole is the stint of a first node whose leader knows of no standby.
const Sole = math.MaxInt64

// Removed is the text of a Serves from a leader that has no standby to turn to.
const Removed = "removed"

// What a simulation records of a relay that has a standby, such as `r12.7b`.
const (
	// Serves says that the leader of a `term` has certified an `epoch` by which this node has the stint `seq`. If that is 0, neither has one.
	// Its `text` is `removed` if that leader is no longer configured with the standby.
	Serves Kind = "serves"
	// Entitled says that this node may write until the true time `until_ns`.
	Entitled Kind = "entitled"
	// Wrote says that a write has left this node for its relay.
	Wrote Kind = "wrote"
	// Balked says that a bad path has kept a command of this node's from its relay.
	Balked Kind = "balked"
	// Dialled says that this node has the one connection of a relay that accepts no second, and HungUp that it no longer does.
	Dialled Kind = "dialled"
	HungUp  Kind = "hung_up"
)
