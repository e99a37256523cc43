package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A question that has no answer is repeated. The process counts those probes rather than time, so that its own delays are not
// held against the peer. They take a round trip and a half, and 1.6 times the lateness that it allows for, or the grace if that is more.
//
// A loop often stalls while the rest of its process runs: it has no core, or one long piece of work. Hundreds of elections would only add
// to the load that caused that. So a loop is waited for while its process is heard, and only a silence of all its loops counts as lateness.
//
// A busy loop is late with each of its probes. So once one loop has found a whole process silent, the others stop at their next.
//
// None of this bears on safety: it only says when nodes stop relying on the beat.

const (
	probesToSilence = 7
	leastProbeGap   = time.Millisecond
	leastBriskGap   = 8 * time.Millisecond
	// leastRepair is the soonest that something is sent again for want of an answer.
	leastRepair = 30 * time.Millisecond
	// slight is a delay that the probes cover anyway.
	slight = 6 * time.Millisecond
	// settledAfter is how long the start of a process keeps it busy.
	settledAfter = time.Second
	// longestTrip bounds every wait that follows the round trip, since a datagram that waited out a pause measures that.
	longestTrip = 5 * time.Second
	// longestStall is how long one loop of a calm process is waited for. An election after that still keeps P4.
	longestStall = 300 * time.Millisecond
)

// RepairAfter is how long to wait for an answer, on a link with some round trip, before asking again.
func RepairAfter(trip time.Duration) time.Duration { return max(leastRepair, trip/2) }

// BriskGap is the time between questions while relays move.
func BriskGap(trip time.Duration) time.Duration {
	return min(RepairAfter(trip), max(leastBriskGap, trip))
}

// detector finds that a loop has fallen silent. One that has never been heard is silent.
type detector struct {
	met    node.Time
	silent bool
	// The peer was last heard at heard, and has owed an answer since asked, unless that is 0.
	heard, asked, probed node.Time
	probes               int
	// remote is the peer's process, once it has been heard.
	remote *remote

	trips   link.RoundTrips
	guessed time.Duration
	// queued is how long the last beat waited on its way, and stalled when the last long stall ended.
	queued  time.Duration
	stalled node.Time
	// warned is set while a node of the peer says that its beats may have to queue.
	warned   bool
	lateness lateness
	// stalls is its process's, while only one node watches the peer.
	stalls *stalls
}

func newDetector(now node.Time) detector { return detector{met: now, silent: true} }

func (d *detector) guess(trip time.Duration) { d.guessed = trip }

func (d *detector) trip() time.Duration {
	if d.trips.Measured() {
		return min(longestTrip, d.trips.Median())
	}
	return d.guessed
}

func (d *detector) ask(now node.Time) {
	if d.asked == 0 {
		d.asked = now
	}
}

// excuse forgets a question whose answer no longer matters.
func (d *detector) excuse() { d.asked, d.probes = 0, 0 }

// allowed is how late the peer may be, and yet alive.
func (d *detector) allowed(now node.Time) time.Duration {
	if d.warned {
		return LongestGrace
	}
	return max(d.stalls.grace(now), d.lateness.allowed(now)*8/5)
}

// probeAt is when the next probe is due.
func (d *detector) probeAt(now node.Time, slack time.Duration) node.Time {
	if d.asked == 0 || d.silent {
		return node.Never
	}
	gap := max(leastProbeGap, (d.trip()/2+d.allowed(now))/probesToSilence)
	if d.probes == 0 {
		return d.asked + d.trip() + slack + gap
	}
	return d.probed + gap
}

// probe counts one that goes out so late, and reports whether it is the last.
func (d *detector) probe(now node.Time, late, stretch time.Duration) bool {
	silence := d.remote.silence(now)
	d.noteDelay(now, min(silence, late)) // the peer's machine is likely to be as busy as this one
	d.probes, d.probed = d.probes+1, now
	onlyStalls := silence < usualGrace && now < d.asked+d.trip()+longestStall+stretch
	d.silent = d.probes >= probesToSilence && !onlyStalls
	if !d.warned && d.remote.judge(d.silent && silence >= usualGrace) {
		d.silent = true
	}
	return d.silent
}

// hear takes in a beat and its round trip, and reports whether the peer had been silent.
func (d *detector) hear(now node.Time, trip, held time.Duration) (wasSilent bool) {
	d.queued = d.trips.Sample(trip+held, held)
	silence := d.remote.hear(now)
	if d.probes > 0 {
		d.noteAnswer(now, min(silence, now-d.asked-d.trips.Least()))
	}
	d.noteDelay(now, min(silence, d.queued))
	wasSilent, d.silent, d.heard = d.silent, false, now
	d.excuse()
	return wasSilent
}

// noteAnswer learns how slow a live peer can be.
func (d *detector) noteAnswer(now node.Time, late time.Duration) {
	switch stalled := late + d.asked - d.heard; { // a stall may have begun at any time since its last word
	case late > usualGrace && stalled >= LongestGrace:
		d.noteStall(now)
	case d.silent && d.asked > d.met+settledAfter:
		d.lateness.regret(now, late)
		d.noteDelay(now, late)
	default:
		d.noteDelay(now, late)
	}
}

// noteDelay takes in how long something has waited for a link or a core.
func (d *detector) noteDelay(now node.Time, delay time.Duration) {
	if delay >= LongestGrace {
		d.noteStall(now)
	} else if delay > slight && now > d.stalled+slight { // or it has waited out that stall
		d.lateness.note(now, delay, now > d.met+settledAfter)
	}
}

func (d *detector) noteStall(now node.Time) {
	d.stalled = now
	d.stalls.note(now)
}
