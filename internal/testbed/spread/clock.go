package spread

import "time"

const (
	// fanOut is how many machines compare their clocks with one. They form a tree under the first,
	// so none has work that grows with their number.
	fanOut = 8
	// driftAllowed is how fast two machines' clocks may part between readings: two crystals of 50 ppm.
	driftAllowed = 100e-6
)

func parentOf(machine int) int { return (machine - 1) / fanOut }

// reading is one comparison of clocks: the parent's showed Parent at some instant between Sent and
// Received on this machine's.
type reading struct {
	Sent, Parent, Received time.Duration
}

func (r reading) roundTrip() time.Duration { return r.Received - r.Sent }

// ahead is the best guess of how far the parent's clock is ahead.
func (r reading) ahead() time.Duration { return r.Parent - r.Sent - r.roundTrip()/2 }

// errorBound returns the most that a stamp between from and to can be off, if the parent's clock is
// taken to be ahead by that much throughout. It needs at least one reading, and takes them in order.
//
// A reading bounds the error at its own time, and less tightly the further from it. The result is
// the highest point of the lowest such bound.
func errorBound(readings []reading, ahead, from, to time.Duration) time.Duration {
	drift := func(span time.Duration) time.Duration { return time.Duration(driftAllowed * float64(max(0, span))) }
	gap := func(i int) time.Duration { return drift(readings[i].Received - readings[i-1].Received) }
	bounds := make([]time.Duration, len(readings))
	for i, r := range readings {
		if bounds[i] = (r.ahead() - ahead).Abs() + (r.roundTrip()+1)/2 + drift(r.roundTrip()); i > 0 {
			bounds[i] = min(bounds[i], bounds[i-1]+gap(i))
		}
	}
	last := len(readings) - 1
	worst := bounds[last] + drift(to-readings[last].Received)
	for i := last; i > 0; i-- {
		bounds[i-1] = min(bounds[i-1], bounds[i]+gap(i))
		worst = max(worst, (bounds[i-1]+bounds[i]+gap(i))/2)
	}
	return max(worst, bounds[0]+drift(readings[0].Received-from))
}
