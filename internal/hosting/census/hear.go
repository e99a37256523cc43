package census

import (
	"cmp"
	"net/netip"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// freshCall is how old a call may be, by its sender's clock. An older one may be a replay.
const freshCall = 5 * time.Second

// Hear takes in a word.
func (c *Census) Hear(now time.Time, w *hail.Word, authentic bool) {
	n := c.members[w.From]
	if n == nil {
		return
	}
	m := n.machine
	switch round := m.roundOf(w.Nonce); {
	case w.Kind == hail.Answer && authentic && round > n.answered:
		n.takeAnswer(now, w, round, c.difference(w))
		c.countBlindness(n)
	case w.Kind == hail.Answer && authentic && round == 0:
		c.takeOpinion(w)
	case w.Kind == hail.Echo && authentic:
		c.takeEcho(w)
	case w.Kind == hail.Rebuff && round > 0:
		m.rebuffed = m.round
	case w.Kind == hail.Call && !authentic:
		m.strangeCall = call{now, now.Add(min(w.Again, 10*time.Minute) + freshCall)}
	case w.Kind == hail.Call && (ahead(w, now)-m.skew).Abs() < freshCall:
		m.called, m.build = call{now, now.Add(w.Again + freshCall)}, buildIn(w)
	}
}

func (c *Census) countBlindness(n *member) {
	n.blindAlone++
	if !n.blind || c.outside.Blind() {
		n.blindAlone = 0
	}
}

// takeOpinion takes an agent's answer about a node, which was asked in a round of that node's machine.
func (c *Census) takeOpinion(w *hail.Word) {
	if n := c.members[w.About]; n != nil && n.machine.roundOf(w.Nonce) > 0 {
		n.outward = cmp.Or(w.Contact, n.outward)
		n.machine.takeObstacle(host.Obstacle(w.Obstacle))
	}
}

func buildIn(w *hail.Word) string { return strings.ToValidUTF8(string(w.Build), "?") }

// roundOf returns the number of the recent round that had a nonce, or 0.
func (m *machine) roundOf(nonce uint64) int {
	for round := m.round; round > max(0, m.round-keptRounds); round-- {
		if m.rounds[round%keptRounds].nonce == nonce {
			return round
		}
	}
	return 0
}

func ahead(w *hail.Word, of time.Time) time.Duration { return time.UnixMilli(int64(w.Wall)).Sub(of) }

func (n *member) takeAnswer(now time.Time, w *hail.Word, round int, differs Cause) {
	m := n.machine
	asked := m.rounds[round%keptRounds].began
	if n.long() || w.About == 0 {
		n.parted = 0 // one that has just come back has yet to be heard by its zone
	}
	if n.parted == 0 {
		n.inward, n.outward = 0, 0
	}
	if w.About != 0 {
		n.parted, n.inward = n.parted+1, cmp.Or(w.Contact, n.inward)
	}
	n.heard(asked)
	n.answered, n.differs, n.blind, m.build = round, differs, w.Blind, buildIn(w)
	m.blur = now.Sub(asked) / 2
	m.skew = ahead(w, now.Add(-m.blur))
}

// heard takes in an authentic word that was sent at a time, or later.
func (n *member) heard(sent time.Time) {
	m := n.machine
	if m.long() && !sent.Before(m.since) { // its other nodes may be back too, so each is given its full time again
		for _, other := range m.members {
			other.silence, other.parted = silence{}, 0
		}
	}
	n.end(sent)
	m.end(sent)
	m.noteWord(sent)
	if sent.After(m.spoke) {
		m.spoke = sent
	}
}

func (m *machine) noteWord(at time.Time) {
	if at.After(m.lastWord) {
		m.lastWord = at
	}
}

// Undelivered takes in what the network says of a packet.
func (c *Census) Undelivered(to netip.AddrPort, why host.Obstacle) {
	if m := c.hailedAt[to]; m != nil && !m.dialsOut {
		m.takeObstacle(why)
	}
}

func (m *machine) takeObstacle(why host.Obstacle) {
	if why != 0 {
		m.obstacle, m.obstructed = why, m.round
	}
}

func (m *machine) takeSounding(up bool) {
	if m.hostUp && !up || up && m.obstacle == host.NoHost {
		m.obstacle = 0 // things have changed since
	}
	m.hostUp = up
}

// Refused notes that the API's link has had an authentic datagram of a node's, and could not understand it.
func (c *Census) Refused(id node.ID) {
	if n := c.members[id]; n != nil && n.unanswered > 1 { // one that answers says for itself what differs
		n.machine.refused = n.machine.round
	}
}
