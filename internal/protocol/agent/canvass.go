package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A leader that reaches its followers but not the field would lead for ever, and do nothing. It cannot tell
// that from a field that is down. So while many nodes fail to answer it, every agent asks each of them
// the same few questions, and the leader makes way if a follower gets clearly more answers.

const (
	canvassRounds = 8
	canvassGap    = 200 * time.Millisecond
	canvassLength = (canvassRounds + 2) * canvassGap
	// canvassWait is how long the leader then waits for results, and canvassPause how long it rests after that.
	canvassWait, canvassPause = 2 * time.Second, 3 * time.Second
	// It canvasses once one in ailingOneIn of the relays, or of the sites, has had to be asked again at two looks within ailingWithin.
	ailingOneIn              = 5
	ailingLook, ailingWithin = 500 * time.Millisecond, 2 * time.Second
	// Unless more of them ail than before, it canvasses only every canvassRest: they may well be dead.
	canvassRest = 20 * time.Second
	// leastLead is the fewest answers that make a difference, in a zone of few nodes.
	leastLead = 6
	// An agent that has made way does not do so again for yieldPause, so leadership cannot swing fast.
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

	// The rest is a leader's.
	lookAt, ailingUntil, quietUntil node.Time
	ailed                           int
	results                         [][2]int
}

func (c *canvass) start(now node.Time, asker node.ID, term, number uint64) {
	c.Canvass, c.asker, c.results = wire.Canvass{Term: term, Number: number}, asker, nil
	c.started, c.askAt, c.rounds, c.answered = now, now, 0, map[node.ID]int{}
}

func (c *canvass) counting() bool { return c.asker != 0 && !c.Done }

func (a *Agent) hearCanvass(now node.Time, m *link.Message, body codec.Value) {
	c := &a.canvass
	switch body := body.(type) {
	case *wire.Recovery:
		if role := m.From.Role(); c.counting() && c.answered[m.From] < c.rounds && (role == node.RoleRelay || role == node.RoleSite) {
			c.answered[m.From]++
			c.Answers[kindOf(m.From)]++
		}
	case *wire.Canvass:
		same := body.Term == c.Term && body.Number == c.Number
		switch {
		case m.From.Role() != node.RoleAgent || body.Term != a.replica.Term():
		case body.Done && same && a.leader != nil:
			c.results = append(c.results, body.Answers)
		case body.Done || !a.replica.Recovered() || a.replica.DiskFailing():
		case !same && m.Newest:
			c.start(now, m.From, body.Term, body.Number)
		case same && c.Done:
			a.link.Send(now, m.From, &c.Canvass)
		}
	}
}

func kindOf(id node.ID) int {
	if id.Role() == node.RoleRelay {
		return 0
	}
	return 1
}

// stepCanvass goes on with a count, and returns when it is next due.
func (a *Agent) stepCanvass(now node.Time) node.Time {
	c := &a.canvass
	if l := a.leader; l != nil && now >= max(c.lookAt, c.quietUntil) {
		if c.lookAt = now + ailingLook; l.ailing() > 0 {
			if now < c.ailingUntil && (l.ailing() > c.ailed || c.Term != l.term || now >= c.started+canvassRest) {
				c.ailed = l.ailing()
				c.start(now, a.cfg.ID, l.term, c.Number+1)
				c.quietUntil = now + canvassLength + canvassWait + canvassPause
			}
			c.ailingUntil = now + ailingWithin
		}
	}
	own := c.asker == a.cfg.ID
	if c.asker == 0 || c.Done && !own || c.Term != a.replica.Term() || own && (a.leader == nil || now >= c.started+canvassLength+canvassWait) {
		return node.Never
	}
	if now >= c.askAt {
		c.askAt = now + canvassGap
		a.askAround(now, own)
	}
	if own && c.Done && a.outreached() {
		c.asker, c.quietUntil = 0, now+yieldPause
		a.cfg.Outside.Emit(node.Resigned{Reason: "another agent reaches more of the relays and sites"})
		a.replica.MakeWay(now, now+yieldPause)
		a.followRole(now)
	}
	return c.askAt
}

func (a *Agent) askAround(now node.Time, own bool) {
	c := &a.canvass
	if c.rounds < canvassRounds {
		c.rounds++
		for _, id := range fieldNodes(a.zone) {
			a.link.Send(now, id, &wire.Recover{})
		}
	}
	if c.Done = now >= c.started+canvassLength; own {
		for _, id := range node.Agents(a.zone) {
			if id != a.cfg.ID {
				a.link.Send(now, id, &wire.Canvass{Term: c.Term, Number: c.Number})
			}
		}
	} else if c.Done {
		a.link.Send(now, c.asker, &c.Canvass)
	}
}

// outreached reports whether a follower does clearly better with the relays or the sites, and not clearly worse with the others.
func (a *Agent) outreached() bool {
	var asked [2]int
	for _, id := range fieldNodes(a.zone) {
		asked[kindOf(id)] += canvassRounds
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
	return slices.ContainsFunc(a.canvass.results, func(other [2]int) bool { return beats(other, own) && !beats(own, other) })
}

// ailing counts the relays that are being asked again if they are many, and likewise the sites.
func (l *leader) ailing() (many int) {
	var all, repeated [2]int
	count := func(c *contact) {
		if all[kindOf(c.id)]++; c.awaited && c.retries > 2 {
			repeated[kindOf(c.id)]++
		}
	}
	for r := range l.relays {
		if !l.zone.Relays[r].IsFuse() {
			count(&l.relays[r].contact)
		}
	}
	for i := range l.sites {
		count(&l.sites[i].contact)
	}
	for kind := range all {
		if repeated[kind]*ailingOneIn >= all[kind] {
			many += repeated[kind]
		}
	}
	return many
}
