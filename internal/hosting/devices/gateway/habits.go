package gateway

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Each of these has the identity of the inverter that has shown one of sunspec.Habits, so that no later life has to learn it again.
const (
	uncountedFact node.Fact = "no_countdown"
	keepsTimeFact node.Fact = "keeps_revert_time"
	// readBackFact has Lowest and Highest in place of the identity's last two pairs of bytes.
	readBackFact node.Fact = "limits_read_back"
)

// limitSteps is a limit of 1 in readBackFact.
const limitSteps = 10_000

type habits map[node.Fact]uint64

func recallHabits(memory *node.Memory) habits {
	h := habits{}
	for _, fact := range []node.Fact{uncountedFact, keepsTimeFact, readBackFact} {
		h[fact] = memory.Get(fact)
	}
	return h
}

func (h habits) of(identity uint64) sunspec.Habits {
	known := sunspec.Habits{NoCountdown: h[uncountedFact] == identity, KeepsTime: h[keepsTimeFact] == identity}
	if limits := h[readBackFact]; limits>>32 == identity>>32 {
		known.Lowest, known.Highest = float64(limits>>16&0xffff)/limitSteps, float64(limits&0xffff)/limitSteps
	}
	return known
}

// rememberHabits follows each reading.
func (s *SiteDriver) rememberHabits() {
	keep := func(shown bool, fact node.Fact, value uint64) {
		if shown && s.habits[fact] != value {
			s.habits[fact] = value
			s.host.Post(func(node.Time) { s.host.Memory.Set(fact, value) })
		}
	}
	steps := func(limit float64) uint64 { return uint64(math.Round(limit * limitSteps)) }
	identity, shown := s.trials.identity, s.inverter.Habits()
	keep(shown.NoCountdown, uncountedFact, identity)
	keep(shown.KeepsTime, keepsTimeFact, identity)
	keep(!shown.KeepsTime, keepsTimeFact, 0)
	keep(shown.Highest != 0, readBackFact, identity>>32<<32|steps(shown.Lowest)<<16|steps(shown.Highest))
}
