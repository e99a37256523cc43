package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Once is an accident, and twice is a habit. A spell of lateness, as when a machine starts, is allowed for only
// while it lasts. Lateness that comes back, as on a thin link or a crowded core, is allowed for between spells too.
// The start of a term or of an agent is a busy moment that says little about the rest, so it makes no habit.

const (
	// A spell is over once nothing has been a spellShare of its worst for calmAfter.
	calmAfter, spellShare = 500 * time.Millisecond, 4
	habitHalfLife         = 30 * time.Second
	longestLag            = 150 * time.Millisecond
)

// lateness is how late a leader can be, and yet alive.
type lateness struct {
	// spell is the worst of the newest spell, which was last felt at felt. telling is the worst of it that may make a habit.
	spell, telling time.Duration
	felt           node.Time
	// once is the worst of the earlier spells, and twice the worst that two spells have had.
	once, twice fading
}

// note takes in how late something has been.
func (l *lateness) note(now node.Time, late time.Duration, telling bool) {
	if now > l.felt+calmAfter {
		l.once.raise(l.felt, l.telling)
		l.spell, l.telling = 0, 0
	}
	late = min(late, longestLag)
	if late*spellShare >= l.spell {
		l.spell, l.felt = max(l.spell, late), now
	}
	if telling {
		l.telling = max(l.telling, late)
		l.twice.raise(now, min(late, l.once.at(now)))
	}
}

// regret takes in lateness that has cost an election. What was not allowed for counts as a habit at once.
func (l *lateness) regret(now node.Time, late time.Duration) {
	l.twice.raise(now, l.twice.at(now)+min(late, longestLag)-l.allowed(now))
}

// allowed is how late the leader may be now.
func (l *lateness) allowed(now node.Time) time.Duration {
	if now > l.felt+calmAfter {
		return l.twice.at(now)
	}
	return max(l.spell, l.twice.at(now))
}

// fading is a peak that halves in each habitHalfLife.
type fading struct {
	peak  time.Duration
	since node.Time
}

func (f *fading) at(now node.Time) time.Duration {
	age := now - f.since
	halved := f.peak >> (age / habitHalfLife)
	return halved - halved/2*(age%habitHalfLife)/habitHalfLife
}

func (f *fading) raise(now node.Time, to time.Duration) {
	if to >= f.at(now) {
		f.peak, f.since = to, now
	}
}
