package sunspec

import (
	"slices"
	"time"
)

// LandsWithin is how long a write that was not seen to land may yet turn up, though a later one has read back.
const LandsWithin = time.Minute

// ledger knows which contents of the controls a gateway's own writes can explain. A write lands at most once.
type ledger struct {
	// last is the last write, and limit the last limit in any.
	last  sent
	limit float64
	// unseen has the writes that may yet land. awaited is set while the newest would be known by its sight.
	unseen  []sent
	awaited bool
	// faithful has the limits that have read back, so that the device does not turn them into others.
	faithful map[float64]bool
	// own is the revert time that the controls show, if it is a gateway's.
	own time.Duration
	// timeAwaited is set until the last write's time has shown.
	timeAwaited bool
	// counts is set once model 704's countdown has been seen to run, and stuck once it has read 0 just after a write.
	counts, stuck bool
	// keepsTime is as in Habits, and keptTime is the first half of that. Both end once the time is seen cleared.
	keepsTime, keptTime bool
	// connTime is that of a disconnection, while it has not changed since the first reading. The last release left such.
	connTime uint16
	// sighted is when the controls were last read, and before when they were before that.
	sighted, before time.Time
}

// sent is a write. Its limit is NoLimit if it sets none.
type sent struct {
	limit  float64
	revert time.Duration
	at     time.Time
}

// shows reports whether the controls are as a write would leave them.
func (v *Inverter) shows(w sent) bool {
	found, _ := v.limitIn(v.controls())
	return v.Revert() == w.revert && (w.limit == NoLimit || found != NoLimit && Near(found, w.limit))
}

// enter notes a write that may have left. One that got no answer may land after a repeat of it has.
func (v *Inverter) enter(w sent, answered bool) {
	l := &v.ledger
	l.last, l.unseen, l.awaited, l.timeAwaited = w, append(l.unseen, w), answered && !v.shows(w), true
	if w.limit != NoLimit {
		l.limit = w.limit
	}
}

// sight follows each reading of the controls.
func (v *Inverter) sight() {
	l := &v.ledger
	if v.controls() == 0 {
		return
	}
	if points := v.last[modelControls]; points != nil && l.sighted.IsZero() {
		l.connTime = points[connRevert]
	} else if points == nil || points[connRevert] != l.connTime {
		l.connTime = 0
	}
	l.before, l.sighted = l.sighted, time.Now()
	v.watchCountdown()
	if v.Revert() == 0 {
		l.keepsTime, l.keptTime = false, false
	}
	if l.awaited && v.shows(l.last) {
		l.faithful[l.last.limit], l.unseen, l.awaited = true, l.unseen[:len(l.unseen)-1], false
	}
	l.unseen = slices.DeleteFunc(l.unseen, func(w sent) bool { return !v.MayHaveLanded(w.at) })
	l.awaited = l.awaited && len(l.unseen) > 0
	if l.timeAwaited && v.Revert() == l.last.revert {
		l.own, l.timeAwaited = l.last.revert, false
	} else if v.Revert() != l.own {
		l.own = 0
	}
}

// watchCountdown tells a countdown that is not implemented from one that has stopped.
//
// If model 704's `WMaxLimPctRvrtRem` has only ever read 0, even just after a limit was written, it is ignored.
//
//reference:devices Inverters
func (v *Inverter) watchCountdown() {
	switch l, points := &v.ledger, v.last[modelDERControls]; {
	case points == nil:
	case long(points[derRemaining:]) != 0:
		l.counts = true
	case l.last.limit != NoLimit && time.Since(l.last.at) < l.last.revert-leeway && v.shows(l.last):
		l.stuck = true
	}
}

// timerStopped reports whether model 704's countdown shows that its limit will not end.
func (v *Inverter) timerStopped() bool {
	return long(v.last[modelDERControls][derRemaining:]) == 0 && !v.LacksCountdown()
}

// LacksCountdown reports whether model 704's countdown is known to say nothing.
func (v *Inverter) LacksCountdown() bool { return v.ledger.stuck && !v.ledger.counts }

// MayHaveLanded reports whether a write of some time ago may have landed between the last two readings.
func (v *Inverter) MayHaveLanded(written time.Time) bool {
	return v.ledger.before.Before(written.Add(LandsWithin))
}

// Explains reports whether a write that was not seen to land may have set a limit.
func (v *Inverter) Explains(limit float64) bool {
	return slices.ContainsFunc(v.ledger.unseen, func(w sent) bool {
		return w.limit != NoLimit && (Near(w.limit, limit) || !v.readsBack(w.limit))
	})
}

// IsLast reports whether a limit is the last that was written.
func (v *Inverter) IsLast(limit float64) bool {
	return v.ledger.last.limit != NoLimit && Near(limit, v.ledger.last.limit)
}

// lostItsTime reports whether a limit with no revert time may be the last that was written, and a late write have cleared that.
func (v *Inverter) lostItsTime(limit float64) bool {
	l := &v.ledger
	return l.limit != 0 && Near(limit, l.limit) && v.Revert() == 0 && l.last.revert != 0 &&
		slices.ContainsFunc(l.unseen, func(w sent) bool { return w.revert == 0 })
}

// HasOwnTime reports whether the revert time is one that was written to this Inverter, or adopted, and has been there since.
func (v *Inverter) HasOwnTime() bool { return v.ledger.own != 0 }

// AdoptTime takes the revert time for a gateway's. CanWrite must hold.
func (v *Inverter) AdoptTime() { v.ledger.own = v.Revert() }
