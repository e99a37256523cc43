package device

// Line is a Relay that is dialled only for a command, as a relay with two nodes is.
type Line interface {
	Relay
	// HangUp ends the connection, and does not block. A command that is under way still gets its answer.
	HangUp()
}
