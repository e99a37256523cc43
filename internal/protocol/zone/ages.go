package zone

import (
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Ages has when an agent first saw the log's Stops committed. It outlives terms, so an election makes no old hold new.
type Ages struct {
	// first is of every deed that the agent started with.
	first, hold, fire sighting
}

// sighting is of a deed. Their numbers rise from log to log.
type sighting struct {
	deed uint64
	at   node.Time
}

func numberOf(state *ledger.Entry, count uint64) uint64 {
	if count == 0 {
		return 0
	}
	return state.Began + count
}

// See takes in the committed state, or at first all that the agent has stored.
func (a *Ages) See(now node.Time, state *ledger.Entry) {
	if a.first.deed == 0 {
		a.first.see(now, state.Began+state.Notes.Count())
	}
	a.hold.see(now, numberOf(state, state.Stops.Hold))
	a.fire.see(now, numberOf(state, state.Stops.Fire))
}

func (s *sighting) see(now node.Time, deed uint64) {
	if deed > s.deed {
		*s = sighting{deed, now}
	}
}

// of returns the least time since a deed, given the last of its kind, and whether it was seen as it was done.
// One that the agent started with may be of any age.
func (a *Ages) of(now node.Time, deed uint64, last sighting) (age node.Time, dated bool) {
	if dated = a.first.deed != 0 && deed > a.first.deed; !dated {
		last = a.first
	}
	if deed == 0 || deed > last.deed {
		return 0, dated
	}
	return node.AtLeast(now - last.at), dated
}
