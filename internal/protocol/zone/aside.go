package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A side step is safe at any time, but costs its relay a write and the zone an epoch. So it is taken only once a change is held up.

const (
	// heldBySilence outlasts a healthy change, so that a busy machine's late answers make no more work for it.
	heldBySilence = 500 * time.Millisecond
	// heldAnyway, on top of the devices' own times, is for a relay that answers and does not move.
	heldAnyway = 2 * time.Second
)

// watchHoldUp tells an open change whether its relays hold it up.
func (mo *modes) watchHoldUp(now node.Time) {
	if mo.in != 0 && mo.zone.Crosses(mo.in, mo.goal()) {
		for r := range mo.words {
			mo.words[r].balk = mo.words[r].balk.after(mo.leases.relays[r].report.Unwritable)
		}
	}
	if mo.in == 0 || len(mo.zone.Modes[mo.in-1].SideSteps) == 0 {
		return
	}
	if mo.phase != node.Entering || mo.log.saved.Modes.Phase != node.Entering {
		mo.change.SetHeldUp(false)
		return
	}
	if !mo.reached(now, mo.phased+heldBySilence) {
		return
	}
	silence := slices.ContainsFunc(mo.awaited(), func(r int) bool { return mo.leases.relays[r].lost })
	if silence || mo.reached(now, mo.phased+heldAnyway+mo.zone.Slowest(&mo.zone.Modes[mo.in-1])) {
		mo.change.SetHeldUp(true)
	}
}

// balk is how a relay's writes have fared between two modes for fire. One that accepts and ignores them seems to recover
// whenever it need not move, and each new try has the others reclose for some seconds. So it gets only one more.
type balk uint8

const (
	sound balk = iota
	failing
	triedAgain
	givenUp
)

func (b balk) after(unwritable bool) balk {
	switch {
	case b == sound && unwritable:
		return failing
	case b == failing && !unwritable:
		return triedAgain
	case b == triedAgain && unwritable:
		return givenUp
	}
	return b
}

// barsCrossing reports whether a relay keeps the zone from going from one mode for fire to another. The way leads through normal, and would
// stall there with the others reclosing. So the zone sets out only once the relay has answered since the order, and turns round if it cannot move.
func (le *leases) barsCrossing(r int) bool {
	mo, relay := le.modes, &le.relays[r]
	if !le.zone.Crosses(mo.in, mo.goal()) {
		return false
	}
	if mo.isOut(r) {
		return !mo.spares(mo.goal())
	}
	unread := mo.phase != node.Leaving && (le.unseen(r) || relay.report.Answered < mo.words[r].sinceOrder)
	stuck := relay.lost || relay.report.Unwritable || mo.words[r].balk == givenUp
	return (stuck || unread) && (mo.mustMove(r, mo.in) || mo.mustMove(r, mo.goal()))
}
