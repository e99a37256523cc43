package picture

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Views are most of what an idle zone costs its agents. So a large utility's API leaves a zone out of some rounds while nothing
// is going on there, or while so much is going on elsewhere that views would hold it up. A reader still has it asked at once.

const (
	// Up to zonesPerRound zones are each asked in every round. Twice as many are asked in every second, and more in every mostRounds.
	// That leaves two more questions before a zone is stale.
	zonesPerRound, mostRounds = 100, 3
	// stirredFor is how long a zone is asked in every round after an election.
	stirredFor = 3 * time.Second
	// followerRest is how long a large utility's followers may go unasked while their leaders vouch for them.
	followerRest = 10 * time.Second
)

// tally counts, over a round, the zones in which something is going on, and those whose leaders owe an answer.
type tally struct{ stirred, owing int }

// BeginRound comes before the first slot of each. It needs the lock.
func (w *Watcher) BeginRound() { w.lastRound, w.thisRound = w.thisRound, tally{} }

func (t *tally) add(z *Zone, wall time.Time) {
	if z.View != nil && z.isStirred(wall) {
		t.stirred++
	}
	if z.owesAnswer() {
		t.owing++
	}
}

func (z *Zone) owesAnswer() bool { return z.polled.After(z.Heard) }

// BackOff is the least time before a message that has had no answer is repeated in a round. When many leaders are late, their servers
// are most likely busy, and asking again and again would keep them so. It needs the lock.
func (w *Watcher) BackOff() time.Duration {
	return time.Duration(roundsAmong(w.lastRound.owing))*Slots*SlotTime - Slots*SlotTime/2
}

// roundsAmong is how often each of so many zones is asked.
func roundsAmong(zones int) int { return min(mostRounds, 1+(zones-1)/zonesPerRound) }

// restOf is how long after its leader's last view a zone need not be asked.
func (w *Watcher) restOf(z *Zone, wall time.Time) time.Duration {
	return max(Slots*SlotTime/2, w.gapOf(z, wall)-z.Delay)
}

// isDue reports whether a zone's leader is to be asked in this round. On a slow link a view that has just come answers an old
// question, so it is no reason to put off the next.
func (w *Watcher) isDue(z *Zone, wall time.Time) bool {
	unasked := min(wall.Sub(z.polled), wall.Sub(z.hurried))
	return wall.Sub(z.Heard) > w.restOf(z, wall) || unasked > w.gapOf(z, wall)
}

// gapOf is how long after one question the next is due, in the first round that comes.
func (w *Watcher) gapOf(z *Zone, wall time.Time) time.Duration {
	rounds := roundsAmong(len(w.Zones))
	if z.View == nil || z.Stale {
		rounds = 1
	} else if z.isStirred(wall) {
		rounds = roundsAmong(w.lastRound.stirred)
	}
	const round = Slots * SlotTime
	return time.Duration(rounds)*round - round/2
}

func (z *Zone) isStirred(wall time.Time) bool {
	v := z.View
	changing := v.Modes.Phase != node.Closed || v.Ordering || len(v.Moves) > 0
	return changing || wall.Sub(z.TermHeard) < stirredFor
}

// excuseFollowers lets the leader's word stand for theirs, and reports whether it does. Only they can tell of their disks and their records,
// so they are still asked now and then, and as often as before if anything is amiss.
func (w *Watcher) excuseFollowers(z *Zone, wall time.Time) bool {
	v := z.View
	if roundsAmong(len(w.Zones)) < mostRounds || v == nil || z.Stale {
		return false
	}
	needsAsking := func(a agent) bool {
		return a.HealthAt(wall) != AgentReady || a.Troubles != wire.Troubles{} || len(a.Deaf) > 0 || wall.Sub(a.Heard) > followerRest
	}
	vouches := len(v.Quiet)+len(v.CutOff) == 0 && v.Absent == 0 && wall.Sub(z.TermHeard) >= stirredFor
	if !vouches || slices.ContainsFunc(z.Agents, needsAsking) {
		return false
	}
	for i := range z.Agents {
		z.Agents[i].excused = z.Heard.Add(-node.QuietAfter)
	}
	return true
}

// silence is how long it has given no word that it was asked for.
func (a *agent) silence(now time.Time) time.Duration {
	return min(now.Sub(a.Heard), now.Sub(a.excused))
}

// lookAtFollowers asks a zone's other agents for a view.
func (w *Watcher) lookAtFollowers(now node.Time, z *Zone) {
	ask := new(wire.Ask)
	w.AsReading(z, ask, false)
	for _, id := range z.IDs {
		if id != z.LastLeader() {
			w.Operator.Send(now, id, ask)
		}
	}
}
