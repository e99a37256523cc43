package gateway

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// uncountedFact identifies the inverter whose countdown always reads 0. A next life would otherwise take its limit for the owner's.
const uncountedFact node.Fact = "no_countdown"

// rememberCountdown follows each reading.
func (s *SiteDriver) rememberCountdown() {
	if identity := s.trials.identity; s.inverter.LacksCountdown() && s.uncounted != identity {
		s.uncounted = identity
		s.host.Post(func(node.Time) { s.host.Memory.Set(uncountedFact, identity) })
	}
}
