package device

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Profile is what a Filter needs to know of a relay, and of the way to it.
type Profile struct {
	Ageing
	// SwitchTime is the longest that the relay is said to take over a move, and Timeout the longest wait for an answer.
	SwitchTime, Timeout time.Duration
	// Unvouched says that any answer may be a stored one.
	Unvouched bool
	// Leased says that the relay may change group by itself as a pickup ends.
	Leased bool
}

// Sample is what one read of a relay's points gave.
type Sample struct {
	// Reading has only Local and Tagged if there is a Doubt.
	Reading
	Doubt Doubt
	// AsOf is when its first request left. A front end's lag is not taken off.
	AsOf node.Time
	// Reported says that the relay has agreed to report its changes.
	Reported bool
}

// Filter turns a relay's samples and events into its node's answers. A driver and the simulator each have one, so both
// believe the same things.
type Filter struct {
	Profile

	// seen is how the relay last stood, and told how it did at the node's last answer.
	seen, told standing
	// unheard says that it has stood otherwise since that answer. events are those since then.
	unheard bool
	events  Events
	// glimpsed says that some read since then has shown local control.
	glimpsed bool
	unshown  unshown
	// signals are Local and PickedUp of the last sample.
	signals Reading
	// mute is set from a move that came with no event until there is one. refuses is set while a quiet relay will send none.
	mute, refuses bool
	// announced is the last group that an event has named, until the relay is seen to move.
	announced plan.Group
	// lostEvents is set if any may have been since the last sample.
	lostEvents bool
}

// standing is a reading if it is known, and otherwise any doubt.
type standing struct {
	Reading
	known, unmoved bool
	doubt          Doubt
}

// Seen is the last sample, if it was believed.
func (f *Filter) Seen() (_ Reading, known bool) { return f.seen.Reading, f.seen.known }

// Mute reports whether the relay is left to report its changes, and does not.
func (f *Filter) Mute() bool { return f.mute || f.refuses }

// Torn takes in each sample whose group was read before its signals, and reports whether it must be read again.
// If a person or a pickup has just gone, the group may be from before they went, and the relay never stood like that.
func (f *Filter) Torn(r Reading) bool {
	before := f.signals
	f.signals = r
	personLeft, droppedOut := before.Local && !r.Local, before.PickedUp && !r.PickedUp
	return personLeft || (droppedOut && f.Leased)
}

// Glimpse takes in every read, even one that is made again, or that the next replaces before the node has heard of it.
func (f *Filter) Glimpse(r Reading) { f.glimpsed = f.glimpsed || r.Local }

// Visited reports whether local control has come on since the node's last answer.
func (f *Filter) Visited() bool { return f.events.Visited || (f.glimpsed && !f.told.Local) }

// Hear takes in events.
func (f *Filter) Hear(events Events) {
	f.events.Add(events)
	f.unshown.events.Add(events)
	f.lostEvents = f.lostEvents || events.Incomplete
	if events.Groups != 0 {
		f.mute, f.announced = false, events.Last
	}
}

// See takes in a sample, after the events that came with it. It reports whether the relay stands otherwise than it did.
func (f *Filter) See(now node.Time, s Sample) (changed bool, verdict Verdict) {
	before := f.seen
	if s.Doubt == NoDoubt {
		verdict = f.unshown.check(now, &s, f.Lag)
		s.Doubt = [...]Doubt{Believed: NoDoubt, Switching: NoGroup, Unmoved: Stale, Unshown: Stale}[verdict]
	}
	if s.Doubt == NoDoubt {
		f.seen = standing{Reading: s.Reading, known: true}
	} else {
		f.seen = standing{Reading: Reading{Local: s.Local, Tagged: s.Tagged}, doubt: s.Doubt, unmoved: verdict == Unmoved}
	}
	f.refuses = f.Quiet() && !s.Reported
	if moved := before.known && f.seen.known && f.seen.Group != before.Group; moved {
		f.mute = f.mute || (s.Reported && f.announced == plan.Inactive && !f.lostEvents)
		f.announced = plan.Inactive
	}
	f.lostEvents = false
	f.unheard = f.unheard || f.seen != before
	return f.seen != before, verdict
}

// Lose takes in that the connection has ended. It reports whether that is news.
func (f *Filter) Lose() (changed bool) {
	changed, f.seen = f.seen != standing{}, standing{}
	return changed
}

// Outdated reports whether the relay has shown something, since its node's last answer, that the node would not have written over.
func (f *Filter) Outdated(selection bool) bool {
	if f.unheard && (!f.seen.known || f.seen.Local) {
		return true
	}
	moved := f.told.known && (f.seen.Group != f.told.Group || f.seen.Stamp != f.told.Stamp)
	pickedUp := f.unheard && f.seen.PickedUp
	return selection && (pickedUp || moved || f.Visited())
}

// Selected takes in a selection that may have been sent. One of the group that an unshown move left from shows nothing unless it is accepted.
func (f *Filter) Selected(now node.Time, group plan.Group, outcome Outcome) {
	undoes := f.unshown.open() && group == f.unshown.from
	if f.Unvouched && outcome != Refused && (!undoes || outcome == Done) {
		f.unshown.sent(now, group, &f.Profile)
	}
}

// Tell puts into an answer how the relay stands, and all that it has reported since the last.
//
// A reading that is in doubt still shows a hot-line tag, and so does the event of one. Only a sound reading takes a tag off.
//
//reference:devices Readings
func (f *Filter) Tell(answer *Answer) {
	answer.Doubt, answer.Unmoved, answer.Events = f.seen.doubt, f.seen.unmoved, f.TakeEvents()
	answer.Mute = f.Mute()
	if f.seen.known {
		answer.Reading, answer.Unvouched = new(f.seen.Reading), f.Unvouched
	} else {
		answer.Local, answer.Events.Tagged = f.seen.Local, answer.Events.Tagged || f.seen.Tagged
	}
	f.told, f.unheard = f.seen, false
}

// TakeEvents is for an answer that has no sample.
func (f *Filter) TakeEvents() (events Events) {
	f.events.Visited = f.Visited()
	events, f.events, f.glimpsed = f.events, events, false
	events.Incomplete = events.Incomplete || (f.Mute() && f.Quiet())
	return events
}

// UnshownFact is where a node remembers a move that has yet to show.
const UnshownFact node.Fact = "move_unshown"

// Pack gives any such move as one number. It is 0 if there is none.
func (f *Filter) Pack() uint64 {
	u := &f.unshown
	if !u.open() {
		return 0
	}
	return uint64(u.stamp)<<16 | uint64(u.from)<<8 | uint64(u.group)
}

// Unpack takes up an earlier life's move.
func (f *Filter) Unpack(now node.Time, packed uint64) {
	if f.Unvouched {
		f.unshown = unshown{stamp: plan.Stamp(packed >> 16), from: plan.Group(packed >> 8), group: plan.Group(packed)}
		f.unshown.mayLeaveAt(now, &f.Profile)
	}
}
