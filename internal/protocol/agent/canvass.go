package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// A leader that reaches its followers but not the field would lead for ever, and do nothing. It cannot tell
// that from a field that is down. So while many nodes fail to answer it, every agent asks each of them
// the same few questions, and the leader makes way if a follower gets clearly more answers.
// It does the same for a follower that the API reaches while it does not, unless the field would lose by that.
// A majority is first told which follower that is, or one that does worse might win.

const (
	canvassRounds = 8
	canvassGap    = 200 * time.Millisecond
	canvassLength = (canvassRounds + 2) * canvassGap
	// canvassWait is how long the leader then waits for results, and canvassPause how long it rests after that.
	canvassWait, canvassPause = 2 * time.Second, 3 * time.Second
	// It canvasses once many of the relays, or of the sites, have had to be asked again at two looks within ailingWithin.
	ailingLook, ailingWithin = 500 * time.Millisecond, 2 * time.Second
	// Unless more of them ail than before, it canvasses only every canvassRest: they may well be dead.
	canvassRest = 20 * time.Second
	// The API reaches an agent that it has answered within operatedWithin, and does not reach one after unoperatedAfter.
	operatedWithin, unoperatedAfter = 3 * time.Second, 5 * time.Second
	// leastLead is the fewest answers that make a difference, in a zone of few nodes.
	leastLead = 6
	// An agent that has made way for every follower that does better does not do so again for yieldPause, so leadership cannot swing fast.
	yieldPause = 20 * time.Second
)

// canvass is the count that an agent is making, or last made.
type canvass struct {
	wire.Canvass
	// asker is the leader that wants it, which may be this agent.
	asker          node.ID
	started, askAt node.Time
	rounds         int
	answered       map[node.ID]int
	operators      []node.ID

	// The rest is a leader's.
	lookAt, ailingUntil, operatedUntil, quietUntil node.Time
	ailed                                          int
	results                                        map[node.ID]wire.Canvass
	// recounted is set if this count is to confirm the last.
	recounted bool
	// told are the followers that know the Heir.
	told map[node.ID]bool
	// tried are the heirs that it has named. One may be unable to win, for want of links to the others.
	tried []node.ID
}

func (c *canvass) start(now node.Time, asker node.ID, term, number uint64) {
	c.Canvass, c.asker = wire.Canvass{Term: term, Number: number}, asker
	c.results, c.told = map[node.ID]wire.Canvass{}, map[node.ID]bool{}
	c.started, c.askAt, c.rounds, c.answered = now, now, 0, map[node.ID]int{}
}

func (c *canvass) counting() bool { return c.asker != 0 && !c.Done }

func (a *Agent) hearCanvass(now node.Time, m *link.Message, body codec.Value) {
	c := &a.canvass
	switch body := body.(type) {
	case *wire.Recovery:
		if role := m.From.Role(); c.counting() && c.answered[m.From] < c.rounds && (role == node.RoleRelay || role == node.RoleSite) {
			c.answered[m.From]++
			c.Answers[zone.KindOf(m.From)]++
		}
	case *wire.Canvass:
		same := body.Term == c.Term && body.Number == c.Number
		switch {
		case m.From.Role() != node.RoleAgent || body.Term != a.replica.Term():
		case body.Number == 0 && body.Done:
			c.operatedUntil = now + ailingWithin
		case body.Number == 0:
			if a.operated(now - operatedWithin) {
				a.link.Send(now, m.From, &wire.Canvass{Term: body.Term, Done: true, Operated: true})
			}
		case body.Heir != 0 && !body.Done:
			a.replica.Favour(now, body.Heir, m.From)
			a.link.Send(now, m.From, &wire.Canvass{Term: body.Term, Number: body.Number, Done: true, Heir: body.Heir})
		case body.Done && same && a.leader != nil && body.Heir != 0:
			c.told[m.From] = true
		case body.Done && same && a.leader != nil:
			c.results[m.From] = *body
		case body.Done || !a.replica.Recovered() || a.replica.DiskFailing():
		case !same && m.Newest:
			c.start(now, m.From, body.Term, body.Number)
			c.Operated = a.operated(now - operatedWithin)
		case same && c.Done:
			a.link.Send(now, m.From, &c.Canvass)
		}
	}
}

// stepCanvass goes on with a count, and returns when it is next due.
func (a *Agent) stepCanvass(now node.Time) node.Time {
	c := &a.canvass
	if l := a.leader; l != nil && now >= max(c.lookAt, c.quietUntil) {
		ailing := l.Ailing()
		if a.unoperated(now) {
			a.askFollowers(now, &wire.Canvass{Term: l.Term()})
			if now < c.operatedUntil {
				ailing++
			}
		}
		c.lookAt = now + ailingLook
		if ailing > 0 {
			if now < c.ailingUntil && (ailing > c.ailed || c.Term != l.Term() || now >= c.started+canvassRest) {
				c.ailed, c.recounted = ailing, false
				a.callCanvass(now)
			}
			c.ailingUntil = now + ailingWithin
		}
	}
	own := c.asker == a.cfg.ID
	finished := c.asker == 0 || c.Done && !own
	givenUp := own && (a.leader == nil || now >= c.started+canvassLength+canvassWait)
	if finished || c.Term != a.replica.Term() || givenUp {
		return node.Never
	}
	if now >= c.askAt {
		c.askAt = now + canvassGap
		if own && c.Done && c.Heir == 0 {
			c.Heir = a.heir(now)
			if c.Heir == 0 {
				c.tried = nil
			} else if a.doubtsCount(now) {
				c.recounted = true
				a.callCanvass(now)
			}
		}
		a.askAround(now, own)
	}
	if own && c.told[c.Heir] && len(c.told)+1 >= node.Majority(a.zone.Agents) {
		c.asker, c.quietUntil, c.tried = 0, now+canvassPause, append(c.tried, c.Heir)
		if a.heir(now) == 0 {
			c.quietUntil, c.tried = now+yieldPause, nil
		}
		a.cfg.Outside.Emit(node.Resigned{Reason: "another agent reaches more of the relays and sites, or the API"})
		a.replica.MakeWay(now, now+yieldPause, c.Heir)
		a.followRole(now)
	}
	return c.askAt
}

func (a *Agent) callCanvass(now node.Time) {
	c := &a.canvass
	c.start(now, a.cfg.ID, a.leader.Term(), c.Number+1)
	c.quietUntil = now + canvassLength + canvassWait + canvassPause
}

// doubtsCount reports whether the trouble seems to have passed. A follower that did better may then only have begun its
// count later, after the field had come back.
func (a *Agent) doubtsCount(now node.Time) bool {
	return !a.canvass.recounted && a.leader.Ailing() == 0 && !a.unoperated(now)
}

func (a *Agent) askAround(now node.Time, own bool) {
	c := &a.canvass
	if c.rounds < canvassRounds {
		c.rounds++
		for _, id := range fieldNodes(a.zone) {
			a.link.Send(now, id, &wire.Recover{})
		}
	}
	c.Done = now >= c.started+canvassLength
	if own {
		a.askFollowers(now, &wire.Canvass{Term: c.Term, Number: c.Number, Heir: c.Heir})
	} else if c.Done {
		c.Operated = c.Operated && a.operated(now-operatedWithin)
		a.link.Send(now, c.asker, &c.Canvass)
	}
}

func (a *Agent) askFollowers(now node.Time, question *wire.Canvass) {
	for _, id := range node.Agents(a.zone) {
		if id != a.cfg.ID {
			a.link.Send(now, id, question)
		}
	}
}

// heir returns a follower that does clearly better with the relays, the sites or the API, and not clearly worse in the field.
// Of several, one that is clearly the best in the field comes first, and then one that the API reaches.
func (a *Agent) heir(now node.Time) (heir node.ID) {
	var asked [2]int
	for _, id := range fieldNodes(a.zone) {
		asked[zone.KindOf(id)] += canvassRounds
	}
	beats := func(x, y [2]int) bool {
		for kind, all := range asked {
			if x[kind]-y[kind] >= max(leastLead, all/4) && x[kind] >= y[kind]*4/3 {
				return true
			}
		}
		return false
	}
	own := a.canvass.Answers
	for _, id := range node.Agents(a.zone) {
		other, best := a.canvass.results[id], a.canvass.results[heir]
		fit := (beats(other.Answers, own) || other.Operated && a.unoperated(now)) && !beats(own, other.Answers)
		better := !beats(best.Answers, other.Answers) && (beats(other.Answers, best.Answers) || other.Operated && !best.Operated)
		if fit && !slices.Contains(a.canvass.tried, id) && (heir == 0 || better) {
			heir = id
		}
	}
	return heir
}

// operated reports whether the API has had something that this agent sent after a time, and has been heard since.
func (a *Agent) operated(since node.Time) bool {
	return slices.ContainsFunc(a.canvass.operators, func(id node.ID) bool { return a.link.Echoed(id) > max(0, since) })
}

// unoperated reports whether this leader has an API, and has long been out of touch with it.
func (a *Agent) unoperated(now node.Time) bool {
	return len(a.canvass.operators) > 0 && now > a.leader.Elected()+unoperatedAfter && !a.operated(now-unoperatedAfter)
}
