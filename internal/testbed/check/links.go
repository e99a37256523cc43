package check

import (
	"slices"
	"time"
)

// This file judges a zone while a link is bad, where the rest waits for failures to heal.

const (
	// timeToMakeWay is more than a leader takes to find that a follower reaches the field better.
	timeToMakeWay = 8 * time.Second
	// mostSwings is two switches for each lapse before a site is rested, and as many to spare.
	mostSwings = 6
)

// links follows a zone's failures that it must work around.
type links struct {
	// fieldCuts and slowSites are among its harms. changed is when any failure last came or went.
	fieldCuts, slowSites int
	// wished is when a site last asked for anything.
	changed, wished time.Duration
	// slowest is the longest that those sites' links take, since there was last none.
	slowest time.Duration
}

func (l *links) suffer(f failure, count int, now time.Duration) {
	switch l.changed = now; {
	case f.FieldOnly:
		l.fieldCuts += count
	case f.Kind == "slow_link":
		l.slowSites, l.slowest = l.slowSites+count, max(l.slowest, f.Delay+f.Jitter)
		if l.slowSites == 0 {
			l.slowest = 0
		}
	}
}

// harmed reports whether a failure may keep the zone from its work. One agent without the field soon may not.
func (z *zone) harmed() bool {
	spared := z.harms == 1 && z.bad.fieldCuts == 1 && z.part.now-z.bad.changed > timeToMakeWay
	return z.harms > 0 && !spared
}

// onlySparesAreSlow reports whether its only harms are slow disks that neither its leader nor a majority needs.
func (z *zone) onlySparesAreSlow() bool {
	harms, agents := 0, 0
	for i := range z.agents {
		if slow := z.agents[i].slowDisks; slow > 0 && i != z.leader {
			harms, agents = harms+slow, agents+1
		}
	}
	return z.harms == harms && 2*agents < z.Agents
}

// judgeSwings counts a switch that only a slow site can have caused.
func (r *relay) judgeSwings() {
	z, p := r.zone, r.zone.part
	since := max(z.bad.changed, z.steered, z.elected, z.holds.anyLogged.edge, z.bad.wished+z.bad.slowest) // a wish acts once it has crossed its link
	if z.bad.slowSites == 0 || z.harms > z.bad.slowSites {
		return
	}
	r.swings = append(slices.DeleteFunc(r.swings, func(at time.Duration) bool { return at < since || z.faulted.since(at) || z.manned.since(at) }), p.now)
	if len(r.swings) == mostSwings+1 {
		z.violate(convergence, p.now, "%s has switched %d times since %.3f s, for nothing but a slow link", r, len(r.swings), p.seconds(r.swings[0]))
	}
}
