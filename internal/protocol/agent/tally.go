package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

const (
	// tallyRounds is enough to tell a link that loses half from a sound one. Each round asks one relay
	// and one site, since questions that leave together may be lost together.
	tallyRounds = 48
	// Rounds are leastRoundGap apart, or roundsPerTrip in a round trip if that is slower.
	leastRoundGap, roundsPerTrip = 4 * time.Millisecond, 16
	// clearLead is a lead, in standard deviations, that one of two equal links has once in 30,000 tallies.
	clearLead = 4
	// From firstRecall, every recallEvery rounds also ask each relay that has yet to answer. One relay's dead link is no clear lead.
	firstRecall, recallEvery = 36, 4
)

// answers counts those of the relays, and those of the sites, to tallyRounds questions each.
type answers [2]int

// The kinds, as zone.KindOf numbers them.
const relays, sites = 0, 1

// compare is 1 if a kind has answered clearly more often than for b, -1 if clearly less often, and otherwise 0.
func (a answers) compare(b answers, kind int) int {
	lead, both := a[kind]-b[kind], a[kind]+b[kind]
	variance := float64(both*(2*tallyRounds-both)) / (2 * tallyRounds)
	if max(lead, -lead) >= tallyRounds/4 && float64(lead*lead) >= clearLead*clearLead*variance {
		return cmp.Compare(lead, 0)
	}
	return 0
}

// outdoes reports whether one agent could do more of a leader's job than another. With no relay or no API a leader can carry out no
// order, one relay can hold up a whole change, and with no site it only gives up leases.
//
// A follower does better if it reaches clearly more of the relays. If neither does, it must reach an API where the leader reaches none,
// or else miss fewer relays altogether, or else reach more APIs, or else clearly more of the sites.
//
//reference:protocol Replacing a leader
func outdoes(x, y wire.Canvass) bool {
	own, other := answers(x.Answers), answers(y.Answers)
	return cmp.Or(
		own.compare(other, relays),
		cmp.Compare(min(x.Operators, 1), min(y.Operators, 1)),
		cmp.Compare(y.Unreached, x.Unreached),
		cmp.Compare(x.Operators, y.Operators),
		own.compare(other, sites),
	) > 0
}

// tally is one agent's measure of how well it reaches the field.
type tally struct {
	field  [2][]node.ID
	trip   time.Duration
	owed   map[node.ID]int
	heard  map[node.ID]bool
	spared []node.ID
	// total is of all rounds so far, and before has what it was as each began.
	total  answers
	before []answers
}

func newTally(field []node.ID, trip time.Duration) tally {
	t := tally{trip: trip, owed: map[node.ID]int{}, heard: map[node.ID]bool{}}
	for _, id := range field {
		t.field[zone.KindOf(id)] = append(t.field[zone.KindOf(id)], id)
	}
	return t
}

// spare has some nodes count as answering, unasked.
func (t *tally) spare(ids []node.ID) { t.spared = ids }

func (t *tally) gap() time.Duration { return max(leastRoundGap, t.trip/roundsPerTrip) }

func (t *tally) rounds() int { return len(t.before) }

// length is the time for tallyRounds, and for their answers to come.
func (t *tally) length() time.Duration { return tallyRounds*t.gap() + 2*t.trip + 4*leastRoundGap }

func (t *tally) complete() bool { return time.Duration(t.rounds())*t.gap() >= t.length() }

// next begins a round. After tallyRounds it only waits, unless it is to go on asking.
func (t *tally) next(now node.Time, l *link.Link, goesOn bool) {
	round := t.rounds()
	t.before = append(t.before, t.total)
	if round >= firstRecall && round%recallEvery == 0 && (goesOn || round <= tallyRounds) {
		for _, id := range t.unheard() {
			l.Send(now, id, &wire.Recover{})
		}
	}
	for _, ids := range t.field {
		if len(ids) > 0 && (goesOn || round < tallyRounds) {
			id := ids[round%tallyRounds*max(len(ids), tallyRounds)/tallyRounds%len(ids)]
			t.owed[id]++
			if slices.Contains(t.spared, id) {
				t.hear(id)
			} else {
				l.Send(now, id, &wire.Recover{})
			}
		}
	}
}

// unheard lists the relays' nodes that have given no answer.
func (t *tally) unheard() []node.ID {
	return slices.DeleteFunc(slices.Clone(t.field[relays]), func(id node.ID) bool { return t.heard[id] || slices.Contains(t.spared, id) })
}

func (t *tally) hear(from node.ID) {
	if t.heard != nil { // it has none before its first count
		t.heard[from] = true
	}
	if t.owed[from] > 0 {
		t.owed[from]--
		t.total[zone.KindOf(from)]++
	}
}

// best is the most that any tallyRounds in a row have brought.
func (t *tally) best() (most answers) {
	for i, from := range t.before {
		to := t.total
		if i+tallyRounds < len(t.before) {
			to = t.before[i+tallyRounds]
		}
		for kind := range most {
			most[kind] = max(most[kind], min(tallyRounds, to[kind]-from[kind]))
		}
	}
	return most
}
