package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// wear keeps a relay within its dwell time and daily budget. Only moves down are optional.
type wear struct {
	// switches holds the times of the last day's changes, if there is a budget.
	switches []node.Time
}

func (w *wear) count(now node.Time, spec *Spec) {
	if spec.DailySwitches > 0 {
		w.switches = append(w.switches[max(0, len(w.switches)-spec.DailySwitches):], now)
	}
}

// resting reports whether a move down must wait. One is allowed only if the budget would
// also cover climbing back a rung at a time.
func (w *wear) resting(now, since node.Time, spec *Spec) bool {
	for len(w.switches) > 0 && now-w.switches[0] > node.AtMost(24*time.Hour) {
		w.switches = w.switches[1:]
	}
	return now-since < spec.restFor() || spec.DailySwitches > 0 && len(w.switches)+int(spec.Default) > spec.DailySwitches
}
