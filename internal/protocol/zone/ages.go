package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Ages has when an agent first saw each of operators' last deeds committed. It outlives terms, so an election makes no old hold new.
type Ages []sighting

// sighting is of every deed up to one. Their numbers rise from log to log.
type sighting struct {
	upto uint64
	at   node.Time
}

// See takes in the committed state.
func (a *Ages) See(now node.Time, state *ledger.Entry) {
	upto, seen := state.Began+state.Notes.Count(), *a
	if len(seen) == 0 || upto > seen[len(seen)-1].upto {
		*a = append(seen[max(0, len(seen)-ledger.KeptPast):], sighting{upto, now})
	}
}

// of returns the least time since a deed.
func (a *Ages) of(now node.Time, deed uint64) node.Time {
	if i := slices.IndexFunc(*a, func(s sighting) bool { return s.upto >= deed }); i >= 0 && deed != 0 {
		return node.AtLeast(now - (*a)[i].at)
	}
	return 0
}
