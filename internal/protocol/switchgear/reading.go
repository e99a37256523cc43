package switchgear

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// watchInterval is the longest between two readings of switchgear, in case a report is lost.
	watchInterval = time.Second
	// freshFor is how long after a reading a write may be sent on it, besides the time that the link takes.
	freshFor = 250 * time.Millisecond
	// latchTime is how long a controller that has gone away by itself has to set its request.
	latchTime = time.Second
)

// reading is how the switchgear was last read to stand or, at a remote switch, was told to.
type reading struct {
	device.SwitchReading
	// known says that it is the last, and that no write but a held one can still take effect. stale says that another is called for.
	known, stale bool
	// at is when it was asked for. usual is how long that takes: it rises slowly, so a pause does not count.
	at    node.Time
	usual time.Duration
	watch watch
	// events are those that it may not show.
	events device.SwitchEvents

	// opensBy is when the travel of the node's last opening, in which no position shows, was over or will be.
	opensBy node.Time
	// sightedAt is when the controller last showed a position, or travel. blinded is set if it has not for too long, since this reading.
	sightedAt node.Time
	blinded   bool
	// freeAt is the first reading, or the last by which another hand had had it, and watchedAt the first since which none can have, unseen.
	freeAt, watchedAt node.Time
	// localAt is the last reading that had local on.
	localAt node.Time
	// leftAt is when it was seen to leave home, or 0.
	leftAt node.Time
	// latching is when a controller that went away by itself will have set its request.
	latching node.Time
	// rolledAt is when a zone last wanted a new reading, for another switch's roll.
	rolledAt node.Time
}

// watch is how well the switchgear was followed from the reading before.
type watch uint8

const (
	unbroken watch = iota
	// travelling: it went unread for too long, but an opening of the node's explains that.
	travelling
	// blind: it was read in time, but meanwhile the controller showed nothing for too long.
	blind
	// lost: it went unread for too long, and nothing explains all of that.
	lost
)

// gap reports whether the switchgear went unread for too long.
func (w watch) gap() bool { return w == travelling || w == lost }

// lapsed reports whether a person can have come and gone unseen.
func (w watch) lapsed() bool { return w == blind || w == lost }

// freshUntil is the last time at which a write may be sent on the reading.
func (r *reading) freshUntil() node.Time { return r.at + freshFor + 4*r.usual }

// overdueAt is when the next should have come.
func (r *reading) overdueAt() node.Time { return r.freshUntil() + watchInterval }

// callFor takes in that a zone needs a reading from after now.
func (r *reading) callFor(now node.Time) { r.rolledAt, r.stale = now, true }

// sight takes in what any answer to a command shows of the controller.
func (r *reading) sight(now node.Time, command device.SwitchCommand, a device.SwitchAnswer) {
	r.events.Add(a.Events)
	watched := a.Reading != nil || a.Travels
	if moved := command.Move && a.Outcome == device.Done; !watched && !moved {
		return
	}
	// A controller may answer a move only once it is made.
	if late := now > r.sightedAt+freshFor+4*r.usual+watchInterval; late && !command.Move {
		r.blinded = true
	}
	r.sightedAt = now
}

// takeVisit reports whether the events up to a new reading show another hand.
//
// At switchgear that sends events or reports, an event of `local` counts as a reading of it would, however brief it was. So does
// a position that is not on the way from one reading to the next.
//
//reference:devices Switchgear
func (r *reading) takeVisit(next plan.Position) bool {
	events := r.events
	r.events = events.Beyond(next)
	return events.Visited || events.Strayed(r.Position, next)
}

// renew dates a new reading, which was asked for at a time. What it shows is left to follow.
func (r *reading) renew(now, asked node.Time, a device.SwitchAnswer) {
	gap := now > r.overdueAt()
	unexplained := now > r.overdueAt()+max(0, r.opensBy-r.at)
	switch {
	case gap && (unexplained || r.blinded):
		r.watch = lost
	case gap:
		r.watch = travelling
	case r.blinded:
		r.watch = blind
	default:
		r.watch = unbroken
	}
	r.blinded = false
	if a.Reading.Position == plan.Open {
		r.opensBy = min(r.opensBy, now)
	}
	r.at, r.usual = asked, min(now-asked, 2*r.usual+retryInterval)
}

// follow takes in what a new reading shows. byItself says that the controller has made a move that the node did not command.
func (r *reading) follow(now node.Time, is device.SwitchReading, first, byItself bool) {
	was := r.SwitchReading
	r.SwitchReading = is
	if is.Position == plan.Home {
		r.leftAt = 0
	} else if was.Position == plan.Home && !first {
		r.leftAt = now
	}
	if is.Asks || is.Position != plan.Away {
		r.latching = 0
	} else if byItself {
		r.latching = now + latchTime
	}
	if is.Local {
		r.localAt = r.at
	}
	if is.Local || was.Local || first {
		r.freeAt = r.at
	}
	if first || r.watch.gap() {
		r.watchedAt = r.at
	}
}
