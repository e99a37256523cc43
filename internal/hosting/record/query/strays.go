package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// In normal, a relay's own word may show it on another mode's group before the log has that, or though the log never has.

// mostStrayWords are looked at for one instant.
const mostStrayWords = 4096

// suspects are the relays that have such a word near the time asked for. Each passage repeats the words that stand, so no earlier one is needed.
func (q *query) suspects(f *record.DayFile) (all []*witness) {
	if !q.Second || q.InForce == nil || q.InForce.Mode != "" || q.InForce.Phase != "" {
		return nil
	}
	within := record.Span{To: f.Size}
	if f.Searchable() {
		within = f.Around(q.At.Add(-record.Nearby), q.At.Add(record.Nearby))
		within.From, within.To = max(0, within.From-2*record.PassageBytes), within.To+record.PassageBytes
	}
	lines := f.FirstIn(within, []byte(`"stray":`), mostStrayWords)
	_ = f.ReadSpans(append(lines, record.Head()...), func(e *record.Entry, _ int64) { // the search reads them again, and reports any damage
		if e.Confirmed == nil || e.Confirmed.Since.After(q.At) {
			return
		}
		relay := node.Relay(q.Relay.Zone(), e.Confirmed.Relay)
		if !slices.ContainsFunc(all, func(w *witness) bool { return w.Relay == relay }) {
			all = append(all, &witness{query: query{Relay: relay, At: q.At}})
		}
	})
	return all
}

func strayShortfall(name string, group int) achieved.Shortfall {
	return achieved.Of(name, achieved.OtherGroup, fmt.Sprintf("was on group %d, which is not one of normal's", group), "")
}

// noteStray takes in a word that vouches for the time asked for.
func (q *query) noteStray(word *record.Confirmed) {
	names := func(s achieved.Shortfall) bool { return s.Relay == word.Stray }
	if word.Stray != "" && q.Terms == nil && !slices.ContainsFunc(slices.Concat(q.Strays, q.InForce.Exceptions), names) {
		q.Strays = append(q.Strays, strayShortfall(word.Stray, int(word.Group)))
	}
}

// noteUnwatched takes in the time between a relay's last word and its next, if either has it astray. That may have begun sooner, or lasted longer.
func (r *reading) noteUnwatched(next *record.Confirmed) {
	last, heard := r.words[next.Relay]
	if !heard {
		last.Until = r.era.At
	}
	name := cmp.Or(next.Stray, last.Stray)
	// A node reads its relay before it follows a grant, so such a move hides nothing, however widely it is dated.
	unexplained := next.Group != last.Group && next.By != record.ByGrant
	if name != "" && unexplained && next.From.Sub(last.Until) > record.Tolerance {
		// It is rounded outwards, to meet the words on either side.
		r.add(claim{Kind: unwatched, Text: name}, interval{last.Until.UnixMilli(), later(next.Since, next.From).UnixMilli() + 1})
	}
}
