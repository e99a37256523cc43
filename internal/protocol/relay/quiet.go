package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A quiet relay reports its own changes over a link that is paid for by the byte. Its node reads it after each report, for each
// grant that is not routine, and otherwise seldom. zone/quiet.go is the other half.

// restsUntil puts off a reading that only the clock calls for. A quiet relay that is picked up, a person's or out of reach
// is left for as long as it has been so, and soon costs no more than an idle one. A rollout needs readings at once.
func (s *state) restsUntil(due node.Time) node.Time {
	if !s.spec.Quiet() || s.fenced || due <= s.sent {
		return due
	}
	longest := s.spec.Watch
	if s.readable && s.Group == s.base && !s.Local && !s.PickedUp && !s.unwritable() {
		return s.sent + longest // nothing waits for its next change
	}
	if s.doubt == device.WrongStamp {
		longest = min(longest, watchInterval) // somebody is about to load it, and settings may change with no event
	}
	return min(max(due, s.sent+(s.sent-s.changedAt)), s.sent+longest)
}

// noteChange takes in an answer, before the rest of the state does.
func (s *state) noteChange(now node.Time, a device.Answer) {
	if (a.Reading != nil) != s.readable || (a.Reading != nil && *a.Reading != s.Reading) {
		s.changedAt = now
	}
}

// followed reports whether a quiet relay's events show that nobody has been at it, and nothing moved it, since its last reading.
func (s *state) followed(now node.Time, a device.Answer) bool {
	unchanged := a.Reading != nil && a.Reading.Group == s.Group && !gap{s, a.Reading}.unwatched()
	return s.spec.Quiet() && s.readable && unchanged && now-s.asked <= node.MeteredSilence
}

// spared reports whether a grant that has caused no write may be answered from the last reading.
func (s *state) spared(g *wire.Grant) bool { return s.spec.Quiet() && g.Routine }

// outdated reports whether a quiet relay must be read before an operator is told what it shows.
func (s *state) outdated(now node.Time) bool {
	return s.spec.Quiet() && s.readable && now-s.asked >= longestUnwatched
}

// longestReading outlasts a modem's waking. Unless the relay is quiet, it leaves time to show a dead link in about 3 s, whatever the gateway's timeout.
func (s *Spec) longestReading() time.Duration {
	if s.Quiet() {
		return device.QuietAnswer
	}
	return 2 * time.Second
}

// blind reports whether nothing bounds the age of the last reading.
func (s *state) blind() bool { return s.unvouched && s.spec.Lag == 0 }
