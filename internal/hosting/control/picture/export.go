package picture

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// keptBlinds bounds a zone's spans. The oldest are merged.
	keptBlinds = 100
	// silenceLag is more than it takes for a leader to call a relay silent, and the client to hear that.
	silenceLag = 10 * time.Second
)

// blinds are the spans in which a zone's events may have gone unseen, in the order in which they ended.
type blinds []span

func (b *blinds) add(s span) {
	*b = append(*b, s)
	if len(*b) > keptBlinds {
		(*b)[1].from = slices.MinFunc((*b)[:2], func(x, y span) int { return x.from.Compare(y.from) }).from
		*b = (*b)[1:]
	}
}

// unwatched is the time until now in which a relay that is silent, or has just been, may have done anything.
func (w *lastWord) unwatched(now time.Time) span {
	return span{later(w.Since, w.heard.Add(-silenceLag)), now}
}

// blindSpans adds those that have yet to end, for a reading with that number.
func (z *Zone) blindSpans(now time.Time, read uint64) []span {
	spans := slices.Clone(z.blinds)
	if z.State(now, read) != Live {
		spans = append(spans, span{z.Heard, now})
	}
	for r := range z.Words {
		if word := &z.Words[r]; word.Silent {
			spans = append(spans, word.unwatched(now))
		}
	}
	return spans
}

// lastBlind is the end of the last time in a span in which any of some zones' events may have gone unseen, and why.
func (w *Watcher) lastBlind(zones []*Zone, read uint64, within span) (until time.Time, why string) {
	w.Lock()
	defer w.Unlock()
	for _, z := range zones {
		for _, s := range z.blindSpans(time.Now(), read) {
			if s.from.Before(within.to) && s.to.After(within.from) && s.to.After(until) {
				until, why = s.to, fmt.Sprintf("%s, or a relay of it, was not heard from %s", z.Plan.Name, s.from.UTC().Format(time.RFC3339))
			}
		}
	}
	return until, why
}

// Export returns the events of a zone, or of all, in a span and in order of time. If some may be missing, the first is a gap.
func (w *Watcher) Export(ctx context.Context, only *int, from, to time.Time) []*Event {
	zones := w.InService
	if only != nil {
		zones = w.Zones[*only : *only+1]
	}
	gap := &Event{Kind: "gap", Text: "events before this time may be missing; the record has each relay's group"}
	gap.At, gap.Doubt = w.lastBlind(zones, w.Refresh(ctx, zones...), span{from, to})
	events, whole := w.events.Between(only, from, to) // without the lock, since sorting them would hold up every order
	if !gap.At.After(whole) {
		gap.At, gap.Doubt = whole, ""
	}
	if from.After(time.Now()) {
		gap.At, gap.Doubt = to, "the API's clock has yet to reach that time"
	}
	if gap.At.After(from) {
		events = slices.Insert(events, 0, gap)
	}
	return events
}
