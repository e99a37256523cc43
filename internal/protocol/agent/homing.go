package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A leader hands its zone back to an agent that comes before it in the succession, so that leaders do not pile up on the servers
// that have run longest. That agent must first have followed it for a while under a light load, and must do as well in a canvass.
// The zone must be calm.

const (
	// soundFor is how long that agent must have kept up. It doubles with each try, up to longestSoundFor, so that
	// an agent that can follow but not lead costs few elections.
	soundFor, longestSoundFor = 10 * time.Second, 10 * time.Minute
	// Neighbouring zones go homingGap apart, so that the first can count for the others.
	homingGap, homingSlots = 100 * time.Millisecond, 60
	// homingLook is how often a leader looks whether an earlier agent keeps up.
	homingLook = 500 * time.Millisecond
	// homingSlack is how many answers fewer than the leader's still count as doing as well.
	homingSlack = tallyRounds / 12
	// A handover leaves the zone with no leader for some four round trips. Beyond longestHomingTrip, an even load is not worth that.
	longestHomingTrip = 150 * time.Millisecond
)

// homing outlives a term, so that it remembers its tries.
type homing struct {
	// madeWay is the last leader to have named an heir, unless this agent has handed the zone back since.
	madeWay node.ID

	// heir has kept up from since, in term.
	heir          node.ID
	term          uint64
	since, lookAt node.Time
	tries         tries
}

// tries spaces out handovers that only even the load.
type tries struct {
	last node.Time
	more time.Duration
}

func (t *tries) wait(now node.Time) time.Duration {
	if now-t.last > 2*longestSoundFor {
		return soundFor
	}
	return soundFor + t.more
}

func (t *tries) count(now node.Time) {
	t.more, t.last = min(2*t.wait(now), longestSoundFor)-soundFor, now
}

// hear starts the wait again if the heir has restarted.
func (h *homing) hear(now node.Time, m *link.Message) {
	if m.NewBoot && m.From == h.heir {
		h.since = now
	}
}

// watchHome notes which agent before this leader keeps up with it, if any, and returns when to look again.
//
// A leader does not go home while round trips between agents exceed 150 ms.
//
//reference:protocol Replacing a leader
func (a *Agent) watchHome(now node.Time) node.Time {
	h, before := &a.homing, a.cfg.Preferred().Before(a.cfg.ID.Index())
	if len(before) == 0 {
		h.heir = 0
		return node.Never
	}
	if now < h.lookAt {
		return h.lookAt
	}
	h.lookAt = now + homingLook
	var heir node.ID
	isFit := func(agent int) bool { return a.replica.KeepsUp(now, agent) && !replica.Burdened(a.replica, agent) }
	if i := slices.IndexFunc(before, isFit); i >= 0 {
		heir = node.Agent(a.zone.Index, before[i])
	}
	if heir != h.heir || h.term != a.leader.Term() {
		h.heir, h.term, h.since = heir, a.leader.Term(), now
	}
	return h.lookAt
}

// canSpareLeader reports whether a handover would now go unnoticed.
func canSpareLeader(a *Agent) bool {
	return a.leader.Calm() && a.replica.RoundTrip() <= longestHomingTrip
}

// due reports whether it is time for the leader of a term to try.
func (h *homing) due(now node.Time, term uint64) bool {
	if h.heir == 0 || h.term != term {
		return false
	}
	turn := time.Duration(h.heir.Zone()%homingSlots) * homingGap
	return now >= h.since+h.tries.wait(now)+turn
}

// try counts a canvass that is called for this, whatever comes of it.
func (h *homing) try(now node.Time) {
	h.tries.count(now)
	h.since = now
}

// homeDoesAsWell reports whether the canvass has shown that nothing would be lost by handing back.
func (c *canvass) homeDoesAsWell(leaders wire.Canvass) bool {
	result, own := c.results[c.home], leaders.Answers
	for kind := range own {
		if result.Answers[kind] < own[kind]-homingSlack {
			return false
		}
	}
	return result.Done && result.Operators >= leaders.Operators && result.Unreached <= leaders.Unreached
}
