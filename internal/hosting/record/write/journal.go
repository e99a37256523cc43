package write

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// recentEpochs is how many certificates are at hand, in case a relay says that it moved under one.
	recentEpochs = 64
	// lagging is how long a relay may go unheard before it is left out of those notes.
	lagging = 4 * time.Second
)

// journal turns an agent's events into entries. It leaves out the epochs that move nothing, so the
// record grows with the switching and not with the churn.
type journal struct {
	plan string
	zone *plan.Zone
	// term is 0 unless the agent leads.
	term    uint64
	pending []record.Entry
	marked  time.Time
	recent  []*epoch
	// assignment and relays are the latest entries of the term, with which each file begins.
	assignment *record.Entry
	relays     map[int]record.Entry
	// orders are the last with no ID, and the standing ones that have not ended.
	orders []node.Order
	// inForce has those of them that count now. It is replaced, and never changed.
	inForce []record.Order
	// behind has, for the relays that are lagging, how far their words are noted to reach.
	behind map[int]time.Time
	// dating is that of the entries now, and reached the last time that was sure.
	dating  record.Dating
	reached time.Time
	stretch int
	// remarked are the last acts of which each API has told.
	remarked map[node.ID][]node.Act
	// led is as Recorder.Led has it.
	led *node.Time
}

type epoch struct {
	node.Certified
	// It was certified at a time, when it had been pending for a while.
	at      time.Time
	pending time.Duration
	under   []record.Order
	// late is as in its Entry.
	kept, late bool
}

func (j *journal) add(e record.Entry) record.Entry {
	e.Term, e.Stretch, e.Unsure = j.term, j.stretch, j.dating.Unsure
	j.pending = append(j.pending, e)
	return e
}

func (j *journal) observe(now time.Time, event node.Event) {
	switch e := event.(type) {
	case node.Elected:
		j.lead(e.Term)
	case node.Deposed:
		j.term = 0
	case node.Certified:
		j.certified(now, e)
		for _, act := range e.Acts {
			j.add(record.Entry{At: now, Act: &act})
		}
	case node.Recalled:
		c := record.CertificateOf(&node.Certified{Certificate: e.Certificate}, j.plan)
		c.FromRelay = true
		j.add(record.Entry{At: now, Recalled: c})
	case node.Stayed:
		if i := slices.IndexFunc(j.recent, func(r *epoch) bool { return r.Certificate.Epoch == e.Epoch }); i >= 0 && !j.recent[i].kept {
			j.keep(j.recent[i], false)
			if j.assignment.Certified.Epoch > e.Epoch {
				j.pending = append(j.pending, *j.assignment) // a search takes the last one in the file
			}
		}
		word := record.Confirmed{
			Relay: e.Relay, Group: e.Group, Epoch: e.Epoch, By: record.MoverName(e.Mover),
			Since: now.Add(-e.Since), From: now.Add(j.dating.Margin() - e.From), Until: j.until(now, e.Until),
		}
		if j.zone != nil && e.Mover != node.ByGrant && e.Relay < len(j.zone.Relays) && e.Group > j.zone.Relays[e.Relay].Default() {
			word.Stray = j.zone.Relays[e.Relay].Name
		}
		leaving := word
		if e.Left != node.Never {
			leaving.Left = j.until(now, e.Left)
		}
		// A file that repeats the word may not have the one before it.
		repeated := j.add(record.Entry{At: now, Confirmed: &leaving})
		repeated.Confirmed = &word
		j.relays[e.Relay] = repeated
		delete(j.behind, e.Relay)
	}
}

// until is the latest time that is surely no later than a moment ago.
func (j *journal) until(now time.Time, ago node.Time) time.Time {
	return now.Add(-ago - j.dating.Margin())
}

func (j *journal) lead(term uint64) {
	j.stretch, j.orders = 0, nil
	j.term, j.recent, j.assignment, j.relays, j.behind = term, nil, nil, map[int]record.Entry{}, map[int]time.Time{}
}

func (j *journal) certified(now time.Time, e node.Certified) {
	e.Changes, e.Acts = nil, nil
	late := false
	for _, order := range e.Orders {
		known := e.Whole || slices.ContainsFunc(j.orders, func(old node.Order) bool { return old.Edition == order.Edition })
		late = late || (!known && isLate(now, order.Given)) || (!e.Whole && isLate(now, order.Cancelled))
		j.orders = slices.DeleteFunc(j.orders, func(old node.Order) bool { return old.Edition == order.Edition })
		if order.State != node.OrderCancelled && order.State != node.OrderEnded {
			j.orders = append(j.orders, order)
		}
	}
	if n := len(j.recent); n == 0 || standsOtherwise(&j.recent[n-1].Certified, &e) {
		j.inForce = j.under(new(asOrdered(&e)))
	}
	next, n := &epoch{Certified: e, at: now, under: j.inForce, late: late}, len(j.recent)
	if e.Proposed != 0 {
		next.pending = node.AtMost(j.dating.Steady - e.Proposed)
	}
	if n == 0 || differ(&j.recent[n-1].Certified, &e) {
		j.assignment = new(j.keep(next, n == 0 || standsOtherwise(&j.recent[n-1].Certified, &e)))
	}
	j.recent = append(slices.Delete(j.recent, 0, max(0, n+1-recentEpochs)), next)
}

// isLate reports whether a deed is too old for a history of its time to read today's file.
func isLate(now time.Time, deed node.Deed) bool {
	return !deed.At.IsZero() && now.Sub(deed.At) > record.DayLength-record.Nearby
}

// asOrdered gives an epoch's modes with the one that its orders come to, though holds may keep the zone from that.
func asOrdered(e *node.Certified) node.Modes {
	m := e.Modes
	if m.Kept {
		m.Ordered = e.Asked
	}
	return m
}

// under lists the standing orders that have started, and the last with no ID if it asks for the mode that they come to.
func (j *journal) under(m *node.Modes) (orders []record.Order) {
	for _, o := range j.orders {
		plain := o.State == node.OrderPlain && m.Plainly() && m.Ordered <= len(j.zone.Modes) && o.Mode == j.zone.OrderOf(m.Ordered)
		if o.State == node.OrderStarted || plain {
			orders = append(orders, record.Order{ID: o.ID, Edition: o.Edition, Mode: o.Mode, Until: o.Until, Given: o.Given})
		}
	}
	slices.SortFunc(orders, func(a, b record.Order) int {
		return cmp.Or(a.Given.At.Compare(b.Given.At), cmp.Compare(a.Edition, b.Edition))
	})
	return orders
}

func differ(a, b *node.Certified) bool {
	sameGroups := slices.Equal(a.Certificate.Groups, b.Certificate.Groups) && slices.Equal(a.Pinned, b.Pinned)
	return !sameGroups || a.Deeds.Upto != b.Deeds.Upto || standsOtherwise(a, b)
}

func standsOtherwise(a, b *node.Certified) bool {
	sameHolds := slices.Equal(a.Held, b.Held) && a.ZoneHeld == b.ZoneHeld && a.Unconfirmed == b.Unconfirmed && slices.Equal(a.Tagged, b.Tagged) && slices.Equal(a.Abnormal, b.Abnormal)
	sameStrays := slices.Equal(a.Strays, b.Strays) || b.Modes.In != 0
	return !sameHolds || !sameStrays || !slices.Equal(a.Uncovered, b.Uncovered) || a.Modes != b.Modes || len(b.Orders) > 0
}

// keep adds an epoch, and returns the line that repeats it. If it changes a hold, an order or the mode, its time matters.
func (j *journal) keep(e *epoch, timed bool) record.Entry {
	e.kept = true
	c, m := record.CertificateOf(&e.Certified, j.plan), asOrdered(&e.Certified)
	kept := record.Entry{At: e.at, Certified: c, Orders: e.Orders, Under: e.under, Retired: j.zone != nil && j.zone.Retired}
	kept.Deeds, kept.Late = new(e.Deeds), e.late
	e.Deeds.After = e.Deeds.Upto // its acts follow only its first line
	if m.Ordered > 0 && m.Ordered <= len(j.zone.Modes) {
		c.Ordered = j.zone.OrderOf(m.Ordered)
	}
	if m.In > 0 && m.In <= len(j.zone.Modes) {
		c.Mode = j.zone.ModeName(m.In)
		if m.Phase == node.Closed && !m.Unknown {
			kept.Terms = record.TermsOf(j.zone, m.In, m.Out)
		}
	}
	if m.In == 0 && !m.Unknown && j.zone != nil {
		c.Exceptions = record.ExceptionsToNormal(j.zone, &e.Certified)
	}
	if c.Ordered != "" && (kept.Terms == nil || kept.Terms.Switched) {
		kept.Aim = record.TermsOf(j.zone, m.Ordered, m.Out)
	}
	c.Phase = map[node.Phase]string{node.Entering: "entering", node.Leaving: "leaving"}[m.Phase]
	if m.Unknown {
		c.Phase = record.ModeUnknown
	}
	if timed {
		dating := j.dating
		dating.Unheard = dating.Unheard && j.assignment != nil // a term's first epoch brings no order of its own
		kept.Slack, kept.Pending = dating.Margin(), e.pending
	}
	kept = j.add(kept)
	kept.Deeds, kept.Late = new(e.Deeds), false
	return kept
}

// mark notes how far the relays' words reach, given how long ago each was heard.
func (j *journal) mark(now time.Time, ago []node.Time) {
	j.marked = now
	oldest := node.Time(-1)
	all := new(record.Heard)
	if j.led != nil {
		all.Led = new(time.Time)
		if *j.led != node.Never {
			*all.Led = j.until(now, *j.led)
		}
	}
	for r, ago := range ago {
		switch {
		case ago <= lagging:
			oldest = max(oldest, ago)
			delete(j.behind, r)
		case ago != node.Never: // a relay with no word has none to extend
			all.Except = append(all.Except, r)
			// A metered relay may have been heard since the last mark, and be lagging again.
			if until := j.until(now, ago); until.Sub(j.behind[r]) > lagging {
				j.behind[r] = until
				j.add(record.Entry{At: now, Heard: &record.Heard{Until: until, Only: &r, Led: all.Led}})
			}
		}
	}
	if oldest >= 0 {
		all.Until = j.until(now, oldest)
	}
	j.add(record.Entry{At: now, Heard: all})
}

// state returns the entries that say how things stand.
func (j *journal) state() (entries []record.Entry) {
	if j.assignment != nil {
		entries = append(entries, *j.assignment)
		entries[0].Orders = slices.Clone(j.orders)
	}
	return append(entries, j.words()...)
}

// words returns each relay's last.
func (j *journal) words() (entries []record.Entry) {
	for _, relay := range slices.Sorted(maps.Keys(j.relays)) {
		entries = append(entries, j.relays[relay])
	}
	return entries
}
