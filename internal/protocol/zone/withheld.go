package zone

import (
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A new leader must suppose that the last one gave rights to the end of its term. If that were all that it knew, each election
// would start a takeover's wait again. So an entry can withhold rights from a node that seems lost, and say what is left of those
// that it has. No leader gives it one from when that entry is proposed, until one without it is certified.
//
// For example, a centre is lost at 0 s. The leader that is elected at 1 s logs at 2 s that 4 s are left. Another that is elected
// at 5 s has had that entry since 2 s, so it takes over at 6 s, and not at 10 s.

// hearing is how long the node that serves a relay has gone unheard.
type hearing uint8

const (
	// notMissed has spoken in this term, or its stint began in it.
	notMissed hearing = iota
	missedInThisTerm
	// missedSinceAnEarlierTerm had its rights withheld by an earlier leader, so its silence need not be timed again.
	missedSinceAnEarlierTerm
)

// hearingAtElection is that of a node that served before this term.
func hearingAtElection(saved *ledger.Entry, r int) hearing {
	if saved.Withheld.Has(r) {
		return missedSinceAnEarlierTerm
	}
	return missedInThisTerm
}

// inheritedEnd is when every right is over that an earlier leader has given to a relay's node.
//
// Agents that return on old disks may have lost the entry that allowed rights again. A right that it allowed counts from
// before they recovered.
func inheritedEnd(t *tenure, g *log, r int) node.Time {
	length := node.AtMost(loggedRight(g))
	left, withheld := g.saved.Withheld.Of(r)
	if !withheld {
		return t.elected + length
	}
	arrived, recovered := t.replica.HeadDates()
	return min(t.elected+length, max(arrived+left, recovered+length))
}

// withholds reports whether a later leader may find an entry that withholds a relay's rights.
func (g *log) withholds(r int) bool {
	return g.saved.Withheld.Has(r) || (g.flight != nil && g.flight.Withheld.Has(r))
}

// nextWithheld is what an entry with some stints says, if it is proposed now. It lists only nodes that would get no right anyway,
// since one that turns out to be sound must wait for another epoch.
func (st *stints) nextWithheld(now node.Time, next ledger.Stints) (withheld ledger.Withheld) {
	for r := range st.pairs {
		p := &st.pairs[r]
		if goesOn := p.count != 0 && next.Of(r) == p.count; !goesOn {
			continue
		}
		missing := p.hearing == missedSinceAnEarlierTerm || (p.hearing == missedInThisTerm && st.leases.relays[r].lost)
		if missing || st.yields(now, r) {
			withheld = append(withheld, ledger.Withholding{Relay: r, Left: node.AtMost(max(0, st.rights.ends[r]-now))})
		}
	}
	return withheld
}
