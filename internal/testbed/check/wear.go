package check

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// wear follows a relay's dwell time and switch budget, which may put off its moves down.
type wear struct {
	made int
	// doubted is set if its node cannot tell its watchdog from a dead one.
	doubted bool
	// above holds while it is on a slower group than the oracle's.
	above spell
	// restUntil is when its dwell time ends, and rested the last moment at which it was both
	// above the oracle's group and not free to move down.
	restUntil, rested time.Duration
}

// rest counts a change of group.
func (r *relay) rest() {
	r.reviewRest()
	r.made++
	r.dwellFrom(0)
}

// dwellFrom starts the dwell time after a wait. The node allows for a fast clock, and may have a slow one.
func (r *relay) dwellFrom(wait time.Duration) {
	if r.Dwell > 0 {
		r.restUntil = r.zone.part.now + node.AtMost(node.AtMost(wait+r.Dwell))
	}
}

func (r *relay) reviewRest() {
	now := r.zone.part.now
	switch {
	case !r.above.on:
	case r.zone.holds.keepsUp(r):
		r.rested = now
	case r.restedByZone():
		r.rested = now
	case r.watchdogDead || r.doubted || r.passLapsed || r.suspect || r.zone.part.devices && !r.Leased():
		r.rested = now
	case r.DailySwitches > 0 && r.made+int(r.top) > r.DailySwitches:
		// A move down must leave room in the budget to climb every rung again.
		r.rested = now
	case r.restUntil > r.above.edge:
		r.rested = max(r.rested, min(now, r.restUntil))
	}
	r.above.set(r.group > r.oracle && r.group <= r.top, now)
}

// putOff reports whether its dwell time, its budget, its watchdog, a hold or a link that keeps dropping out has kept the relay up since a moment.
func (r *relay) putOff(since time.Duration) bool {
	r.reviewRest()
	return r.rested > since
}
