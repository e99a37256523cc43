package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A crew that has tagged a relay counts on its feeder not to reclose, and the news of a tag can be late or lost. So no step
// restores reclosing unless every tag has just been read. One that cannot be read is logged, and then counts as any hold does.

// tagsServeFor is how long one round of readings lets steps be granted.
const tagsServeFor = 3 * time.Second

// tags has the relays' tags read on the way out of a mode that limits reclosing.
type tags struct {
	*tenure
	modes  *modes
	leases *leases
	desk   *desk

	round round
	// dueAt is when the zone was first to take that way, and readAt when the last round ended.
	dueAt, readAt node.Time
	at            []tagReading
}

// round is how far the readings have got.
type round uint8

const (
	// With noRound, the zone is not on such a way.
	noRound round = iota
	roundOpen
	roundOver
)

// tagReading has the numbers of some grants to one relay.
type tagReading struct {
	// before is the last from before the way was due. asked is the one that the round needs answered, or 0.
	before, asked uint64
}

// restores reports whether the zone's next steps restore reclosing. A switch's return does not, since it ends in the mode that it began in.
func (t *tags) restores() bool {
	mo := t.modes
	ordered := mo.in != 0 && mo.zone.Modes[mo.in-1].Kind == plan.Ordered && !mo.unknown()
	return ordered && RestoresReclosing(mo.zone, mo.in, mo.ordered) && RestoresReclosing(mo.zone, mo.in, mo.goal())
}

// watch comes after the relays' silences have been judged. It lists those that their next grants must have read.
func (t *tags) watch(now node.Time) (toRead []int) {
	relays := t.leases.relays
	for r := range relays {
		if t.desk.held(wire.Tag, r) && !t.leases.unseen(r) {
			t.desk.liftTags(r, wire.Note.IsUnreadTag)
		}
	}
	if !t.restores() {
		t.round = noRound
		return nil
	}
	if t.round == noRound {
		t.round, t.dueAt, t.at = roundOpen, now, make([]tagReading, len(relays))
		for r := range relays {
			t.at[r].before = relays[r].number
		}
	}
	for _, r := range t.needed() {
		if relays[r].lost {
			t.desk.placeTag(r, wire.TagUnread)
		}
	}
	if t.round == roundOver && t.reached(now, t.readAt+tagsServeFor) && t.anyStepWaits(now) {
		t.round = roundOpen
		for r := range t.at {
			t.at[r].asked = 0
		}
	}
	if t.round == roundOpen {
		return t.read(now)
	}
	return nil
}

// read asks for the round's readings. The first waits until every front end must show a tag from before the way was due.
func (t *tags) read(now node.Time) (toRead []int) {
	needed, lag := t.needed(), time.Duration(0)
	for _, r := range needed {
		lag = max(lag, t.leases.relays[r].lag)
	}
	if len(needed) == 0 {
		return nil // a new leader may have yet to learn whose are needed
	}
	if lag > 0 && !t.reached(now, t.dueAt+node.AtMost(lag)) {
		return nil
	}
	for _, r := range needed {
		if t.at[r].asked == 0 && t.leases.relays[r].Answered {
			t.at[r].asked, toRead = t.leases.relays[r].number+1, append(toRead, r)
		}
	}
	if !slices.ContainsFunc(needed, t.isUnread) {
		t.round, t.readAt = roundOver, now
	}
	return toRead
}

func (t *tags) anyPoint() bool {
	for r := range t.leases.relays {
		if t.leases.relays[r].tagPoint == ledger.HasTagPoint {
			return true
		}
	}
	return false
}

// points is what the next epoch logs, so that a later leader knows whose tags it lacks.
func (t *tags) points() (points []ledger.TagPoint) {
	if !t.anyPoint() {
		return nil
	}
	points = make([]ledger.TagPoint, len(t.leases.relays))
	for r := range points {
		points[r] = t.leases.relays[r].tagPoint
	}
	return points
}

// needed lists the relays whose tags must be read. One that no leader of this log has heard is taken to be like the others.
// One that is bypassed guards nobody, and one whose tag is logged holds the zone already, unless a supervisor has overridden that.
func (t *tags) needed() (needed []int) {
	relays := t.leases.relays
	if !t.anyPoint() {
		return nil
	}
	for r := range relays {
		mayHaveOne := relays[r].tagPoint != ledger.NoTagPoint && !t.zone.Relays[r].IsFuse()
		if mayHaveOne && !t.modes.isOut(r) && !t.desk.held(wire.Tag, r) && !t.isOnItsStep(r) {
			needed = append(needed, r)
		}
	}
	return needed
}

// isOnItsStep reports whether a relay has been granted a step since the way was due, and has yet to show it. That step may itself
// keep it from being read, as behind a front end, and to turn the zone round for that would do so without end.
func (t *tags) isOnItsStep(r int) bool {
	change := t.modes.change
	itsTurn := change.MayMove(r, t.modes.direction()) // a step is armed before that
	return change.GoesBack(r) && itsTurn && t.leases.relays[r].moved > t.at[r].before
}

func (t *tags) isUnread(r int) bool {
	return t.at[r].asked == 0 || t.leases.unseen(r) || t.leases.relays[r].report.Answered < t.at[r].asked
}

// anyStepWaits reports whether a relay could be granted its step. A way that has stalled needs no readings, which a quiet relay pays for.
func (t *tags) anyStepWaits(now node.Time) bool {
	mo := t.modes
	for r := range t.leases.relays {
		relay := &t.leases.relays[r]
		able := !t.leases.unseen(r) && !relay.report.Busy && t.reached(now, relay.moveAfter)
		mayMove := mo.change.MayMove(r, mo.direction()) && !mo.people.have(r) && !mo.isOut(r)
		if able && (mayMove || mo.people.releasing(r)) {
			return true
		}
	}
	return false
}

// bar reports whether a relay's move must wait for a round. The repeat of a step may go on while the next is made, since a mere question would void that step.
func (t *tags) bar(now node.Time, r int) bool {
	if t.modes.phase != node.Leaving || !t.restores() {
		return false
	}
	if t.round == noRound { // it has only just become due
		return true
	}
	fresh := t.round == roundOver && now < t.readAt+tagsServeFor
	repeats := t.isOnItsStep(r) && !t.leases.relays[r].lost && now < t.readAt+2*tagsServeFor
	return !fresh && !repeats && len(t.needed()) > 0
}

// awaits reports whether the way back waits for a relay's tag.
func (t *tags) awaits(r int) bool {
	return t.round == roundOpen && t.restores() && slices.Contains(t.needed(), r) && t.isUnread(r)
}

// mayRestore is wire.Grant.Restores. A relay that is released may be leaving a person's fast trip.
func (t *tags) mayRestore(r int) bool {
	mo := t.modes
	released := mo.people.releasing(r) && !t.zone.LimitsReclosing(t.zone.OrderOf(mo.ordered))
	return released || (mo.phase == node.Leaving && t.restores())
}

// callsOff reports whether a relay's node may be repeating such a move, which the zone no longer wants.
func (t *tags) callsOff(r int) bool {
	relay := &t.leases.relays[r]
	mayRepeat := relay.toldToRestore && relay.moveTo != plan.Inactive
	return mayRepeat && !t.mayRestore(r)
}

// hearTag logs a relay's hot-line tag, or its end. So the last value stands while the relay cannot be read, whatever restarts.
// A report that is unsure may put a tag on, and never takes one off.
func (d *desk) hearTag(r int, report *wire.RelayReport) {
	switch {
	case report.Tagged && !slices.ContainsFunc(d.book.On(wire.Hold{Subject: wire.Tag, Index: r}), wire.Note.IsShownTag):
		d.placeTag(r, wire.TagShown)
	case !report.Tagged && !report.Unsure && d.held(wire.Tag, r):
		d.liftTags(r, wire.Note.IsShownTag)
	}
}

func (d *desk) placeTag(r int, id string) {
	d.write(wire.Note{Hold: wire.Hold{Subject: wire.Tag, Index: r}, ID: id, Placed: d.book.Count() + 1})
	d.holds = d.book.Holds()
	d.modes.crews.meetHold()
}

// liftTags ends a relay's notes of one kind.
func (d *desk) liftTags(r int, ofKind func(wire.Note) bool) {
	for _, note := range d.book.On(wire.Hold{Subject: wire.Tag, Index: r}) {
		if ofKind(note) {
			note.Lifted = d.book.Count() + 1
			d.write(note)
			d.reviewHolds(d.stops.Hold)
		}
	}
}
