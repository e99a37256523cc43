package ledger

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Hazard is something that a relay's node has reported, and that forbids some steps until it reports otherwise.
type Hazard struct {
	Relay int
	Kind  HazardKind
	// Under is what it was judged by: the start of the plan's digest for a fence, and otherwise the stamp that the plan gave the relay.
	Under uint64
}

// HazardKind is stored, so new ones go last.
type HazardKind uint8

// The kinds.
const (
	// WrongStamp is a relay that holds another plan's settings.
	WrongStamp HazardKind = iota + 1
	// Fence is a node that ignores its agents for a change of plan.
	Fence
	// EndlessLease is a relay that may be on a leased group, and cannot be trusted to fall back.
	EndlessLease
	// PinnedLease is a sound relay whose lease is renewed for the sake of such a backup.
	PinnedLease
)

func hazardFields(c *codec.Codec, h *Hazard) {
	codec.Whole(c, &h.Relay)
	codec.Whole(c, &h.Kind)
	codec.Whole(c, &h.Under)
}
