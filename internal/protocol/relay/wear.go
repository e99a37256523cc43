package relay

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// wear keeps a relay within its dwell time and daily budget. Only moves down are optional.
type wear struct {
	// switches holds the times of the last day's changes, if there is a budget.
	switches []node.Time
	// rememberAt is when their ages are next stored.
	rememberAt node.Time
	// hourEnd is when the present hour of the node's running time ends.
	hourEnd node.Time
	// leftOn is the group last seen, so that a change while no node ran is counted too.
	leftOn plan.Group
	// A move down is booked on the disk from bookedAt, by the write that is numbered booking.
	bookedAt node.Time
	booking  uint64
}

// The memory has the number of changes in each of the last hours. Time in which no node runs does not age them.
const hoursKept = 25

// movingFact is set from before a move down until that has been counted. A node that dies meanwhile sees neither it nor its fallback.
const groupFact, movingFact node.Fact = "last_group", "moving_down"

// bookedFor outlasts a slow disk, and the leader's next try.
const bookedFor = 10 * time.Second

// minutesFact is how much of the present hour has run.
const minutesFact node.Fact = "minutes_of_hour"

func hourFact(hours int) node.Fact { return node.Fact(fmt.Sprint("switches_hours_ago_", hours)) }

func (w *wear) recall(now node.Time, spec *Spec, memory *node.Memory) {
	w.leftOn = plan.Group(memory.Get(groupFact))
	w.hourEnd = now + time.Hour - time.Duration(memory.Get(minutesFact)%60)*time.Minute
	for hours := hoursKept - 1; hours >= 0 && spec.DailySwitches > 0; hours-- {
		for range min(memory.Get(hourFact(hours)), uint64(spec.DailySwitches)) {
			w.count(min(now, w.hourEnd-1-time.Duration(hours)*time.Hour), spec)
		}
	}
	if memory.Get(movingFact) != 0 {
		w.countUnseen(now, spec, memory)
	}
}

// book stores that a move down is coming, and returns when it may be made, or refused for now.
func (w *wear) book(now node.Time, spec *Spec, memory *node.Memory) node.Time {
	if spec.DailySwitches > 0 && w.booking == 0 {
		memory.Set(movingFact, 1)
		w.bookedAt, w.booking = now, memory.Next()
	}
	if w.booked(spec, memory) {
		return now
	}
	return w.bookedAt + storeWait
}

func (w *wear) booked(spec *Spec, memory *node.Memory) bool {
	return spec.DailySwitches == 0 || w.booking != 0 && (memory.Kept() || memory.Last() >= w.booking)
}

func (w *wear) unbook(memory *node.Memory) {
	w.booking = 0
	memory.Set(movingFact, 0)
}

func (w *wear) remember(now node.Time, spec *Spec, memory *node.Memory) {
	if spec.DailySwitches == 0 {
		return
	}
	if memory.Set(groupFact, uint64(w.leftOn)); now < w.rememberAt {
		return
	}
	for now >= w.hourEnd {
		w.hourEnd += time.Hour
	}
	if len(w.switches) > 0 {
		memory.Set(minutesFact, uint64((now+time.Hour-w.hourEnd)/time.Minute))
	}
	var counts [hoursKept + 1]uint64
	for _, at := range w.switches {
		counts[min((w.hourEnd-1-at)/time.Hour, hoursKept)]++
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

// mayHaveLapsed reports whether a selection that is not shown has had the time to take effect, and to run out.
func (s *state) mayHaveLapsed(now node.Time, w *write) bool {
	wears := s.spec.Dwell > 0 || s.spec.DailySwitches > 0
	return wears && w.Op == device.Select && s.spec.leases(w.Group) && s.Group == s.spec.Default && now >= w.sent+node.AtLeast(s.spec.Timeout)
}

// countUnseen takes a move down, and its fallback, to have been made.
func (w *wear) countUnseen(now node.Time, spec *Spec, memory *node.Memory) {
	w.count(now, spec)
	w.count(now, spec)
	w.unbook(memory)
}
