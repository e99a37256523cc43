package replica

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// All the leaders of a server share its disk, so one slow write could start a thousand elections. A leader makes way
// soon only if another would do better, and otherwise only once its disk has shown that it stays slow.

const (
	// slowDisk is how far a leader's writes may lag a majority's.
	slowDisk = 300 * time.Millisecond
	// longestHang is how long a write may take where an election would only be in the way.
	longestHang = 5 * time.Second
)

// hasUnfitDisk leaves out a disk that hangs with all the others': nobody would do better.
func hasUnfitDisk(r *Replica, now node.Time) bool {
	w := &r.writer
	return w.failing || (w.writing && (lagsTheOthers(r, now) || holdsUpTheOthers(r, now)))
}

// lagsTheOthers reports whether a majority has long gone on without the write under way. That holds nothing up, whereas an
// election would delay a change of mode or a takeover. A process that is behind hears of its writes late, so it has longer.
func lagsTheOthers(r *Replica, now node.Time) bool {
	lag := now - r.writer.outvoted - r.member.Stretch()
	if r.writer.outvoted == node.Never || lag <= slowDisk {
		return false
	}
	if head := r.Head(); head.Modes.Phase != node.Closed || len(head.Withheld) > 0 {
		return lag > longestHang
	}
	repeated := r.writer.lagged || r.writer.dirty // the last write was late too, or the next already is
	return repeated || lag > leastHang
}

// holdsUpTheOthers reports whether an entry that a follower has signed has long waited for this leader's disk.
// If too few of the others show signs of life, any heir would most likely need that disk too.
func holdsUpTheOthers(r *Replica, now node.Time) bool {
	if r.flight == nil || r.flight.outrun == node.Never {
		return false
	}
	overdue := now - r.flight.outrun - r.writer.patience(now)
	if overdue <= 0 {
		return false
	}
	alive := 0
	for _, id := range r.others {
		if r.presences.lastSign(id) > r.flight.outrun {
			alive++
		}
	}
	return alive >= node.Majority(r.agents) || overdue > longestHang
}
