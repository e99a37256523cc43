package pace

import (
	"math/bits"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// longestTick leaves some of longestHold for the epoch that follows it. Each shorter tick is half of another,
	// so zones whose ticks differ still meet.
	longestTick = 16 * leastGap
	// A process that is at work for calmLoad of its time has the shortest tick, and each loadStep more doubles it.
	calmLoad, loadStep = 0.15, 0.05
	// From heavyLoad it has the longest tick, until its load is below easedLoad. That tick takes up to a third off the load,
	// and would otherwise end for that very reason.
	heavyLoad, easedLoad = calmLoad + 4*loadStep, 0.2
	// stagger is the golden section of the longest tick, so its multiples are spread evenly.
	stagger = longestTick * 618 / 1000
)

// lane is the slow lane. It cuts time into ticks, in each of which a zone does one round of the work that moves no relay.
// So a quiet zone does not wait, however busy its neighbours are. The zones of a substation hear the same changes, and tick
// together so as to share their packets and syncs. Other substations tick at other times, or they would all fill the cores at once.
type lane struct {
	phase time.Duration
	// tick is 0 while the process is calm and nothing queues.
	tick time.Duration
	// busy says that the process's load asks for a tick, and not only a queue.
	busy bool
	// longest is set from heavyLoad until easedLoad.
	longest bool
}

func newLane(substation int) lane {
	return lane{phase: time.Duration(substation) * stagger % longestTick}
}

// fit sets the tick by the process's load, or by what a queue asks for if that is more. A slow link's round trip leaves less time to wait in.
func (l *lane) fit(load float64, queued, trip time.Duration) {
	l.longest = load >= heavyLoad || (l.longest && load >= easedLoad)
	var loaded time.Duration
	if l.longest {
		loaded = longestTick
	} else if load >= calmLoad {
		loaded = leastGap << int((load-calmLoad)/loadStep)
	}
	loaded = min(loaded, longestHold-2*trip)
	l.tick, l.busy = 0, loaded >= leastGap
	if wanted := min(max(loaded, queued), longestTick); wanted >= leastGap {
		l.tick = leastGap << (bits.Len64(uint64(wanted/leastGap)) - 1)
	}
}

// after is when the tick ends in which a round was done.
func (l *lane) after(round node.Time) node.Time {
	if l.tick == 0 {
		return round
	}
	return round + l.tick - (round+l.phase)%l.tick
}
