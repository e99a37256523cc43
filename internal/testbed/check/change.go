package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file follows each change from its scheduled time to the disks (P2) and the relays.

// serial orders a site's reports: the count of its boots, then the sequence number. 0 is none.
type serial uint64

const seqBits = 40

// change is one scheduled status of a site or, with no site, an order for a mode.
type change struct {
	// waited is set if a fault kept a switch's operator from opening it, and so from making the request.
	waited bool
	site   *site
	at     time.Duration
	status plan.Status
	// serial is that of the first report that covers it; exact, if that report was of this status.
	serial serial
	exact  bool
	// unseen is set if it was undone between two polls, or while its node could not see the inverter, so that no report is owed.
	unseen bool
	// unsaved counts the zones that have not acknowledged it.
	unsaved int
}

// keptByFault reports, of a change that is only now reported or not yet, whether it is a switch's whose operator had to wait.
func (c *change) keptByFault() bool {
	s := c.site
	return s != nil && s.Control == plan.Switched && s.part.burning.since(c.at) && s.part.now-c.at > settleWithin/5
}

// delivery is a change on its way through one zone.
type delivery struct {
	*change
	// epoch is the first that includes it.
	epoch *epoch
	// late is set if its site was away at some time before that epoch.
	late bool
	// overdue is set once it has been reported as a failure to converge.
	overdue bool
}

// link is what one zone knows of one site.
type link struct {
	site    *site
	zone    *zone
	index   int
	contact contact
	// unlogged and unacknowledged hold changes in order of time.
	unlogged       []*delivery
	unacknowledged []*change
	// logged is the newest report in a certified epoch, and mentioned the last epoch to list the site.
	logged    serial
	status    plan.Status
	mentioned *epoch
	// holds is the position to which a switch has this zone's permit to close, if the history says.
	holds *plan.Position
	// lost is set while the log that had that report is gone with every disk.
	lost bool
}

func (l *link) log(logged *history.Logged, e *epoch) {
	z, p := l.zone, l.zone.part
	serial := l.site.serial(logged.Boot, logged.Seq)
	p.verdicts[p2].Checked++
	switch {
	case serial < l.logged:
		z.violate(p2, p.now, "epoch %d replaced the status of %s with an older one", e.number, l.site)
	case serial == l.logged && serial != 0 && logged.Status != l.status:
		z.violate(p2, p.now, "epoch %d altered the status of %s", e.number, l.site)
	}
	l.logged, l.status, l.mentioned, l.lost = serial, logged.Status, e, false
	l.match()
}

// match moves on the changes that the log now includes.
func (l *link) match() {
	z, done := l.zone, 0
	for _, d := range l.unlogged {
		if d.serial == 0 || d.serial > l.logged {
			break
		}
		if d.exact && d.serial == l.logged && d.status != l.status {
			z.violate(p2, z.part.now, "epoch %d holds a status that %s did not report", l.mentioned.number, l.site)
		}
		d.epoch, d.late = l.mentioned, l.site.away.since(d.at) || d.waited
		z.spreading = append(z.spreading, d)
		done++
	}
	l.unlogged = slices.Delete(l.unlogged, 0, done)
}

// acknowledge checks that what a site was told is saved is in the log, and on a majority's disks.
func (l *link) acknowledge(r *history.Record) {
	z, s := l.zone, l.site
	serial, number := s.serial(r.Boot, r.Seq), r.Epoch
	z.part.require(p2, z, func() string {
		switch e := z.epoch(number); {
		case e == nil && number <= z.forgotten && l.logged >= serial:
			z.part.verdicts[p2].Undecided++
		case e == nil || l.logged < serial:
			return fmt.Sprintf("%s was told that epoch %d saved a change that no certified epoch includes", s, number)
		case !z.onDisk(e):
			return fmt.Sprintf("%s was told that epoch %d was saved before a majority had it on disk", s, number)
		}
		return ""
	})
	l.unacknowledged = slices.DeleteFunc(l.unacknowledged, func(c *change) bool {
		saved := c.serial != 0 && c.serial <= serial
		if saved {
			c.saveEnds(false)
		}
		return saved
	})
}

// saveEnds counts one zone's answer, or gives up on them all.
func (c *change) saveEnds(unfinished bool) {
	s, p := c.site, c.site.part
	if c.unsaved == 0 {
		return
	}
	if c.unsaved--; unfinished {
		c.unsaved = 0
	}
	if c.unsaved == 0 && s.chosen && p.covers(c.at) {
		o := figures.Outcome{Took: p.now - c.at, Unfinished: unfinished, Blocked: s.hindered(c.at)}
		p.figures.Save.Add(o)
		s.links[0].zone.sample(Save, c.at, o)
	}
}

// stale reports whether something that began at a moment will be waited for no longer.
func (p *part) stale(since time.Duration) bool { return p.ended || p.now-since > giveUp }

// overdue reports whether something that began at a moment shows a failure to converge.
func (z *zone) overdue(since time.Duration) bool { return z.part.now-since > Patience && z.settled() }

// receive ends the samples of the changes that the relay's epoch includes.
func (r *relay) receive() {
	z := r.zone
	for ; r.received < z.spread+len(z.spreading); r.received++ {
		d := z.spreading[r.received-z.spread]
		if d.epoch.number > r.held {
			break
		}
		r.deliveryEnds(d, false)
	}
}

func (r *relay) deliveryEnds(d *delivery, unfinished bool) {
	z := r.zone
	// A relay that is due to move takes the epoch only with its new group.
	blocked := r.cutFrom(d) || r.heldUp(d.at)
	o := figures.Outcome{Took: z.part.now - d.at, Unfinished: unfinished, Blocked: blocked}
	r.judgeLearning(d, o)
	if z.covers(d.at) {
		z.part.figures.All.Add(o)
		z.sample(All, d.at, o)
	}
}

// cutFrom reports whether a dead or cut-off node has stood between a change and this relay.
func (r *relay) cutFrom(d *delivery) bool {
	return r.away.since(d.at) || r.zone.stalled.since(d.at) || d.late || d.waited || d.epoch == nil && d.site != nil && d.site.away.since(d.at) ||
		d.serial == 0 && d.keptByFault()
}

// sweepDeliveries drops the changes that every relay has reached, and gives up on stale ones.
func (z *zone) sweepDeliveries() {
	p, done := z.part, 0
	for _, d := range z.spreading {
		behind := false
		for i := range z.relays {
			r := &z.relays[i]
			switch {
			case r.received > z.spread+done:
			case p.stale(d.at):
				r.deliveryEnds(d, true)
				r.received++
			default:
				behind = true
				z.judgeDelivery(d, func() string { return fmt.Sprintf("has not reached %s", r) })
			}
		}
		if behind {
			break
		}
		done++
	}
	z.spreading, z.spread = slices.Delete(z.spreading, 0, done), z.spread+done
	for _, l := range z.links {
		l.sweep()
	}
}

func (z *zone) judgeDelivery(d *delivery, state func() string) {
	if !d.overdue && !d.unseen && z.overdue(d.at) {
		d.overdue = true
		z.violate(convergence, z.part.now, "a change of %s at %.3f s %s", d.site, z.part.seconds(d.at), state())
	}
}

func (l *link) sweep() {
	z, p := l.zone, l.zone.part
	l.unlogged = slices.DeleteFunc(l.unlogged, func(d *delivery) bool {
		z.judgeDelivery(d, func() string { return "is in no epoch" })
		if !p.stale(d.at) {
			return false
		}
		for i := range z.relays {
			z.relays[i].deliveryEnds(d, true)
		}
		return true
	})
	l.unacknowledged = slices.DeleteFunc(l.unacknowledged, func(c *change) bool {
		overdue := c.unsaved > 0 && !c.unseen && (z.overdue(c.at) || z.leftWaiting(c))
		if overdue {
			z.violate(convergence, p.now, "a change of %s at %.3f s has not been acknowledged", c.site, p.seconds(c.at))
		}
		if overdue || p.stale(c.at) {
			c.saveEnds(true)
			return true
		}
		return false
	})
}
