package relay

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// wear keeps a relay within its dwell time and daily budget. Only moves down are optional.
type wear struct {
	// switches holds the times of the last day's changes, if there is a budget.
	switches []node.Time
	// rememberAt is when their ages are next stored.
	rememberAt node.Time
	// leftOn is the group last seen, so that a change while no node ran is counted too.
	leftOn plan.Group
}

// The memory has the number of changes in each of the last hours. Time in which no node runs does not age them.
const hoursKept = 25

const groupFact node.Fact = "last_group"

func hourFact(hours int) node.Fact { return node.Fact(fmt.Sprint("switches_hours_ago_", hours)) }

func (w *wear) recall(now node.Time, spec *Spec, memory *node.Memory) {
	w.leftOn = plan.Group(memory.Get(groupFact))
	for hours := hoursKept - 1; hours >= 0 && spec.DailySwitches > 0; hours-- {
		for range min(memory.Get(hourFact(hours)), uint64(spec.DailySwitches)) {
			w.count(now-time.Duration(hours)*time.Hour, spec)
		}
	}
}

func (w *wear) remember(now node.Time, spec *Spec, memory *node.Memory) {
	if spec.DailySwitches == 0 {
		return
	}
	if memory.Set(groupFact, uint64(w.leftOn)); now < w.rememberAt {
		return
	}
	var counts [hoursKept + 1]uint64
	for _, at := range w.switches {
		counts[min((now-at)/time.Hour, hoursKept)]++
	}
	for hours := range hoursKept {
		memory.Set(hourFact(hours), counts[hours])
	}
	w.rememberAt = now + time.Minute
}

func (w *wear) count(now node.Time, spec *Spec) {
	if spec.DailySwitches > 0 {
		w.switches = append(w.switches[max(0, len(w.switches)-spec.DailySwitches):], now)
		w.rememberAt = 0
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
