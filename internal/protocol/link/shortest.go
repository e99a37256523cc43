package link

import "time"

// creep is the number of round trips over which a Shortest follows a route that has become slower.
const creep = 256

// Shortest is about the least time that a round trip has taken lately.
type Shortest struct {
	Trip     time.Duration
	measured bool
}

// Excess takes in a round trip, and returns how much longer than the shortest it took.
func (s *Shortest) Excess(trip time.Duration) time.Duration {
	if !s.measured {
		s.Trip, s.measured = trip, true
	}
	s.Trip = min(trip, s.Trip+(trip-s.Trip)/creep)
	return trip - s.Trip
}
