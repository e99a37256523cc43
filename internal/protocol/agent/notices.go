package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Most of a busy zone's work is epochs that move no relay, and their notices. Nothing waits for those. So
// they give way as soon as anything starts to queue: well before a machine, a link or a disk is full.

const (
	// noticeInterval is how often, after a burst, relays that need not move hear of epochs.
	noticeInterval = 10 * time.Millisecond
	// Queueing up to ordinaryQueue is only jitter. Each millisecond more adds these to the time between notices.
	ordinaryQueue               = 4 * time.Millisecond
	perFieldQueue, perSaveQueue = 32, 8
	// longestGiveWay keeps that time well within P4's 500 ms.
	longestGiveWay = 200 * time.Millisecond
	// recovery is the time, in milliseconds, in which it falls by one.
	recovery = 6
	// longestRise is the most that one round trip can add to it.
	longestRise = 40 * time.Millisecond
	// A zone that has had to give way keeps its notices perUsual times as far apart as it did on average
	// over usualSpan, up to longestRation. A core or a link that they have filled is then left with room.
	usualSpan     = 4 * time.Second
	perUsual      = 8
	longestRation = 80 * time.Millisecond
	// A site that changes again before it is saved adds perOutrun, at most once in outrunInterval. So it
	// takes a handful of such sites to outweigh the recovery.
	perOutrun, outrunInterval = 4 * time.Millisecond, 100 * time.Millisecond
)

// notices is the state of a leader's notices.
type notices struct {
	// epoch is the last that went out, at sent.
	epoch uint64
	sent  node.Time
	pace  node.Pace
	// quietUntil keeps notices out of the way of a change of mode.
	quietUntil node.Time
	// giveWay is what the queues add to the time between notices, as of measured.
	giveWay  time.Duration
	measured node.Time
	// usual is the mean of giveWay lately.
	usual time.Duration
	// message is kept here so that sending one costs no allocation.
	message wire.Notice
}

// measure takes in how long a round trip has queued, and sets how far the zone gives way. That rises no
// faster than time passes, so one stall counts only for its length. It falls more slowly still, since
// giving way empties the queues that called for it.
func (l *leader) measure(now node.Time, q *queue, queued time.Duration) {
	if queued == link.Untimed {
		return
	}
	n := &l.notices
	q.observe(queued)
	wanted := perFieldQueue*max(0, l.queue.delay-ordinaryQueue) + perSaveQueue*max(0, l.saving.delay-ordinaryQueue)
	elapsed, most := now-n.measured, n.giveWay
	if queued > ordinaryQueue {
		most += min(elapsed, longestRise)
	}
	n.giveWay, n.measured = min(max(min(wanted, most), n.giveWay-elapsed/recovery), longestGiveWay), now
	n.usual += time.Duration(float64(n.giveWay-n.usual) * float64(elapsed) / float64(usualSpan+elapsed))
}

// added is what the present queues, or past ones, add to the time between notices.
func (n *notices) added() time.Duration {
	return max(n.giveWay, min(perUsual*n.usual, longestRation)-noticeInterval)
}

// outrun takes in a site's change that came before its last was saved. Giving way empties the queues, so
// they alone would have a zone under a lasting flood go back to full speed, again and again.
func (l *leader) outrun(now node.Time, s *siteState) {
	if now >= s.outran+outrunInterval {
		s.outran, l.notices.giveWay = now, min(l.notices.giveWay+perOutrun, longestGiveWay)
	}
}

// pastHalf grows from nothing to longestGiveWay as the zone gives way by the second half of that.
func (n *notices) pastHalf() time.Duration { return max(0, 2*n.giveWay-longestGiveWay) }

// spaces reports whether even an epoch that moves a relay should wait. It waits half as long as others at most.
func (l *leader) spaces(now node.Time) bool {
	return !l.reached(now, l.proposed+min(l.notices.pastHalf(), longestGiveWay/2))
}

// noticesAt is when the relays may next be told of an epoch, and the interval that this takes.
func (l *leader) noticesAt() (node.Time, time.Duration) {
	n := &l.notices
	// A burst may pass, until the zone has given way by more than half.
	interval, gap := max(noticeInterval+n.added(), 2*l.relayTrip-noticeInterval), n.pastHalf()
	if l.changing {
		gap = 2 * longestGiveWay // a whole feeder's moves are about to queue
	}
	return max(n.pace.Ready(interval), n.sent+gap), interval
}

// putsOff reports whether an epoch that moves no relay should wait, since its notices would.
func (l *leader) putsOff(now node.Time) bool {
	at, _ := l.noticesAt()
	return l.notices.added() > 0 && !l.reached(now, at-l.saves.Trip-l.saving.delay)
}

// backlog is about how long such an epoch may wait, if the zone is short of notices.
func (l *leader) backlog(now node.Time) time.Duration {
	n := &l.notices
	if at, _ := l.noticesAt(); at <= now && n.pace.Ready(noticeInterval+n.added()) <= n.sent {
		return n.pastHalf()
	}
	return n.added()
}

// notify tells each relay that is already on its group of the newest epoch.
func (l *leader) notify(now node.Time) {
	n := &l.notices
	if n.epoch < l.certificate.Epoch {
		at, interval := l.noticesAt()
		if !l.reached(now, max(at, n.quietUntil)) || l.outdated(now) {
			return
		}
		n.epoch, n.sent = l.certificate.Epoch, now
		n.pace.Spend(now, interval)
	}
	for r := range l.relays {
		if relay := &l.relays[r]; relay.answered && !relay.lost && relay.told < l.certificate.Epoch &&
			l.only(r, l.certificate.Groups[r]) {
			relay.told = l.certificate.Epoch
			l.proof.Notice(r, &n.message)
			l.link.SendBrief(now, relay.id, l.term, &n.message)
		}
	}
}
