package check

import (
	"slices"
	"time"
)

// dropOuts follows the manual's rule for a node that keeps dropping out: after five times, over two minutes,
// its zone does without it until it has been steady for a minute, and twice as long after each further one.
type dropOuts struct {
	count       int
	first, last time.Duration
	// rest is how long after last that may be.
	rest time.Duration
}

// suffer counts in, or out, a failure of the node.
func (d *dropOuts) suffer(kind string, count int, now time.Duration) {
	switch kind {
	case "kill", "wipe":
		*d = dropOuts{count: min(d.count+max(0, count), 2), first: now, last: now}
	case "partition", "pause", "drop_connection", "bad_writes":
		if count > 0 {
			if d.count == 0 || now > d.last+d.rest+5*time.Minute {
				*d = dropOuts{first: now}
			}
			d.count++
		} else if d.count >= 5 && now-d.first >= 2*time.Minute {
			d.rest = min(max(time.Minute, 2*d.rest), time.Hour)
		}
		d.last = now
	}
}

// restsANode reports whether the zone may be doing without one of its relays or sites for that reason.
func (z *zone) restsANode() bool {
	rests := func(d dropOuts) bool { return d.rest > 0 && z.part.now < d.last+d.rest+d.rest/50 }
	for i := range z.relays {
		if rests(z.relays[i].dropOuts) {
			return true
		}
	}
	return slices.ContainsFunc(z.links, func(l *link) bool { return rests(l.site.dropOuts) })
}
