package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// This file says when a leader calls a canvass. It does so at once if new silences have held its work up, or if
// a follower hears somebody wait for it whom it does not hear itself. Trouble that lasts is looked into now and then.

const (
	// leastHoldUp and holdUpTrips are together how long work is held up before a canvass.
	leastHoldUp, holdUpTrips = 50 * time.Millisecond, 6
	// longWait and two round trips are how long a site or an operator has waited, or gone unheard, before that is a sign.
	longWait = 50 * time.Millisecond
	// glanceGap bounds the work of looking for silences.
	glanceGap = 10 * time.Millisecond
	// Trouble lasts if many of the relays, or of the sites, have had to be asked again at two looks within ailingWithin.
	ailingLook, ailingWithin = 500 * time.Millisecond, 2 * time.Second
	// Unless more of them ail than before, it canvasses only every canvassRest: they may well be dead. After a burst, new signs do no more.
	canvassRest = 20 * time.Second
	// A few relays that are out of reach are looked into only every quietRest, while no change waits.
	quietRest = 5 * time.Minute
	// An API reaches an agent that it has answered within operatedWithin, and does not reach one after unoperatedAfter.
	operatedWithin, unoperatedAfter = 3 * time.Second, 5 * time.Second
)

// misgiving is a leader's grounds to think that another would do better.
type misgiving struct {
	// heldUp is how long silences have lately held work up, as of glanced. It falls half as fast as it rises.
	heldUp  time.Duration
	glanced node.Time
	holding bool
	// unheard is set from when a follower names somebody whom this leader does not hear, until the next step.
	unheard bool
	prompt  node.Pace

	lookAt, ailingUntil, operatedUntil node.Time
	ailed, missedRelays                int
	operators                          []node.ID
	// outdone is set from a canvass for a follower that more APIs reach, until that is no longer so.
	outdone bool
	// No agent has been known to reach every API since missed, and the followers are next asked about that at compareAt.
	missed, compareAt node.Time
}

// comparesOperators reports whether to ask the followers now if more APIs reach them, and if so counts that.
// It asks ever less often while none does, since that API is then most likely down.
func (g *misgiving) comparesOperators(now node.Time, missing bool) bool {
	if !missing || now < g.operatedUntil {
		g.missed, g.compareAt = now, now
	}
	due := missing && now >= g.compareAt
	if due {
		g.compareAt = now + min((now-g.missed)/4, unoperatedAfter)
	}
	return due
}

// glance takes in whether work is held up now.
func (g *misgiving) glance(now node.Time, holding bool) {
	if g.holding && holding {
		g.heldUp += now - g.glanced
	} else if !g.holding {
		g.heldUp = max(0, g.heldUp-(now-g.glanced)/2)
	}
	g.glanced, g.holding = now, holding
}

// settle forgets the signs that a canvass has looked into.
func (g *misgiving) settle() { g.heldUp, g.holding, g.unheard = 0, false, false }

// newTrouble reports whether there are new signs, and otherwise when to look again.
func (a *Agent) newTrouble(now node.Time) (bool, node.Time) {
	g, next := &a.misgiving, node.Never
	if now >= g.glanced+glanceGap {
		g.glance(now, a.leader.HeldUp(now, a.canvass.started))
	}
	overlong := false
	if g.holding { // the answer that ends it brings a step of its own
		left := leastHoldUp + holdUpTrips*a.leader.FieldTrip() + a.member.Stretch() - g.heldUp
		overlong, next = left <= 0, g.glanced+max(glanceGap, left)
	}
	// Whoever still waits will be named again. An overload would otherwise leave every zone in line for a canvass.
	unheard := g.unheard
	g.unheard = false
	if !unheard && !overlong {
		return false, next
	}
	if now < g.prompt.Ready(canvassRest) {
		return false, node.Never
	}
	if !a.mayLookInto(now, unheard || !a.leader.Calm()) {
		return false, now + ailingLook
	}
	g.prompt.Spend(now, canvassRest)
	return true, now
}

// lastingTrouble reports whether it is time to look into any.
func (a *Agent) lastingTrouble(now node.Time) bool {
	g, c, l := &a.misgiving, &a.canvass, a.leader
	if now < g.lookAt {
		return false
	}
	g.lookAt = now + ailingLook
	ailing := l.Ailing()
	reaching := a.leadersOperators(now)
	missing := reaching < len(g.operators)
	if g.comparesOperators(now, missing) {
		askFollowers(a, now, &wire.Canvass{Term: l.Term(), Operators: reaching}, nil)
	}
	outdone := missing && now < g.operatedUntil
	g.outdone = g.outdone && outdone
	if now >= g.ailingUntil {
		g.ailed = 0 // that trouble is over, and explains no other
	}
	if ailing == 0 && !outdone {
		return g.missesAFew(a, now)
	}
	unexplained := ailing > g.ailed || outdone != g.outdone || c.Term != l.Term() || now >= c.started+canvassRest
	due := now < g.ailingUntil && unexplained && a.mayLookInto(now, false)
	g.ailingUntil = now + ailingWithin
	if due {
		g.ailed, g.outdone = ailing, outdone
	}
	return due
}

// missesAFew is lastingTrouble for relays that are too few to ail together. Any one of them can hold up a change.
func (g *misgiving) missesAFew(a *Agent, now node.Time) bool {
	c, missed, awaited := &a.canvass, len(unreached(a, now)), !a.leader.Calm()
	rest := quietRest
	if awaited {
		rest = canvassRest
	}
	g.missedRelays = min(g.missedRelays, missed)
	unexplained := missed > g.missedRelays || c.Term != a.leader.Term() || now >= c.started+rest
	due := missed > 0 && unexplained && a.mayLookInto(now, awaited)
	if due {
		g.missedRelays = missed
	}
	return due
}

// unreached lists the relays' nodes that a leader has asked again and again, and that have said nothing for longer than losses explain.
func unreached(a *Agent, now node.Time) (ids []node.ID) {
	for c := range a.leader.Contacts {
		if c.ID.Role() == node.RoleRelay && unexplainedSilence(now, a.link, c) > 0 {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// unexplainedSilence is how much longer than losses explain a node has been asked in vain, or 0.
func unexplainedSilence(now node.Time, l *link.Link, c *peer.Contact) time.Duration {
	const leastSilence, trips = time.Second, 4
	if !c.Ailing() {
		return 0
	}
	return max(0, now-max(c.AskedAt, l.LastHeard(c.ID))-leastSilence-trips*l.RoundTrip(c.ID))
}

// passOnWait tells the leader that a site or an operator has long been waiting for it.
func (a *Agent) passOnWait(now node.Time, caller node.ID) {
	if leader := a.replica.Leader(); leader != 0 {
		a.link.Send(now, leader, &wire.Canvass{Term: a.replica.Term(), Caller: caller})
	}
}

// hearOfWait is the leader's end of that.
func (a *Agent) hearOfWait(now node.Time, caller node.ID) {
	if a.leader == nil || a.leader.Straggles(caller) {
		return
	}
	// The caller's word may only be in this loop's queue.
	silence := now - max(a.leader.Elected(), a.link.LastHeard(caller))
	if isLong(a.link, silence-a.member.Stretch(), caller) {
		a.misgiving.unheard = true
	}
}

func isLong(l *link.Link, wait time.Duration, caller node.ID) bool {
	return wait > longWait+2*l.RoundTrip(caller)
}

// operatorsSince counts the APIs that have had something that this agent sent after a time, and have been heard since.
func (a *Agent) operatorsSince(since node.Time) (count int) {
	for _, id := range a.misgiving.operators {
		if a.link.Echoed(id) > max(0, since) {
			count++
		}
	}
	return count
}

// askForEcho has an API that speaks after a silence show that it hears this leader. The repeats of an order echo only
// the followers, since the leader's answer ends them. If the API then said no more, they would seem the better reached.
func (g *misgiving) askForEcho(now node.Time, l *link.Link, operator node.ID) {
	stale := now-l.Echoed(operator) > unoperatedAfter-operatedWithin
	if stale && slices.Contains(g.operators, operator) {
		l.Send(now, operator, &wire.Recover{})
	}
}

// leadersOperators counts the APIs, less those that this leader has long been out of touch with.
func (a *Agent) leadersOperators(now node.Time) int {
	if now <= a.leader.Elected()+unoperatedAfter {
		return len(a.misgiving.operators)
	}
	return a.operatorsSince(now - unoperatedAfter)
}
