package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file judges whether a zone's log follows its relays' hot-line tags. standing.go judges what a tag in the log keeps.

const tagKind = "tag"

// tag is a relay's. count is that of the events which put it on.
type tag struct {
	count      int
	on, logged spell
	// lost is the number of the zone's lost logs when it was last logged.
	lost int
}

func (t *tag) suffer(kind string, count int, now time.Duration) {
	if kind == tagKind {
		t.count += count
		t.on.set(t.count > 0, now)
	}
}

// logTags takes in those of the newest epoch. A tag that the log has must stay there for as long as it is on.
func (z *zone) logTags(c *history.Certificate) {
	for i := range z.relays {
		r, now := &z.relays[i], z.part.now
		t, logged := &r.tag, slices.Contains(c.Tagged, node.Relay(z.Index, i))
		// A reading from before it was last put on may come late, but not after one that shows it.
		stillOn := t.on.on && t.on.edge < t.logged.edge && now > t.logged.edge+restAfter
		if t.logged.on && !logged && stillOn && t.lost == z.holds.lost {
			z.violate(invariants, now, "Untagged: the log dropped the tag of %s, which was still on", r)
		}
		if logged && !t.logged.on {
			t.lost = z.holds.lost
		}
		t.logged.set(logged, now)
	}
}

// judgeTags requires the log of a zone with nothing in its way to have each relay's tag as it is.
func (z *zone) judgeTags() {
	p := z.part
	since := p.now - Patience
	for i := range z.relays {
		r := &z.relays[i]
		r.judgeReadTag()
		if r.tag.on.on == r.tag.logged.on || r.tag.on.edge > since {
			continue
		}
		restarted := r.awoke > since-r.waitsOut() // a node that starts reports nothing for W
		if z.calm(since) && !r.impaired.since(since) && !r.away.since(since) && !restarted && workable(p.header.Network) {
			z.violate(invariants, p.now, "Untagged: the log had not followed the tag of %s for %v", r, Patience)
		}
	}
}

func (z *zone) wasTagged(since time.Duration) bool {
	return slices.ContainsFunc(z.relays, func(r relay) bool { return r.tag.logged.since(since) })
}

// isLongTagged reports whether a tag is on that an earlier epoch has had.
func (z *zone) isLongTagged() bool {
	return slices.ContainsFunc(z.relays, func(r relay) bool {
		return r.tag.on.on && r.tag.logged.on && max(r.tag.on.edge, r.tag.logged.edge) < z.part.now && r.tag.on.edge < r.tag.logged.edge
	})
}
