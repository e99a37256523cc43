package node

import "github.com/epochrelay/epochrelay/internal/planning/plan"

// Stayed says that the leader has learned of a relay's stay on a group, or dated one better. It is
// for the retained record. Its times are how long ago.
type Stayed struct {
	Relay int
	Group plan.Group
	// Epoch is the one that the relay held when it came onto the group, or 0.
	Epoch uint64
	// Since is the likeliest time of that. It is known to have been there between From and Until.
	Since, From, Until Time
	// Left is the last time for which the relay's Stayed before this one holds, or Never if this term has none.
	Left  Time
	Mover Mover
}

// Mover says who or what put a relay on a group.
type Mover uint8

// The movers.
const (
	// Unsaid is that of a node of an earlier release.
	Unsaid Mover = iota
	// Found says that the node found it there when it started, or when it could read it again.
	Found
	ByGrant
	// ByFallback is the end of its lease.
	ByFallback
	// ByPerson is a move in local control.
	ByPerson
	// ByOutside is any other move that the node did not make.
	ByOutside
)

func (Stayed) event() {}

// Recalled says that a relay has given the leader the certificate, from an earlier term, under which it last moved. It is for the record too.
type Recalled struct{ Certificate Certificate }

func (Recalled) event() {}
