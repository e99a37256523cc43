package zone

import (
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A standby that was down when a hold was placed cannot tell that old disks lack it. So a zone that has started from its disks
// is held until enough witnesses have answered, as replica/vouch.go has it. That keeps no feeder from fast trip, and a supervisor may release it.

// holdUnconfirmed comes before the term's first epoch.
func (d *desk) holdUnconfirmed() {
	_, d.unconfirmed = d.book.Standing().Find(ledger.IsUnconfirmed)
	if d.unconfirmed || !d.replica.MayLackAHold() {
		return
	}
	if note, outcome := d.book.Place(ledger.Unconfirmed); outcome == wire.Taken {
		d.unconfirmed = true
		d.write(note)
		d.reviewHolds(0)
	}
}

// liftUnconfirmed comes in each later step.
func (d *desk) liftUnconfirmed() {
	if !d.unconfirmed || d.replica.MayLackAHold() {
		return
	}
	d.unconfirmed = false
	if note, stands := d.book.Standing().Find(ledger.IsUnconfirmed); stands {
		note.Lifted, note.Lifter = d.book.Count()+1, wire.Author{Reason: "enough nodes have confirmed its log"}
		d.write(note)
		d.reviewHolds(d.stops.Hold)
	}
}
