package check

import (
	"slices"
)

// cutOffFrom reports whether a relay off the fault's path still sees enough to trip, though a breaker on that path has opened.
// Only a machine can drive that current, on lines that have lost their supply, and the relay backs nothing up there.
func (f *fault) cutOffFrom(w *witness) bool {
	p := w.zone.part
	opened := func(on *witness) bool { return on.tripped && p.now-on.trippedAt > on.OpensIn(p.header.Breaker) }
	if slices.Contains(f.passed, w) || !slices.ContainsFunc(f.passed, opened) {
		return false
	}
	return f.changed && w.timer.PickedUp()
}
