package link

import (
	"math/bits"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// peer is what a link remembers of one other node.
type peer struct {
	plan [planBytes]byte
	id   node.ID
	// secrets are those shared with it, as of the keys' generation.
	secrets    []secret
	generation uint64
	sent       uint64
	repeats    [sizes]repeats
	drip       drip
	sentAt     node.Time
	knocks     knocks
	copies     copies

	// boot was first heard from at met.
	boot                uint64
	met                 node.Time
	stamp, stampArrived node.Time
	seen                window
	parts               [sizes]assembly
	trips               RoundTrips
	// echoed is the latest of this node's stamps that it has sent back.
	echoed, nextRefusal node.Time
	// Until briefsDoubted, a brief datagram may be the copy of one that could not be read.
	briefsDoubted node.Time
}

func (p *peer) meet(now node.Time, boot uint64) {
	if p.boot != 0 {
		p.copies.replace(p.boot, boot)
	}
	p.boot, p.met, p.seen, p.parts = boot, now, window{}, [sizes]assembly{}
}

// header starts that of a datagram for the boot that was last heard, if any.
func (p *peer) header(now node.Time) header {
	if p.boot == 0 {
		return header{stamp: now}
	}
	return header{stamp: now, toBoot: p.boot, echo: p.stamp, held: now - p.stampArrived}
}

// window admits each counter once, and none that is 64 or more behind the highest.
type window struct{ highest, below uint64 }

func (w *window) admit(counter uint64) bool {
	if counter > w.highest {
		w.below <<= counter - w.highest
		w.highest = counter
	}
	bit := uint64(1) << (w.highest - counter)
	fresh := bit&^w.below != 0
	w.below |= bit
	return fresh
}

// gaps counts the runs of counters that are missing between two of the last 32.
func (w *window) gaps() int { return bits.OnesCount32(uint32(^w.below & (w.below >> 1))) }

// RoundTrips keeps a median, which a peer's pause does not move as it would a mean.
type RoundTrips struct {
	last     [5]time.Duration
	count    int
	median   time.Duration
	shortest Shortest
}

// Sample takes in a trip, and returns how long the trip spent in queues, or Untimed.
func (r *RoundTrips) Sample(sinceEcho, held time.Duration) time.Duration {
	if held > 250*time.Millisecond {
		return Untimed // drift over the wait would swamp the trip
	}
	r.last[r.count%len(r.last)] = max(0, sinceEcho-held)
	r.count++
	sorted, n := r.last, min(r.count, len(r.last))
	slices.Sort(sorted[:n])
	r.median = sorted[(n-1)/2]
	return r.shortest.Excess(max(0, sinceEcho-held))
}

// Measured reports whether there has been any.
func (r *RoundTrips) Measured() bool { return r.count > 0 }

// Median is the typical one lately, or 0 before any.
func (r *RoundTrips) Median() time.Duration { return r.median }

// Least is the least of the last few, or 0 before any.
func (r *RoundTrips) Least() time.Duration {
	if r.count == 0 {
		return 0
	}
	return slices.Min(r.last[:min(r.count, len(r.last))])
}
