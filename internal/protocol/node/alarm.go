package node

// Alarm gathers the earliest time at which anything in a step has asked to be looked at again.
type Alarm struct{ at Time }

// Clear begins a step.
func (a *Alarm) Clear() { a.at = Never }

// At is when the next step is due.
func (a *Alarm) At() Time { return a.at }

// Reached reports whether a time has come, and otherwise asks to be woken then. So its place among the terms of a condition matters.
func (a *Alarm) Reached(now, at Time) bool {
	if now < at {
		a.at = min(a.at, at)
	}
	return now >= at
}
