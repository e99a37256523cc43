package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A loop that is short of processor time still beats, so nobody replaces its leaders. It has to hand their zones over itself.
// One burst fills any loop for a moment, so that goes by a lasting load. The levels lie far apart, so that the zones
// which a loop sheds neither starve their heirs nor come straight back.
//
// Here a load includes the time that a loop waits for a core. Where many loops share few cores, each would otherwise seem to have room.
//
// A loop that is just within its quota looks as light as one with cores to spare. So one that has shed zones asks to be spared
// for a while. Only a loop that is quite full gives it any meanwhile.

const (
	// lastingFor is about how long a change of load takes to count as lasting, and usualFor as usual.
	lastingFor, usualFor = 500 * time.Millisecond, 4 * time.Second
	// A loop is starved from a lasting load of starvedFrom, until its load is light. Zones go home only to a light one.
	starvedFrom, light = 0.8, 0.5
	// An heir's lasting load is lower than the starved loop's by clearGap. Its usual load is under mostForHeir,
	// since loops that share too few cores take turns at looking light.
	clearGap, mostForHeir = 0.2, 0.65
	// shedGap is the time between two zones that one loop sheds, after a burst.
	shedGap = 50 * time.Millisecond
	// A loop is spared for leastSpared after it has shed a zone. That doubles with each relapse, up to mostSpared.
	leastSpared, mostSpared = 30 * time.Second, 10 * time.Minute
)

// lastingLoad follows a loop's load slowly.
type lastingLoad struct {
	share, usual float64
	at           node.Time
}

func (l *lastingLoad) note(now node.Time, load float64) {
	if l.at == 0 {
		l.share, l.usual = load, load
	}
	follow := func(last float64, memory time.Duration) float64 {
		return last + min(1, float64(now-l.at)/float64(memory))*(load-last)
	}
	l.share, l.usual, l.at = follow(l.share, lastingFor), follow(l.usual, usualFor), now
}

// starvation is what a loop knows of its own lack of time.
type starvation struct {
	lasting lastingLoad
	starved bool
	// Zones that somebody waits for have their own pace, and the others wait while that is in use.
	awaited, idle node.Pace
	sparedFor     time.Duration
	sparedUntil   node.Time
}

func (s *starvation) note(now node.Time, load float64) {
	s.lasting.note(now, load)
	s.starved = load >= light && (s.starved || s.lasting.share >= starvedFrom)
}

// Starved reports whether the node's loop has stayed full, and has had no relief since.
func (m *Member) Starved() bool { return m != nil && m.Loop.starvation.starved }

// MayShed reports whether it is the node's turn to offer its zone to a follower, and if so counts that.
func (m *Member) MayShed(awaited bool) bool {
	s, now := &m.Loop.starvation, m.Loop.driver.Now()
	pace := &s.idle
	if awaited {
		pace = &s.awaited
	} else if s.awaited.Low(now, shedGap) {
		return false
	}
	if now < pace.Ready(shedGap) {
		return false
	}
	pace.Spend(now, shedGap)
	return true
}

// Shed says that the node's zone has found an heir.
func (m *Member) Shed() {
	s, now := &m.Loop.starvation, m.Loop.driver.Now()
	if now > s.sparedUntil+2*mostSpared {
		s.sparedFor = 0
	}
	if now >= s.sparedUntil {
		s.sparedFor = min(max(leastSpared, 2*s.sparedFor), mostSpared)
	}
	s.sparedUntil = now + s.sparedFor
}

// HasRoom reports whether the peer's loop is heard, and has clearly more time to spare than this one.
func (w *Watch) HasRoom() bool {
	if !w.Vouched() {
		return false
	}
	peer, own := w.pair.lasting, w.pair.loop.starvation.lasting.share
	isLighter := peer.share < own-clearGap && peer.usual < mostForHeir
	return isLighter && (!w.pair.spared || own >= full)
}

// IsFuller reports whether the peer's loop has clearly less time to spare than this one.
func (w *Watch) IsFuller() bool {
	return w != nil && w.pair.loop.starvation.lasting.share < w.pair.lasting.share-clearGap
}

// Burdened reports whether the peer's loop asks to be spared, or has more than a light load.
// One that is not yet busy passes for light if this loop has no less to do.
func (w *Watch) Burdened() bool {
	if w == nil {
		return false
	}
	share, own := w.pair.lasting.share, w.pair.loop.starvation.lasting.share
	isLight := share < light || (share < busy && share <= own)
	return !isLight || w.pair.spared
}
