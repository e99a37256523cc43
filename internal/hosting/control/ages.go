package control

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// unheardFor is how long a relay may go unheard by any leader. Each counts silence afresh, so the client counts it across them.
const unheardFor = 3 * time.Second

// age takes in whether a view's leader has heard the relay, and reports whether leaders have long failed to.
func (w *lastWord) age(now time.Time, unheard bool) (long bool) {
	if !unheard {
		w.missed, w.outdated = time.Time{}, false
		return false
	}
	if w.missed.IsZero() {
		w.missed = now
	}
	limit := unheardFor
	if w.metered {
		limit = node.MeteredSilence
	}
	w.outdated = now.Sub(w.heard) > limit
	return now.Sub(w.missed) > unheardFor
}

// takeAge notes how old a metered relay's reading was in a view, which was made no earlier than a time.
func (w *lastWord) takeAge(made time.Time, is *wire.RelayView) {
	if is.AgeMS > 0 {
		w.read = made.Add(-time.Duration(is.AgeMS) * time.Millisecond)
	}
	if !is.Unheard {
		w.metered = is.Metered
	}
}

func (w *lastWord) ageS(now time.Time) *float64 {
	if !w.metered || w.read.IsZero() {
		return nil
	}
	return new(seconds(now.Sub(w.read)))
}

// answering notes that a leader does not have the relay as silent. On a metered link that shows nothing past its last reading.
func (w *lastWord) answering(now time.Time) {
	w.heard = now
	if w.metered && !w.read.IsZero() {
		w.heard = w.read
	}
}

// meteredAgeS is the age of the oldest reading that has come over a metered link, or 0.
func (z *zone) meteredAgeS(now time.Time) (oldest float64) {
	for r := range z.words {
		if age := z.words[r].ageS(now); age != nil {
			oldest = max(oldest, *age)
		}
	}
	return oldest
}
