package dnp3

import (
	"errors"
	"time"
)

// longestBoot is for how long after a restart an outstation may refuse what it will later give.
const longestBoot = 5 * time.Minute

// Kinds is a set of kinds of point. It may be stored.
type Kinds uint64

// outlastedBoot is no kind. It is set once an outstation has refused flags for longer than any boot, until it restarts or gives them.
const outlastedBoot Kinds = 1 << 63

func (k Kind) bit() Kinds { return 1 << k }

// learnFlags takes in a reading: the kinds that had flags on every point, and those that did not.
// Flags that stay away for longer than any boot are forgotten, since the outstation has been replaced or set up anew.
func (m *Master) learnFlags(with, without Kinds) {
	given := m.options.Flagged
	m.unflagged = without
	*given |= with
	if m.takes == withFlags {
		*given &^= outlastedBoot
	}
	switch {
	case *given&without == 0:
		m.flagsMissed = time.Time{}
	case m.flagsMissed.IsZero():
		m.flagsMissed = time.Now()
	case time.Since(m.flagsMissed) > longestBoot:
		*given &^= without
	}
}

// refusals is when an outstation that refuses flags was asked for them. It may only be booting.
type refusals struct {
	// booted is when it last showed a restart, or began to refuse flags: its restart may have gone unseen.
	booted, asked time.Time
	// takes is how long its last read took.
	takes time.Duration
}

// needsFlags reports whether a value of some kind counts only with its flags.
func (m *Master) needsFlags(kinds Kinds) bool {
	return !m.options.Unflagged || *m.options.Flagged&kinds != 0
}

func (m *Master) refusesFlags() bool { return m.takes != withFlags && m.unflagged != 0 }

// asksAtEachReading reports whether a reading is worthless without flags, or a boot may be about to end and bring them.
func (m *Master) asksAtEachReading() bool {
	mayBeBooting := *m.options.Flagged&outlastedBoot == 0 || m.showsNewRestart()
	return m.refusesFlags() && (mayBeBooting || m.needsFlags(m.unflagged))
}

// showsNewRestart reports whether the last response has a restart indication that has yet to be dealt with.
func (m *Master) showsNewRestart() bool { return m.indications&restarted != 0 && m.clearPause == 0 }

// FlagsDue reports whether it is time for AskForFlags. That comes ever more seldom.
func (m *Master) FlagsDue() bool {
	r := &m.refusals
	wait := max(time.Second, min(r.asked.Sub(r.booted), 1000*r.takes))
	return m.refusesFlags() && !m.asksAtEachReading() && time.Since(r.asked) >= wait
}

// AskForFlags finds out whether an outstation that has refused flags now gives them. Call it while nothing waits for a reading.
func (m *Master) AskForFlags(points ...Point) error {
	_, err := m.fetchFlags(points)
	if errors.Is(err, errRejected) {
		return nil
	}
	if err == nil {
		m.options.Notify(nil) // they may put the last reading in doubt
	}
	return err
}

func (m *Master) fetchFlags(points []Point) ([]byte, error) {
	m.refusals.asked = time.Now()
	body, err := m.fetch(points, withFlags)
	if !errors.Is(err, errRejected) {
		m.takes = withFlags
	} else if time.Since(m.refusals.booted) > longestBoot {
		*m.options.Flagged |= outlastedBoot
	}
	return body, err
}
