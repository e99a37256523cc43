// Package live audits a deployed cluster from outside. It starts each node as a process, and is
// everything around them: relays, inverters, the network, the API's clients and the failures.
package live

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// world puts all that happens into one order. Devices' timers are worked out when anything is
// next written, and stamped with their due time, so a starved audit cannot make them late.
//
// The audit's devices work out their timers to the instant, however late they run.
// A failure within 15 s of a stall of the audit itself names that stall, and still counts.
//
//reference:audit What a check allows
type world struct {
	mu     sync.Mutex
	start  time.Time
	now    time.Duration
	timers []*timer
	// soonest is no later than any timer is due.
	soonest time.Duration
	out     *json.Encoder
	err     error
}

// timer runs while due is above 0.
type timer struct {
	due  time.Duration
	fire func()
}

// do runs an act with the world up to date, and to itself.
func (w *world) do(act func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Since(w.start)
	for w.soonest <= now {
		next := &timer{due: spec.Never}
		for _, t := range w.timers {
			if t.due > 0 && t.due < next.due {
				next = t
			}
		}
		if w.soonest = next.due; next.due <= now {
			w.now, next.due = next.due, 0
			next.fire()
		}
	}
	w.now = now
	act()
}

// set starts a timer, inside do.
func (w *world) set(t *timer, due time.Duration) { t.due, w.soonest = due, min(w.soonest, due) }

// write is for use inside do.
func (w *world) write(e diary.Entry) {
	e.T = w.now
	if err := w.out.Encode(e); err != nil {
		w.err = err
	}
}

func (w *world) note(e diary.Entry) { w.do(func() { w.write(e) }) }

func (w *world) newTimer(fire func()) *timer {
	t := &timer{fire: fire}
	w.do(func() { w.timers = append(w.timers, t) })
	return t
}

func bit(on bool) int {
	if on {
		return 1
	}
	return 0
}
