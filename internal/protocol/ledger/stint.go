package ledger

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Stint counts the times that one of a relay's two nodes has begun to serve it. The first node has the odd ones.
type Stint uint64

// Node is the one that serves a relay. With no stint that is its first, once it has one or needs none.
func (s Stint) Node(zone, relay int) node.ID {
	if s != 0 && s%2 == 0 {
		return node.Standby(zone, relay)
	}
	return node.Relay(zone, relay)
}

// Stints has each relay's present one, up to the last relay that has any.
type Stints []Stint

// Of is a relay's, or 0.
func (s Stints) Of(relay int) Stint {
	if relay >= len(s) {
		return 0
	}
	return s[relay]
}

// With returns a copy in which a relay has another.
func (s Stints) With(relay int, stint Stint) Stints {
	with := make(Stints, max(len(s), relay+1))
	copy(with, s)
	with[relay] = stint
	for len(with) > 0 && with[len(with)-1] == 0 {
		with = with[:len(with)-1]
	}
	return with
}
