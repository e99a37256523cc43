package history

// An operator's orders about a hold in Zone. It is on the relay or site Node, or with none on the whole zone.
// Text is its own ID, or the name of its crew, and ID numbers the order.
const (
	// Hold places it, and Lift releases it. Each is stamped when the order is first sent.
	Hold Kind = "hold"
	Lift Kind = "lift"
	// Answered is the answer to the order ID. For a hold, Position is Away if it says that a switch had closed.
	Answered Kind = "answered"
)
