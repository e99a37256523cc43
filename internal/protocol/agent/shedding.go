package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// A starved leader offers its zone to a follower that has room. That one asks the field alone, since the leader has no time
// for a count, and would hear its answers late. It credits the leader with every answer, but for those of nodes that the leader misses too.
// So it never takes a zone for which it would have to make way again. It then has itself elected, and does not wait for the leader's queue.

const (
	// sheddingLook is how often a starved leader looks for its turn. While it has no heir it is woken only every heirLook, since a step costs a full loop most.
	sheddingLook, heirLook = 100 * time.Millisecond, 2 * time.Second
	// leastTerm is how long a leader stays in any case. The work of a start or of many elections fills a loop too, and passes.
	leastTerm = 5 * time.Second
	// declinePause follows an offer that may be taken soon after all.
	declinePause = 500 * time.Millisecond
	// offerLasts is how long an offer may take, besides the count and the leader's own queue.
	offerLasts = time.Second
)

// shedding outlives a term, so that it remembers its tries.
type shedding struct {
	// heir has the last offer, which began at offered and ends by until. Followers take turns, by the failures in a row.
	heir           node.ID
	offered, until node.Time
	failures       int
	// The next waits for lookAt. That follows pause if the heir is unfit, and tries if it is named.
	lookAt node.Time
	// Until wakeAt, it looks only if it is stepped anyway.
	wakeAt node.Time
	pause  growingPause
	tries  tries
}

// considerShedding makes an offer if that is due, and returns when to look again. A count under way is dropped for it, since that could take seconds.
//
// A loop is starved once it has been at work, or waiting for a core, for over 80% of about the last second, and until that is under 50%. Its leaders then
// hand over to followers whose loops are at least 20 points lower, and have been under 65% for some seconds. Zones that are changing mode go first. The heir must reach all
// that the leader does, and make a write meanwhile. A leader stays for its first 5 s. One that has handed over waits 10 s before it does so again, and twice as long each time, up to 10 minutes.
// A zone goes home only to a loop that has stayed under 50%, or under 60% and no fuller than the leader's. It must have shed none for 30 s,
// which each relapse doubles.
//
//reference:protocol Replacing a leader
func (c *canvass) considerShedding(a *Agent, now node.Time) node.Time {
	s := &c.shedding
	if a.leader == nil || !a.member.Starved() || c.stage > counting {
		return node.Never
	}
	if at := max(s.lookAt, a.leader.Elected()+leastTerm); now < at {
		return max(at, s.wakeAt)
	}
	s.lookAt, s.wakeAt = now+sheddingLook, 0
	heirs := followersWithRoom(a)
	if len(heirs) == 0 || awaitsTakeover(a, now) {
		s.wakeAt = now + heirLook
		return s.wakeAt
	}
	if !a.member.MayShed(a.replica.Head().Modes.Phase != node.Closed) {
		return s.lookAt
	}
	call := &wire.Canvass{Term: a.leader.Term(), Number: c.Number + 1, Trip: unqueuedFieldTrip(a, s.failures > 0), Spared: missedByLeader(a, now)}
	call.Offer, call.Operators = true, a.leadersOperators(now)
	c.start(now, offering, call, nil)
	s.offer(now, heirs, offerLasts+c.tally.length()+2*a.member.Stretch())
	for _, id := range spares(a) {
		a.link.Send(now, id, &wire.Recover{})
	}
	return now
}

func (s *shedding) offer(now node.Time, heirs []node.ID, lasts time.Duration) {
	s.heir, s.offered, s.until = heirs[s.failures%len(heirs)], now, now+lasts
}

// fail follows an offer to a follower that does worse, or gives no result.
func (s *shedding) fail(now node.Time) {
	s.lookAt, s.failures = max(s.lookAt, now+s.pause.next(now)), s.failures+1
}

// decline follows an offer to a follower that has no room after all, or a slow disk.
func (s *shedding) decline(now node.Time) { s.lookAt, s.failures = now+declinePause, s.failures+1 }

// name follows an offer that is taken.
func (s *shedding) name(now node.Time) {
	s.lookAt, s.failures, s.pause = now+s.tries.wait(now), 0, growingPause{}
	s.tries.count(now)
}

// followersWithRoom lists them by their turns. On slow links an election takes longer than any queue, so there a zone must be calm.
func followersWithRoom(a *Agent) (ids []node.ID) {
	for _, id := range node.Agents(a.zone) {
		affordable := a.link.ShortestTrip(id) <= longestHomingTrip || a.leader.Calm()
		if id != a.cfg.ID && replica.HasRoom(a.replica, id.Index()) && affordable {
			ids = append(ids, id)
		}
	}
	turn := func(id node.ID) int { return a.cfg.Preferred().Turn(id.Index(), a.cfg.ID.Index(), a.zone.Agents) }
	slices.SortFunc(ids, func(x, y node.ID) int { return cmp.Compare(turn(x), turn(y)) })
	return ids
}

// awaitsTakeover reports whether a relay's other node may be about to take over, which an election would put off.
func awaitsTakeover(a *Agent, now node.Time) bool {
	for c := range a.leader.Contacts {
		if silence := unexplainedSilence(now, a.link, c); isPaired(a, c.ID) && silence > 0 && silence < node.LongestRight {
			return true
		}
	}
	return false
}

// unqueuedFieldTrip is FieldTrip as a follower with room would find it. Only a patient count allows for the slowest node.
func unqueuedFieldTrip(a *Agent, patient bool) time.Duration {
	trips := []time.Duration{0}
	for c := range a.leader.Contacts {
		trips = append(trips, a.link.ShortestTrip(c.ID))
	}
	slices.Sort(trips)
	trip := trips[len(trips)/2]
	if patient {
		trip = slices.Max(trips)
	}
	return min(2*trip, a.leader.FieldTrip())
}

// missedByLeader lists the nodes whose silence the leader's own queue does not explain. Spares are seldom called,
// so each offer asks them, and the next goes by that.
func missedByLeader(a *Agent, now node.Time) (ids []node.ID) {
	for c := range a.leader.Contacts {
		if unexplainedSilence(now, a.link, c) > a.member.Stretch() {
			ids = append(ids, c.ID)
		}
	}
	for _, id := range spares(a) {
		if a.link.LastHeard(id) < a.canvass.shedding.offered {
			ids = append(ids, id)
		}
	}
	return ids
}

// spares lists the relays' nodes that do not serve.
func spares(a *Agent) (ids []node.ID) {
	for c := range a.leader.Contacts {
		if isPaired(a, c.ID) {
			ids = append(ids, c.ID.Twin())
		}
	}
	return ids
}

func isPaired(a *Agent, id node.ID) bool {
	return id.Role() == node.RoleRelay && slices.Contains(a.cfg.Standbys, id.Index())
}

// stepShedding goes on with an offer, and returns when it is next due.
func (c *canvass) stepShedding(a *Agent, now node.Time) node.Time {
	s := &c.shedding
	switch {
	case c.stage == leaving && c.isHeirKnown(a.zone.Agents):
		c.stage = over
		a.replica.MakeWay(now, now+yieldPause, c.Fit)
		a.followRole(now)
		return node.Never
	case now >= s.until:
		c.stage = over
		s.fail(now)
		return now
	case now < c.askAt:
		return c.askAt
	case c.stage == leaving:
		askFollowers(a, now, &c.Canvass, nil)
	default:
		a.link.Send(now, s.heir, &c.call)
	}
	c.askAt = now + beat.RepairAfter(a.replica.RoundTrip()) + a.member.Stretch()/16
	return c.askAt
}

// isFitFor follows a follower's count for an offer. The loads may have changed meanwhile.
func (c *canvass) isFitFor(a *Agent) bool {
	return c.reachesAsMuch(a, c.Canvass) && replica.CouldRelieveLeader(a.replica, c.started)
}

// reachesAsMuch compares a follower's result with the best that a count of the leader's own could have.
func (c *canvass) reachesAsMuch(a *Agent, result wire.Canvass) bool {
	flawless := wire.Canvass{Operators: c.call.Operators}
	for _, id := range fieldNodes(a.zone, nil) {
		flawless.Answers[zone.KindOf(id)] = tallyRounds
	}
	return !outdoes(flawless, result)
}

// takeOffer has the other followers elect this one. The leader may be seconds from hearing of it, and only mends a loss.
func (c *canvass) takeOffer(a *Agent, now node.Time) {
	c.Heir, c.Fit = a.cfg.ID, []node.ID{a.cfg.ID}
	for _, id := range node.Agents(a.zone) {
		if id != c.Heir && id != c.asker {
			a.link.Send(now, id, &wire.Canvass{Term: c.Term, Number: c.Number, Heir: c.Heir, Fit: c.Fit})
		}
	}
	a.replica.Favour(now, c.Fit, c.asker)
}

// hearOfOffer takes in the heir's answer. It cannot wait for a step, since the heir's election may be next in the queue.
func (c *canvass) hearOfOffer(a *Agent, now node.Time, answer *wire.Canvass) {
	s := &c.shedding
	switch {
	case answer.Heir == s.heir:
		c.stage, c.Heir, c.Fit, c.askAt, c.told[s.heir] = leaving, s.heir, []node.ID{s.heir}, now, true
		s.name(now)
		a.member.Shed()
		a.cfg.Outside.Emit(node.Resigned{Reason: "its server is short of processor time"})
	case c.reachesAsMuch(a, *answer):
		c.stage = over
		s.decline(now)
	default:
		c.stage = over
		s.fail(now)
	}
}
