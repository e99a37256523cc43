package ledger

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Countdowns are the waits before a feeder's side steps. They are logged so that an election does not start them afresh.
type Countdowns struct {
	// Leases runs until every lease has ended. None is granted while it is set.
	Leases Countdown
	// HoldUp runs until the open change counts as held up.
	HoldUp Countdown
}

// Countdown is a wait that ends within Left of its entry's proposal, on any clock.
type Countdown struct {
	Set  bool
	Left time.Duration
}

func (w *Countdowns) fields(c *codec.Codec) {
	codec.Flags(c, &w.Leases.Set, &w.HoldUp.Set)
	codec.Whole(c, &w.Leases.Left)
	codec.Whole(c, &w.HoldUp.Left)
}
