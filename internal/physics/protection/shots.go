package protection

import "math"

// Longest is the most that any shot may take at steady currents, on the slowest edge of its band.
func (s *Settings) Longest(c Currents) (seconds float64) {
	edge := s.Slowest()
	for trips := range s.FastShots() + 1 {
		seconds = max(seconds, new(edge.Shot(trips)).Time(c))
	}
	return seconds
}

// Shortest is the least that any shot after some trips may take, on the fastest edge.
func (s *Settings) Shortest(c Currents, after int) float64 {
	edge, seconds := s.Fastest(), math.Inf(1)
	for trips := after; trips <= s.FastShots(); trips++ {
		seconds = min(seconds, new(edge.Shot(trips)).Time(c))
	}
	return seconds
}
