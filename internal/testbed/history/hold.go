package history

// An operator's holds and releases.
const (
	// Hold places a hold, and Lift releases it. The hold is on the relay or site `n`, or else on the whole `zone`, and `text` is
	// its id or its crew. If `n` is the zone's first agent, it is a declaration that the zone is abnormal.
	// `id` numbers the order, which is stamped when it is first sent.
	Hold Kind = "hold"
	Lift Kind = "lift"
	// Answered is the answer to that order. `position` is 2 if it says that a switch had closed.
	Answered Kind = "answered"
	// Released says that an operator is about to take back a relay that a person has left on a default.
	Released Kind = "released"
)
