package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// While a zone has no leader, other zones keep its orders. One of those may replace an order whose time has come since.
// So the zone is then unbriefed, and no clock restores reclosing until an API has passed on all that it is owed,
// or an inquiry has shown that none had anything for it.

// longestGap is how long a zone may go without a majority, besides its links' delay, and still miss no order.
// An API takes longer to give a zone up.
const longestGap = time.Second

// briefing decides whether the zone may have missed an order.
type briefing struct {
	*tenure
	log       *log
	leases    *leases
	desk      *desk
	timetable *timetable

	// led is the last time at which the zone is known to have had a leader, or 0. unbriefed and resumed are as the next epoch will have them.
	led       node.Time
	unbriefed bool
	resumed   wire.Point
	// doubted is the last epoch that may be from before a gap, a last call or a warning. An API must have seen a later one.
	doubted uint64
	// ledAt is when led last rose.
	ledAt   node.Time
	inquiry inquiry
	company company
	// lastCall is set while an end waits for one.
	lastCall *inquiry
	// unaided is set in the one that follows an inquiry, since no API has briefed the zone.
	unaided bool
	// warnings are those that the relays' nodes have told of since that began, or since a gap.
	warnings []wire.MissedOrder
}

func (b *briefing) meet() {
	saved := b.log.saved
	b.unbriefed = saved.Unbriefed
	b.company = company{alone: saved.Alone}
	b.resumed, b.inquiry = saved.Resumed, b.inquiryAfter(b.elected)
	b.ledAt = b.elected
	if slices.ContainsFunc(b.desk.book, b.timetable.mayLetReclose) {
		b.noteGap(b.elected, 0) // in the first epoch, so that no node takes that for one from before the gap
	}
}

func (b *briefing) handOver(entry *ledger.Entry) {
	entry.Unbriefed, entry.Resumed, entry.Alone = b.unbriefed, b.resumed, b.company.alone
}

func (b *briefing) hearAPI(now node.Time) { b.company.hear(now) }

func (b *briefing) watchForGap(now node.Time) {
	if b.doubted == 0 { // the term's first epoch has just been certified
		b.doubted = b.log.certificate.Epoch - 1
	}
	if onlyIdle := now-b.led > longestGap/2 && b.replica.Unbroken(now-b.led); onlyIdle {
		b.led, b.ledAt = b.replica.Confirmed(), now
	}
	b.noteGap(now, b.log.certificate.Epoch)
	if led := max(b.elected, b.replica.Confirmed()); led != b.led {
		b.led, b.ledAt = led, now
	}
}

// watch looks for a gap, and reports whether an inquiry has just shown that the zone needs no API.
func (b *briefing) watch(now node.Time) (cleared bool) {
	b.watchForGap(now)
	if aloneAt := max(b.elected, b.company.last) + aloneAfter + 1; !b.unbriefed {
		matters := slices.ContainsFunc(b.desk.book, b.timetable.mayLetReclose)
		if now >= aloneAt {
			b.company.alone = matters
		} else if matters {
			b.reached(now, aloneAt)
		}
	}
	vouched := b.unbriefed && b.inquiry.clears(now, b.tenure, b.resumed, b.company.isSteady(now))
	if !vouched || b.lacksAnOrder(b.cfg.Calendar()) {
		return false
	}
	b.end(now)
	b.unaided = true
	return true
}

// awaits reports whether the zone waits for the briefing of an API that had seen an epoch. A late one is about an earlier gap.
func (b *briefing) awaits(now node.Time, seen uint64) bool {
	b.watchForGap(now)
	return b.unbriefed && seen > b.doubted
}

// isRecent reports whether a message left its API too lately for another to have answered an order since.
func (b *briefing) isRecent(m *link.Message) bool {
	return m.Arrived-m.SentAfter <= aloneAfter+min(b.link.RoundTrip(m.From), 4*longestGap)
}

// doubt turns down the briefings that have been sent so far.
func (b *briefing) doubt() {
	if b.log.certificate != nil { // otherwise the term's first epoch does
		b.doubted = b.log.nextEpoch() - 1
	}
}

// end is for a zone that has missed nothing. A warning of an order that is due is then spent, or an API will renew it.
func (b *briefing) end(now node.Time) {
	latest := b.cfg.Calendar().Latest.UnixMilli()
	due := slices.DeleteFunc(b.warnings, func(o wire.MissedOrder) bool { return o.From > latest })
	for some := range slices.Chunk(due, wire.MostMissed) {
		for r := range b.zone.Relays {
			b.tellNodes(now, r, &wire.Missed{Orders: some})
		}
	}
	b.unbriefed, b.resumed, b.warnings = false, wire.Point{}, nil
}

// noteGap notes a time before an epoch in which the zone could take no order, if it has one that a clock could end.
func (b *briefing) noteGap(now node.Time, epoch uint64) {
	if b.led == 0 {
		b.led = b.replica.LastLed()
	}
	gap := b.led == 0 || now-b.led > longestGap+2*min(b.replica.RoundTrip(), longestGap)
	if gap && slices.ContainsFunc(b.desk.book, b.timetable.mayLetReclose) {
		b.awaitBriefing(now, epoch)
	}
}

// awaitBriefing notes that the zone may have missed an order before an epoch.
func (b *briefing) awaitBriefing(now node.Time, epoch uint64) {
	// On very slow links the gap never ends, though the majority answers all the time.
	if isNew := !b.unbriefed || now-b.ledAt > longestGap; isNew {
		b.doubt()
	}
	if !b.unbriefed {
		b.resumed = wire.Point{Term: b.term, Epoch: epoch}
	}
	b.unbriefed = true
	b.inquiry = b.inquiryAfter(now)
}
