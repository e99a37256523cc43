package link

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// keptBoots is how many of a peer's replaced boots are remembered.
	keptBoots = 4
	// A boot counts as gone once it has ignored probesToLose probes, each at least probeGap after the last.
	probesToLose, probeGap = 3, 500 * time.Millisecond
	// withholdFor outlasts the gap between two words of a copy that waits for its turn.
	withholdFor = 2 * longestGap
)

// copies is how an agent keeps to one process of a relay's node whose folder has been started twice.
//
// A new boot is taken for a restart. If the one that it replaced speaks again, both run. Every agent then keeps to the higher boot, and
// turns to the other once that one has ignored three probes, or has failed to read or to move the relay for 10 s. It first stops sending grants, and waits out those that it has sent.
//
//reference:protocol A node that runs twice
type copies struct {
	replaced []uint64
	// unfit is the last boot that could not reach its device. It ranks below any other.
	unfit uint64
	// Until twiceUntil the node is taken to run twice, so a new boot may be a restart of the other copy.
	twiceUntil node.Time
	// ignored counts the probes since the present boot last spoke. The last of them left at probedAt.
	ignored  int
	probedAt node.Time
	// writesUntil is when, on its own clock, the last write that the present boot was allowed has landed.
	writesUntil node.Time
	// Until withheldUntil, that boot is sent only greetings.
	withheldUntil node.Time
}

// replace starts afresh with another boot, and remembers the last.
func (c *copies) replace(last, next uint64) {
	replaced := append(slices.DeleteFunc(c.replaced, func(boot uint64) bool { return boot == next }), last)
	*c = copies{replaced: replaced[max(0, len(replaced)-keptBoots):], unfit: c.unfit}
}

// NoteWrites takes in that the message which is about to be sent to a peer lets it change its device, until a time on its own clock.
func (l *Link) NoteWrites(now node.Time, to node.ID, until node.Time) {
	if p := l.peers[to]; p != nil && !p.isWithheld(now) {
		p.copies.writesUntil = max(p.copies.writesUntil, until)
	}
}

// NoteUnfit takes in that a peer's present boot has long been unable to reach its device.
func (l *Link) NoteUnfit(id node.ID) {
	if p := l.peers[id]; p != nil {
		p.copies.unfit = p.boot
	}
}

// outranks reports whether one boot is to be kept while another runs.
func (c *copies) outranks(boot, other uint64) bool {
	return other == c.unfit || (boot != c.unfit && boot > other)
}

func (p *peer) isWithheld(now node.Time) bool { return now < p.copies.withheldUntil }

// mayMeet decides on a boot that has spoken since the present one was met.
func (l *Link) mayMeet(now node.Time, p *peer, boot uint64) bool {
	c := &p.copies
	grants := l.cfg.ID.Role() == node.RoleAgent && p.id.Role() == node.RoleRelay
	returns := grants && slices.Contains(c.replaced, boot)
	if returns {
		c.twiceUntil = now + node.MeteredSilence
	}
	if now >= c.twiceUntil {
		return true
	}
	if returns && c.outranks(p.boot, boot) && !l.isGone(now, p) {
		return false
	}
	if leastClock := p.stamp + node.AtLeast(now-p.stampArrived); leastClock < c.writesUntil {
		c.withheldUntil = now + node.AtMost(c.writesUntil-leastClock) + withholdFor
		return false
	}
	return true
}

// isGone probes the present boot, and reports whether it has ignored enough of that.
func (l *Link) isGone(now node.Time, p *peer) bool {
	c := &p.copies
	if c.ignored > 0 && now < c.probedAt+max(probeGap, l.Patience(p.id)) {
		return false
	}
	if c.ignored == probesToLose {
		return true
	}
	if now >= c.probedAt+probeGap {
		c.ignored, c.probedAt = c.ignored+1, now
		l.seal(p, p.probe(now), nil)
	}
	return false
}
