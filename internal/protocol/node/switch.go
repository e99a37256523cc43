package node

// SwitchState says what has become of a switch's last order. Its zones log it, and its node keeps it only while it runs.
type SwitchState uint8

// The states. A log stores their numbers.
const (
	// Idle is at home, with no request.
	Idle SwitchState = iota
	// Requested has an order to go away, which is unused.
	Requested
	// Closing may have used that order. Every zone logs this before it closes.
	Closing
	// InForce is away, and asked to be.
	InForce
	// Void has a request that is no order, for a Reason. It closes neither way.
	Void
	// Returning has been withdrawn, and closes at home once it may.
	Returning
	// Barred is Returning, but another switch needs its section open.
	Barred
	// Halted was opened by its protection or a person, and has no request. It closes neither way.
	Halted
	// Unrecalled is that of a node which has started, and has yet to be told what the log has. It is never logged.
	Unrecalled
)

// Ordered reports whether the switch has an order to go away that it has not carried out.
func (s SwitchState) Ordered() bool { return s == Requested || s == Closing }

// Homing reports whether the switch has an order to go home that it has not carried out.
func (s SwitchState) Homing() bool { return s == Returning || s == Barred }

// Course is a switch's state, with the reason for one that is Void. One that is Halted has a reason only if it is Unwatched.
type Course struct {
	State  SwitchState
	Reason Reason
}

// Cut says what an open switch needs of others that could energise its line. Only its closing, or an order to go home, lowers it.
type Cut uint8

// The cuts, from the least to the most that they bar. A log stores their numbers.
const (
	// Uncut is not open.
	Uncut Cut = iota
	// Follows only shows a line that another switch has opened: it opened as that one did, which is not back yet.
	Follows
	// Opened keeps the feeder from its own source, and from supplying another. It may be restored.
	Opened
	// LockedOut keeps it from every source: it was stopped under a request, or a person or a lockout has it now.
	LockedOut
)
