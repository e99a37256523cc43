package agent

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A leader that reaches its followers but not the field would lead for ever, and do nothing. It cannot tell
// that from a field that is down. So when it has misgivings, every agent asks the field
// the same questions, and the leader makes way if a follower gets clearly more answers.
// The leader asks for as long as any follower does, and goes by its best stretch, so a field that comes or goes meanwhile favours nobody.
// It also makes way for a follower that more of the APIs reach, unless the relays would lose by that.
// A majority is first told which followers would do, or one that does worse might win.

const (
	// The leader waits for the last result until patientRounds, and gives up at mostRounds.
	patientRounds, mostRounds = tallyRounds * 2, tallyRounds * 4
	// An agent that has made way does not do so again for retryPause. It may be elected again at once, if its heir fails.
	// Each time that it has tried every follower that does better, that pause doubles, up to yieldPause. So leadership cannot swing fast.
	yieldPause, retryPause = 20 * time.Second, 3 * time.Second
)

type canvassStage uint8

const (
	over canvassStage = iota
	// helping is a follower's.
	helping
	counting
	naming
	// A starved leader is offering its zone to a follower, and then leaving it.
	offering
	leaving
)

// canvass is the count that an agent is making, or last made.
type canvass struct {
	wire.Canvass
	stage          canvassStage
	tally          tally
	asker          node.ID
	call           wire.Canvass
	started, askAt node.Time
	// named is when a follower first heard that it is the heir.
	named node.Time

	// The rest is a leader's.
	quietUntil, inquireAt node.Time
	pause                 growingPause
	// home is the agent that it would hand back to, if that is what the count is for.
	home     node.ID
	question beat.Question
	results  map[node.ID]wire.Canvass
	// told are the followers that know the Heir.
	told map[node.ID]bool
	// tried are the heirs that it has named. One may be unable to win, for want of links to the others.
	tried    []node.ID
	shedding shedding
}

// growingPause is the last pause that followed a making way, and when that was.
type growingPause struct {
	length time.Duration
	at     node.Time
}

func (p *growingPause) next(now node.Time) time.Duration {
	const forgottenAfter = 3 * yieldPause
	if now-p.at > forgottenAfter {
		p.length = 0
	}
	p.length, p.at = min(max(retryPause, 2*p.length), yieldPause), now
	return p.length
}

func (c *canvass) start(now node.Time, stage canvassStage, call *wire.Canvass, field []node.ID) {
	c.Canvass = wire.Canvass{Term: call.Term, Number: call.Number, Trip: call.Trip, Spared: call.Spared}
	c.call = *call
	c.results, c.told = map[node.ID]wire.Canvass{}, map[node.ID]bool{}
	c.stage, c.started, c.askAt, c.named, c.tally = stage, now, now, 0, newTally(field, call.Trip)
	c.tally.spare(call.Spared)
}

func (a *Agent) callCanvass(now node.Time, home node.ID, spared []node.ID) {
	a.canvass.home, a.canvass.question = home, questionOf(a, now, home)
	call := &wire.Canvass{Term: a.leader.Term(), Number: a.canvass.Number + 1, Trip: a.leader.FieldTrip(), Spared: spared}
	a.canvass.start(now, counting, call, fieldNodes(a.zone, a.cfg.Standbys))
}

func (a *Agent) hearCanvass(now node.Time, m *link.Message, body codec.Value) {
	// A node that has restarted unseen cannot read the question, but it does answer.
	if _, answer := body.(*wire.Recovery); answer || m.NewBoot {
		a.canvass.tally.hear(m.From)
	}
	if word, ok := body.(*wire.Canvass); ok && m.From.Role() == node.RoleAgent && word.Term == a.replica.Term() {
		a.hearFellow(now, m, word)
	}
}

func (a *Agent) hearFellow(now node.Time, m *link.Message, body *wire.Canvass) {
	c := &a.canvass
	same := body.Term == c.Term && body.Number == c.Number
	switch {
	case body.Caller != 0:
		a.hearOfWait(now, body.Caller)
	case body.Number == 0 && body.Done:
		a.misgiving.operatedUntil = now + ailingWithin
	case body.Number == 0:
		if a.operatorsSince(now-operatedWithin) > body.Operators {
			a.link.Send(now, m.From, &wire.Canvass{Term: body.Term, Done: true})
		}
	case body.Heir != 0 && !body.Done:
		a.hearOfHeir(now, m.From, body)
	case body.Done && same && a.leader != nil && c.stage == offering:
		c.hearOfOffer(a, now, body)
	case body.Done && same && a.leader != nil && body.Heir != 0:
		c.told[m.From] = true
	case body.Done && same && a.leader != nil:
		c.results[m.From] = *body
	case body.Done || !a.replica.Recovered() || a.replica.DiskFailing():
	case !same && m.Newest:
		c.start(now, helping, body, fieldNodes(a.zone, a.cfg.Standbys))
		c.asker = m.From
		if body.Offer {
			replica.TryDisk(a.replica)
		}
	case same && c.Done:
		a.link.Send(now, m.From, &c.Canvass)
	}
}

// hearOfHeir agrees to one. An heir that is named for its APIs first hears them again, since one may have stopped during the count.
func (a *Agent) hearOfHeir(now node.Time, from node.ID, call *wire.Canvass) {
	c, leader := &a.canvass, from
	if from == call.Heir { // it has taken an offer
		leader = a.replica.Leader()
	}
	c.named = cmp.Or(c.named, now)
	if call.Heir == a.cfg.ID && a.operatorsSince(c.named-1) < call.Operators {
		a.misgiving.askOperators(now, a.link, c.named)
		return
	}
	a.homing.madeWay = leader
	a.replica.Favour(now, call.Fit, leader)
	a.link.Send(now, from, &wire.Canvass{Term: call.Term, Number: call.Number, Done: true, Heir: call.Heir})
}

// askOperators asks each API that has not echoed anything since a time.
func (g *misgiving) askOperators(now node.Time, l *link.Link, since node.Time) {
	for _, id := range g.operators {
		if l.Echoed(id) < since {
			l.Send(now, id, &wire.Recover{})
		}
	}
}

// stepCanvass calls a count or goes on with one, and returns when it is next due.
func (a *Agent) stepCanvass(now node.Time) node.Time {
	c := &a.canvass
	if deposed := c.stage >= counting && a.leader == nil; deposed || c.Term != a.replica.Term() {
		c.stage = over
	}
	look := c.considerShedding(a, now)
	if c.stage >= offering {
		a.misgiving.settle()
		return c.stepShedding(a, now)
	}
	return min(look, a.stepCount(now))
}

// stepCount is stepCanvass for a count in which this agent asks the field.
func (a *Agent) stepCount(now node.Time) node.Time {
	c := &a.canvass
	if c.stage == over {
		if a.leader == nil || now < c.quietUntil || a.zone.Agents == 1 {
			a.misgiving.settle()
			return node.Never
		}
		look := a.watchHome(now)
		switch trouble, next := a.newTrouble(now); {
		case trouble || a.lastingTrouble(now):
			a.callCanvass(now, 0, a.leader.IdleAndMetered())
		case a.homing.due(now, a.leader.Term()) && canSpareLeader(a):
			if !a.goHome(now) {
				return min(next, look)
			}
		default:
			return min(next, look)
		}
	}
	a.misgiving.settle()
	if now >= c.askAt {
		c.askAt = now + c.tally.gap()
		c.tally.next(now, a.link, c.stage == counting)
		// An API counts only if it still speaks. The leader asks too, or a quiet one would have answered only the followers.
		if c.tally.rounds()%askOperatorsEvery == 1 {
			a.misgiving.askOperators(now, a.link, c.started)
		}
		if c.stage == helping {
			a.helpCanvass(now)
		} else {
			a.leadCanvass(now)
		}
	}
	if c.stage == naming && c.isHeirKnown(a.zone.Agents) {
		a.makeWay(now)
	}
	return c.askAt
}

// isHeirKnown reports whether a majority knows it, the heir included.
func (c *canvass) isHeirKnown(agents int) bool {
	return c.told[c.Heir] && len(c.told)+1 >= node.Majority(agents)
}

// askOperatorsEvery is in rounds, and gives each API six tries.
const askOperatorsEvery = tallyRounds / 6

func (a *Agent) helpCanvass(now node.Time) {
	c := &a.canvass
	if c.tally.complete() {
		c.stage, c.Done, c.Answers, c.Unreached = over, true, c.tally.total, len(c.tally.unheard())
		c.Operators = a.operatorsSince(c.started - 1) // an API asks a large utility's followers seldom by itself
		if c.call.Offer && c.isFitFor(a) {
			c.takeOffer(a, now)
			a.homing.madeWay = c.asker
		}
		a.link.Send(now, c.asker, &c.Canvass)
	}
}

func (a *Agent) leadCanvass(now node.Time) {
	c := &a.canvass
	lacksResult := func(id node.ID) bool { return !c.results[id].Done }
	rounds, allIn := c.tally.rounds(), !slices.ContainsFunc(heardFollowers(a, now), lacksResult)
	if c.stage == counting && c.tally.complete() && (allIn || rounds >= patientRounds) {
		c.Fit = a.fitFollowers(now)
		if len(c.Fit) > 0 || !c.homeDoesAsWell(leadersResult(a, now)) {
			c.home = 0
		}
		if allIn && len(c.Fit) == 0 && len(c.tried) == 0 {
			c.share(a.member)
		}
		if c.home != 0 && canSpareLeader(a) {
			c.Fit = []node.ID{c.home}
		}
		if len(c.Fit) > 0 && len(c.Spared) > 0 {
			a.callCanvass(now, c.home, nil) // the heir must reach those too
			return
		}
		if len(c.Fit) > 0 {
			c.stage, c.Heir = naming, c.Fit[0]
			own, butForAPIs := leadersResult(a, now), c.results[c.Heir]
			butForAPIs.Operators = min(butForAPIs.Operators, own.Operators)
			if c.home == 0 && !outdoes(butForAPIs, own) {
				c.Operators = own.Operators + 1
			}
		} else if allIn && c.home == 0 { // otherwise it waits for a calm moment
			c.stage, c.tried = over, nil
		}
	}
	if rounds >= mostRounds {
		c.stage, c.tried = over, nil
	}
	switch {
	case c.stage == naming:
		askFollowers(a, now, &c.Canvass, nil)
	case c.stage == counting && (bits.OnesCount(uint(rounds)) == 1 || c.tally.complete()): // ever less often, until the results are due
		askFollowers(a, now, &c.Canvass, c.results)
	}
}

// heardFollowers lists those that a count can wait for. With a server lost, every count would otherwise run to its limit.
func heardFollowers(a *Agent, now node.Time) []node.ID {
	quiet := a.replica.Quiet(now)
	return slices.DeleteFunc(node.Agents(a.zone), func(id node.ID) bool { return id == a.cfg.ID || slices.Contains(quiet, id.Index()) })
}

func (a *Agent) makeWay(now node.Time) {
	c := &a.canvass
	if c.home != 0 {
		c.stage, a.homing.madeWay = over, 0
		a.cfg.Outside.Emit(node.Resigned{Reason: "the agent that should lead is back"})
		a.replica.MakeWay(now, now, c.Fit) // it is as fit to lead as it was
		a.followRole(now)
		return
	}
	a.member.FoundBetter()
	c.stage, c.quietUntil, c.tried = over, now+retryPause, append(c.tried, c.Fit...)
	if len(a.fitFollowers(now)) == 0 {
		c.quietUntil, c.tried = now+c.pause.next(now), nil
	}
	a.cfg.Outside.Emit(node.Resigned{Reason: "another agent reaches more of the relays and sites, or the API"})
	a.replica.MakeWay(now, now+yieldPause, c.Fit)
	a.followRole(now)
}

func askFollowers(a *Agent, now node.Time, question *wire.Canvass, answered map[node.ID]wire.Canvass) {
	for _, id := range node.Agents(a.zone) {
		if id != a.cfg.ID && !answered[id].Done {
			a.link.Send(now, id, question)
		}
	}
}

// leadersResult is what a leader compares its followers' with. It counts a relay as unreached only if that has long been silent to
// its other questions too, or chance would move the zone on links that all lose much.
func leadersResult(a *Agent, now node.Time) wire.Canvass {
	own, unheard := wire.Canvass{Answers: a.canvass.tally.best(), Operators: a.leadersOperators(now)}, a.canvass.tally.unheard()
	for _, id := range unreached(a, now) {
		if slices.Contains(unheard, id) {
			own.Unreached++
		}
	}
	return own
}

// fitFollowers returns the best of those that outdo the leader.
func (a *Agent) fitFollowers(now node.Time) (best []node.ID) {
	c := &a.canvass
	own := leadersResult(a, now)
	for _, id := range node.Agents(a.zone) {
		switch other := c.results[id]; {
		case !other.Done || !outdoes(other, own) || slices.Contains(c.tried, id):
		case len(best) == 0 || outdoes(other, c.results[best[0]]):
			best = []node.ID{id}
		case !outdoes(c.results[best[0]], other):
			best = append(best, id)
		}
	}
	return best
}
