package ledger

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Lineage is a log's leaders since it was taken from disks that may have been old. Such a log uses the numbers of
// the terms and epochs that it has lost again, so only this can tell what a late witness has seen from its own past.
type Lineage []Reign

// mostReigns bounds the state of a zone with a witness that never answers.
const mostReigns = 32

// Reign is one leader's term.
type Reign struct {
	// Boot is the leader's.
	Term, Boot uint64
	// Follows is the last term before it that has an epoch.
	Follows uint64
	// FoundAt is the last epoch that the disks had, if it is the first reign since they were read. Otherwise it is 0.
	FoundAt uint64
}

func reignFields(c *codec.Codec, r *Reign) {
	codec.Whole(c, &r.Term)
	codec.Whole(c, &r.Boot)
	codec.Whole(c, &r.Follows)
	codec.Whole(c, &r.FoundAt)
}

// With adds later reigns. To make room it forgets the oldest, and last of all those that say where the disks ended.
func (l Lineage) With(later ...Reign) Lineage {
	for _, r := range later {
		if l = append(slices.Clone(l), r); len(l) > mostReigns {
			oldest := max(0, slices.IndexFunc(l, func(r Reign) bool { return r.FoundAt == 0 }))
			l = slices.Delete(l, oldest, oldest+1)
		}
	}
	return l
}

// Lacks reports whether a witness has seen a certificate that is not of this log.
func (l Lineage) Lacks(seen node.Progress) bool {
	return slices.ContainsFunc(l, func(r Reign) bool {
		if seen.Term <= r.Follows {
			return r.FoundAt != 0 && seen.Epoch > r.FoundAt
		}
		anotherLeader := seen.Boot != 0 && seen.Boot != r.Boot
		return seen.Term < r.Term || seen.Term == r.Term && anotherLeader
	})
}
