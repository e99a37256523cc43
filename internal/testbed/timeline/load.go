package timeline

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// loadDice names the draws of loads, which change no other draw.
const loadDice = -40

// Load is the share of its time that a process takes itself to be at work, at a time.
func (t *Timeline) Load(process node.ID, at time.Duration) float64 {
	s := t.Scenario
	if s.LoadSpell == 0 {
		return s.Load
	}
	return s.Load * Dice(s.Seed).For(loadDice).For(int(process)).For(int(at/s.LoadSpell)).share()
}
