package spec

import (
	"reflect"
	"slices"
	"time"
)

// The limits of standing orders and side steps.
const (
	// Agreement is how far apart clocks may be, and still time an order.
	Agreement = 500 * time.Millisecond
	// Metered is how long the silence of a relay on a metered link may go unnoticed.
	Metered = 60 * time.Second
	// HeldUp is how long a change is open before any side step.
	HeldUp = 500 * time.Millisecond
	// Reclosing may go on for so long under an order for fast trip.
	Reclosing = 5 * time.Second
	// ReclosingBesideALease is the same if a silent relay has one.
	ReclosingBesideALease = 10 * time.Second
)

// Safety ranks the modes that several orders ask of one feeder.
func Safety(mode string) int {
	switch {
	case mode == Normal:
		return 0
	case !ForFire(mode):
		return 1
	case mode == "no-reclose":
		return 2
	}
	return 3
}

// StopsUnaided reports whether a relay gets to a group of a mode that does not reclose, whichever others are silent.
func (z *Zone) StopsUnaided(m *Mode, relay int) bool {
	if slices.ContainsFunc(m.SideSteps, func(s SideStep) bool { return s.Relay == relay }) {
		return true
	}
	for _, move := range m.Moves {
		if waits := len(move.After) > 0; move.Relay == relay && (waits || !z.Relays[relay].Settings(move.To).Recloses()) {
			return !waits
		}
	}
	return false
}

// IsOneShot reports whether a group is the relay's normal default with reclosing off.
func (r *Relay) IsOneShot(group int) bool {
	once := *r.Settings(len(r.Ladder))
	once.Reclosing = r.Settings(group).Reclosing
	return !once.Recloses() && reflect.DeepEqual(&once, r.Settings(group))
}
