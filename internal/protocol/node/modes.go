package node

// Modes is what a zone's log says of its modes. A mode is given by its number in the plan's zone, and
// normal is 0. The zero value is a zone in normal, with nothing asked of it.
type Modes struct {
	// Ordered is the mode that operators' orders come to, unless Kept is set.
	Ordered int `json:"ordered,omitempty"`
	// Kept says that they have come to another since, which would restore reclosing, so that only holds keep Ordered.
	Kept bool `json:"kept,omitempty"`
	// Standing says that the zone follows a standing order, or is Kept. Plain then keeps the last order that had no ID.
	Standing bool `json:"standing,omitempty"`
	Plain    int  `json:"plain,omitempty"`
	// In is the mode on whose order of moves the relays stand.
	In int `json:"in,omitempty"`
	// Phase is 1 while they enter that mode, 2 while they leave it, and otherwise 0.
	Phase Phase `json:"phase,omitempty"`
	// Serves is the one switch whose request the zone has taken up, if any. Its mode comes before Ordered.
	Serves ID `json:"serves,omitempty"`
	// Away says that it may hold a permit to close Away. Locked says that it cannot close Home.
	Away   bool `json:"away,omitempty"`
	Locked bool `json:"locked,omitempty"`
	// Out is the relay that has been declared out, if any. Returning says that it has been asked back.
	Out       ID   `json:"out,omitempty"`
	Returning bool `json:"returning,omitempty"`
	// Unknown is set from the beginning of a log until the relays have been read.
	Unknown bool `json:"unknown,omitempty"`
	// Stated says, with Unknown, that an operator has named Ordered, which may then be a switch's mode, as the one to go to.
	Stated bool `json:"stated,omitempty"`
	// ByBegin says, with Stated, that it was named in beginning the zone, and not in an order for a mode.
	ByBegin bool `json:"by_begin,omitempty"`
	// Doubted is a relay that a lost log is remembered to have had out. The mode stays unknown until an operator says whether it is.
	Doubted ID `json:"doubted,omitempty"`
}

// LastPlain is the mode that the zone would be ordered to with no standing order, as far as that is known.
func (m *Modes) LastPlain() int {
	if m.Standing || m.Unknown {
		return m.Plain
	}
	return m.Ordered
}

// Plainly reports whether the ordered mode can be that of the last order with no ID, and not only of standing orders.
func (m *Modes) Plainly() bool { return m.Unknown || m.LastPlain() == m.Ordered }

// Changing lists those of a zone's count of modes whose order it may be on, or waits to begin. It is empty if it is at rest.
// base is the mode from which the goal starts.
func (m *Modes) Changing(goal, base, count int) (modes []int) {
	switch {
	case m.Unknown:
		for mode := range count {
			modes = append(modes, mode+1)
		}
	case m.In == base && m.Phase == Closed && goal != 0 && !m.Away:
		modes = []int{goal}
	case m.In != 0 && (m.In != goal || m.Phase != Closed):
		modes = []int{m.In}
	}
	return modes
}

// Phase says whether a change of mode is open.
type Phase uint8

// The phases.
const (
	Closed   Phase = iota
	Entering       // from normal
	Leaving        // for normal
)

// Reason says why a zone turns a switch's request down. 0 is none.
type Reason uint8

// The reasons.
const (
	NotProven Reason = iota + 1
	Held
	InAnotherMode
	ServingAnother
	InLocalControl
	Bypassed
	Islanded
	Overtaken
	NoOrder
	CutOff
	Unwatched
	NeverClosed
	// ClosedLate turns nothing down. It marks a switch that a closing reached after another hand had stopped it.
	ClosedLate
	OtherPlan
	WouldReclose
	FireOrdered
	// PositionLost turns nothing down. It marks a switch that only counts as open.
	PositionLost
	MayBeHeld
	Abnormal
)

func (r Reason) String() string {
	texts := [...]string{"", "no settings cover it", "the feeder or one of its relays is held", "the feeder is in another mode",
		"the feeder is serving another switch", "a relay of the feeder is in local control", "it is not proven without the relay that is bypassed",
		"an island has formed on the feeder", "its protection or a person has moved it since it was asked for",
		"its gateway has restarted since it was asked for, and a person or a lockout may have come meanwhile", "another switch has left the feeder's section open",
		"it stood open for a while in which its gateway could not see whether a person had it", "it was told to close again and again, and did not stay closed",
		"a closing that was on its way has landed after a lockout or a person's visit",
		"the feeder's relays may hold another plan: one has the wrong stamp, or its gateway is fenced",
		"the feeder is not in fast trip, and would reclose onto one that is; order fast trip for both",
		"fast trip was ordered for the feeder before the switchgear had moved",
		"it only counts as open, since its position was lost with the feeder's log",
		"its request changed while a converter may have been holding an older order", "the feeder is declared abnormal"}
	if int(r) >= len(texts) {
		return "a reason that this release does not know"
	}
	return texts[r]
}

// Declined says that a zone has turned down a switch's request, which then stands refused until it is withdrawn.
type Declined struct {
	Zone   int
	Reason Reason
}

func (Declined) event() {}

// WithdrawnAgain says that a test bed's operator has repeated the withdrawal of a switch that had halted.
type WithdrawnAgain struct{}

func (WithdrawnAgain) event() {}
