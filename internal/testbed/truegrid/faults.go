package truegrid

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Breaker is the time from a trip until the current stops.
//
// A fuse stops the current when it operates, and a breaker 60 ms after its relay does. The report's times add those 60 ms to
// both.
//
//reference:testbed The grid and its devices
const Breaker = 60 * time.Millisecond

const (
	// deadTime is how long a breaker stays open once the fault is gone.
	deadTime = 100 * time.Millisecond
	// longestFault ends a fault that no relay clears, as the transformer's protection would.
	longestFault = 6 * time.Second
	// An aimed fault strikes within aimWindow of a change of group, while the relay is blind.
	// Most come early in it, since on real processes the news of the change takes time too.
	aimWindow = 4 * time.Millisecond
	// switchingTime lets a node try its switch again, so that a queue of faults cannot hold it for ever.
	switchingTime = 300 * time.Millisecond
	// mostWaiting bounds the faults that queue for one busbar. More are dropped.
	mostWaiting = 16
)

// faults lets one short circuit burn at a time.
type faults struct {
	count   int
	waiting []*waitingFault
	burning *burningFault
	// yield is set when a fault has kept a switch from moving. The next then waits until quietUntil.
	yield      bool
	quietUntil time.Duration
}

type waitingFault struct {
	*timeline.Fault
	ready bool
	// below is the relay that it was aimed at, if it has been.
	below *relay
	// tell is set in a drill.
	tell func(string)
}

type burningFault struct {
	fault.Fault
	number, section, zone int
	// path holds the relays from the fault up to the source. Next to an island's battery there are none.
	path     []*relay
	recorded bool
	struck   time.Duration
	tell     func(string)
}

func (g *Grid) calm() bool { return g.faults.burning == nil && len(g.tripped) == 0 }

// A substation has one fault at a time, and the next waits until every relay has dropped out. Up to 16 more wait, and any
// beyond those are dropped.
//
//reference:testbed The grid and its devices
func (g *Grid) await(f *timeline.Fault) {
	if len(g.faults.waiting) == mostWaiting {
		return
	}
	w := &waitingFault{Fault: f, ready: f.Patience == 0}
	g.faults.waiting = append(g.faults.waiting, w)
	if !w.ready {
		g.timers.Add(g.now+f.Patience, func() { w.ready = true })
	}
}

func (g *Grid) aimAt(r *relay) {
	if !g.calm() || slices.ContainsFunc(g.faults.waiting, func(w *waitingFault) bool { return w.below != nil }) {
		return
	}
	if i := slices.IndexFunc(g.faults.waiting, func(w *waitingFault) bool { return w.Patience > 0 }); i >= 0 {
		w := g.faults.waiting[i]
		w.below = r
		g.timers.Add(g.now+time.Duration(w.Lag*w.Lag*float64(aimWindow)), func() { w.ready = true })
	}
}

// strike starts the first fault that is ready, if the busbar is free.
func (g *Grid) strike() {
	i := slices.IndexFunc(g.faults.waiting, func(w *waitingFault) bool { return w.ready })
	pausing := g.faults.yield || g.now < g.faults.quietUntil
	// The promises assume that a relay drops out between faults.
	if i < 0 || !g.calm() || pausing || slices.ContainsFunc(g.relays, func(r relay) bool { return r.pickedUp && !r.stirred() }) {
		return
	}
	w := g.faults.waiting[i]
	g.faults.waiting = slices.Delete(g.faults.waiting, i, i+1)
	f := g.place(w)
	if f == nil {
		return
	}
	g.faults.count++
	f.number, f.struck, f.tell = g.faults.count, g.now, w.tell
	for s := &g.tree.Sections[f.section]; s.Relay != grid.None; s = &g.tree.Sections[s.Parent] {
		f.path = append(f.path, g.relay(s.Relay))
	}
	g.faults.burning, g.stale = f, true
	g.timers.Add(g.now+longestFault, func() {
		if g.faults.burning == f {
			g.clear("no breaker opened")
		}
	})
}

func (g *Grid) relay(index int) *relay { return &g.relays[grid.Local(g.part.Relays, index)] }

func (g *Grid) openBreaker(r *relay) {
	if slices.Contains(g.tripped, r) {
		return
	}
	g.tripped, g.stale = append(g.tripped, r), true
	if f := g.faults.burning; f == nil {
		g.reclose()
	} else {
		g.isolate(f, "")
	}
}

// clear ends the fault. Inverters behind the open breaker leave with it.
func (g *Grid) clear(how string) {
	f := g.faults.burning
	g.out.Add(&history.Record{At: g.now, Kind: history.Cleared, ID: f.number, Zone: f.zone, Text: how})
	if f.tell != nil {
		f.tell(g.describe(f, how))
	}
	g.faults.burning, g.stale = nil, true
	g.solve() // the relays drop out, even if the next fault strikes at once
	g.reclose()
}

// Every fault is gone once it has no source. So a recloser uses only its first shot, and every relay resets at dropout.
//
//reference:testbed The grid and its devices
func (g *Grid) reclose() {
	g.timers.Add(g.now+deadTime, func() {
		if g.faults.burning == nil {
			if g.tripped, g.stale = nil, true; g.faults.yield {
				g.faults.yield, g.faults.quietUntil = false, g.now+switchingTime
				g.timers.Add(g.faults.quietUntil, func() {})
			}
			for _, t := range g.switches {
				if t.stopped { // a battery starts its island again
					t.stopped = false
					g.arrange()
				}
			}
		}
	})
}
