package figures

import (
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// SwitchTally sums up the changes of one cause.
type SwitchTally struct {
	// Sizes counts them by the number of relays moved.
	Sizes map[int]int
	report.Switches
}

// Add takes in more changes.
func (t *SwitchTally) Add(other *SwitchTally) {
	if t.Sizes == nil {
		t.Sizes = map[int]int{}
	}
	for size, count := range other.Sizes {
		t.Sizes[size] += count
		t.Count, t.RelaysMax = t.Count+count, max(t.RelaysMax, size)
	}
	t.WavesMax, t.LeaseWaves = max(t.WavesMax, other.WavesMax), max(t.LeaseWaves, other.LeaseWaves)
	t.LeftBehindMax = max(t.LeftBehindMax, other.LeftBehindMax)
}

func (t *SwitchTally) report() report.Switches {
	for rank := (t.Count + 1) / 2; rank > 0; rank -= t.Sizes[t.RelaysP50] {
		t.RelaysP50++
	}
	return t.Switches
}
