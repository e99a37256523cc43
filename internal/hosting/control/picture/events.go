package picture

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// How many events are kept. Notable ones and each zone's have room of their own, so that a storm
// elsewhere does not wash them out.
const (
	keptInAll   = 20_000
	keptNotable = 2000
	keptPerZone = 300
)

// Event is a change that the client saw between two looks at a zone.
type Event struct {
	// ID rises, across restarts too unless the wall clock is set back.
	ID   int64     `json:"id"`
	At   time.Time `json:"at"`
	Kind string    `json:"kind"`
	// Notable is false for what happens all day: switches, pickups and sites' changes.
	Notable bool   `json:"notable"`
	Zone    string `json:"zone"`
	Relay   string `json:"relay,omitempty"`
	Site    string `json:"site,omitempty"`
	Group   *int   `json:"group,omitempty"`
	Epoch   uint64 `json:"epoch,omitempty"`
	Text    string `json:"text"`
	// Doubt is set if At may be wrong by more than the links' delay.
	Doubt string `json:"doubt,omitempty"`
	// Hold is the ID of the hold that it is about. By and Reason are those of the order, which for a release is not the hold.
	Hold   string `json:"hold,omitempty"`
	By     string `json:"by,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Order is the ID of the standing order that it is about.
	Order string `json:"order,omitempty"`

	// Echo marks a site's change in any zone but its first. Only a reader of that zone is given it.
	Echo bool `json:"-"`
	zone int
}

func (e *Event) isFor(zone *int) bool {
	return (zone == nil && !e.Echo) || (zone != nil && e.zone == *zone)
}

// Filter chooses events.
type Filter struct {
	// Zone is an index, or nil for all.
	Zone    *int
	Notable bool
	After   int64
	// Most, unless it is 0, cuts a page short after so many events.
	Most int
}

// Log keeps recent events.
type Log struct {
	mu           sync.Mutex
	last         int64
	all, notable recent
	zones        []recent
	grown        chan struct{}
	// origin is the time of day at which the steady clock read 0. When that last changed, it was set,
	// and the last event was numbered misdated.
	origin, set time.Time
	misdated    int64
}

// recent holds the events after the one numbered dropped.
type recent struct {
	events  []*Event
	dropped int64
	// since is the time from which none is missing.
	since time.Time
	// echoed is the time of the last echo that it has dropped.
	echoed time.Time
}

func (r *recent) add(e *Event, most int) {
	if len(r.events) == most {
		first := r.events[0]
		r.since = later(r.since, first.At)
		if first.Echo {
			r.echoed = later(r.echoed, first.At)
		}
		r.dropped, r.events = r.events[0].ID, r.events[1:]
	}
	r.events = append(r.events, e)
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// NewLog returns an empty one for so many zones.
func NewLog(zones int) *Log {
	before := recent{dropped: time.Now().UnixMicro(), since: time.Now()}
	return &Log{last: before.dropped, all: before, notable: before, zones: slices.Repeat([]recent{before}, zones)}
}

// watchClock notes a step of the time of day, after which no earlier time can be looked up.
func (l *Log) watchClock(wall time.Time, steady time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch origin := wall.Round(0).Add(-steady); {
	case l.origin.IsZero():
		l.origin = origin
	case origin.Sub(l.origin).Abs() > record.Tolerance:
		l.origin, l.set, l.misdated = origin, wall.Round(0), l.last
	}
}

// dated is an event as it is shown.
func (l *Log) dated(e *Event) *Event {
	if e.ID > l.misdated || e.Doubt != "" {
		return e
	}
	doubted := *e
	doubted.Doubt = "the API's clock has been set since"
	return &doubted
}

func (l *Log) add(zone int, e *Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last++
	e.ID, e.At, e.zone = l.last, e.At.UTC(), zone
	l.zones[zone].add(e, keptPerZone)
	if !e.Echo {
		l.all.add(e, keptInAll)
	}
	if e.Notable {
		l.notable.add(e, keptNotable)
	}
	if l.grown != nil {
		close(l.grown)
		l.grown = nil
	}
}

// Page is the events that pass a filter, oldest first.
type Page struct {
	Events []*Event `json:"events"`
	// Gap says that some events after the filter's After are no longer kept.
	Gap bool `json:"gap"`
	// Last is the After with which to carry on.
	Last int64 `json:"last"`
	// Since is the time before which events are no longer kept.
	Since time.Time `json:"since"`
}

// Last is the After of a reader that wants only what is to come.
func (l *Log) Last() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Read returns the kept events that pass a filter, and a channel that is closed at the next event.
func (l *Log) Read(f Filter) (Page, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := &l.all
	if f.Zone != nil {
		from = &l.zones[*f.Zone]
	}
	if f.Notable && l.notable.dropped < from.dropped {
		from = &l.notable
	}
	if f.After > l.last { // it is of an earlier life, whose clock was ahead
		f.After = 1
	}
	page := Page{Events: []*Event{}, Gap: f.After > 0 && f.After < from.dropped, Last: l.last, Since: later(from.since, l.set).UTC()}
	first, _ := slices.BinarySearchFunc(from.events, f.After, func(e *Event, after int64) int { return int(e.ID - 1 - after) })
	for _, e := range from.events[first:] {
		if (e.Notable || !f.Notable) && e.isFor(f.Zone) {
			page.Events = append(page.Events, l.dated(e))
		}
		if f.Most > 0 && len(page.Events) == f.Most {
			page.Last = e.ID
			break
		}
	}
	if l.grown == nil {
		l.grown = make(chan struct{})
	}
	return page, l.grown
}

// Between returns the kept events of a zone, or of all, in a span and in order of time. Some before
// whole may be missing.
func (l *Log) Between(zone *int, from, to time.Time) (events []*Event, whole time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	whole, lists := l.all.since, [][]*Event{l.all.events, l.notable.events}
	if zone != nil {
		own := &l.zones[*zone]
		lists = append(lists, own.events)
		if own.since.Before(whole) {
			whole = own.since
		}
		whole = later(whole, own.echoed)
	}
	for _, e := range slices.Concat(lists...) {
		if e.isFor(zone) && !e.At.Before(from) && !e.At.After(to) {
			events = append(events, e)
		}
	}
	slices.SortFunc(events, func(a, b *Event) int { return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.ID, b.ID)) })
	events = slices.Compact(events)
	for i, e := range events {
		events[i] = l.dated(e)
	}
	return events, later(whole, l.set)
}
