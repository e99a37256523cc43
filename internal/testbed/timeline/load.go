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
	if t.starves(process, at) {
		return 1
	}
	if s.LoadSpell == 0 {
		return s.Load
	}
	return s.Load * Dice(s.Seed).For(loadDice).For(int(process)).For(int(at/s.LoadSpell)).share()
}

// Backlog is how long a datagram that is sent at a time waits for its process. The checker does not allow for it, so it leaves P4 in reach.
func (t *Timeline) Backlog(process node.ID, at time.Duration) time.Duration {
	if t.starves(process, at) {
		return 15 * time.Millisecond
	}
	return 0
}

// starves reports whether a process has agents, and it is their server's turn.
func (t *Timeline) starves(process node.ID, at time.Duration) bool {
	const turns = 6 // more than the servers, so that some spells starve none
	s := t.Scenario
	if s.StarvedSpell == 0 || process.Role() != node.RoleAgent {
		return false
	}
	return process.Index() == int(turns*Dice(s.Seed).For(loadDice).For(0).For(int(at/s.StarvedSpell)).share())
}
