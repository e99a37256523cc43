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

// See takes in the committed state, or at first all that the agent has stored.
func (a *Ages) See(now node.Time, state *ledger.Entry) {
	upto, seen := state.Began+state.Notes.Count(), *a
	if upto != 0 && (len(seen) == 0 || upto > seen[len(seen)-1].upto) {
		*a = append(seen[max(0, len(seen)-ledger.KeptPast):], sighting{upto, now})
	}
}

// dates reports whether a deed was seen as it was done. One that the agent started with may be of any age.
func (a *Ages) dates(deed uint64) bool { return len(*a) > 0 && deed > (*a)[0].upto }

// of returns the least time since a deed.
func (a *Ages) of(now node.Time, deed uint64) node.Time {
	if i := slices.IndexFunc(*a, func(s sighting) bool { return s.upto >= deed }); i >= 0 && deed != 0 {
		return node.AtLeast(now - (*a)[i].at)
	}
	return 0
}
