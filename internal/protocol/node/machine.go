package node

import "time"

// Outdated says that the zone has certified something that its agents' logs lack, as the node By has shown.
type Outdated struct{ By ID }

// Disowned says that the stored state, which has no label, is not of the log that the zone's other agents have.
type Disowned struct{}

// Resigned says why a leader gives up its term though a majority follows it.
type Resigned struct{ Reason string }

// Unsent says that something for a peer never left this node.
type Unsent struct {
	To     ID
	Reason string
}

// Awaiting says whose answers an agent's recovery has long been waiting for.
type Awaiting struct{ Nodes []ID }

// Clocked passes a peer's time of day to an agent's driver. It was read between SentAfter and Arrived.
type Clocked struct {
	By                 ID
	Wall               time.Time
	SentAfter, Arrived Time
	// Reply says that the peer wants this agent's.
	Reply bool
}

func (Outdated) event() {}
func (Disowned) event() {}
func (Resigned) event() {}
func (Unsent) event()   {}
func (Awaiting) event() {}
func (Clocked) event()  {}
