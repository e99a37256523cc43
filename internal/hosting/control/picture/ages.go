package picture

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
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
	if w.Metered {
		limit = node.MeteredSilence
	}
	w.outdated = now.Sub(w.heard) > limit
	return now.Sub(w.missed) > unheardFor
}

// takeAge notes how old a metered relay's reading was in a view, which was made no earlier than a time.
func (w *lastWord) takeAge(made time.Time, is *wire.RelayView) {
	if is.AgeMS > 0 {
		w.Read = made.Add(-time.Duration(is.AgeMS) * time.Millisecond)
	}
	if !is.Unheard {
		w.Metered = is.Metered
	}
}

// AgeS is the age of a metered relay's reading, or nil.
func (w *lastWord) AgeS(now time.Time) *float64 {
	if !w.Metered || w.Read.IsZero() {
		return nil
	}
	return new(reply.Seconds(now.Sub(w.Read)))
}

// answering notes that a leader does not have the relay as silent. On a metered link that shows nothing past its last reading.
func (w *lastWord) answering(now time.Time) {
	w.heard = now
	if w.Metered && !w.Read.IsZero() {
		w.heard = w.Read
	}
}

// MeteredAgeS is the age of the oldest reading that has come over a metered link, or 0.
func (z *Zone) MeteredAgeS(now time.Time) (oldest float64) {
	for r := range z.Words {
		if age := z.Words[r].AgeS(now); age != nil {
			oldest = max(oldest, *age)
		}
	}
	return oldest
}
