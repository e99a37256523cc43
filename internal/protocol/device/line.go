package device

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Line is a Relay that is dialled only for a command, as a relay with two nodes is.
type Line interface {
	Relay
	// HangUp ends the connection, and does not block. A command that is under way still gets its answer.
	HangUp()
	// RedialUntil says how long a connection that is lost may be made again. After that, commands fail until it gives a later time.
	RedialUntil(last node.Time)
}
