package search

import "time"

// holdsOtherSettings has relays show another plan's stamp, for long enough that their zones must end every lease, or else amid other failures.
// Their nodes may then fall silent, and the leaders that heard them die.
func (s *script) holdsOtherSettings() {
	at := s.span(time.Millisecond, 2*time.Second)
	s.event(0, s.rough, "churn", "rate = 5")
	const sameRelays = "count = %d\ndraw = 90"
	count := oneOf(s.Rand, 1, 1, s.count())
	s.event(at, s.rough-at, "wrong_settings", sameRelays, count)
	if silent := at + 8*time.Second; s.chance(0.5) {
		s.event(silent, s.rough, oneOf(s.Rand, "kill", "partition"), "target = \"relay\"\n"+sameRelays, count)
		s.event(silent+s.blink(), time.Second, "kill", "target = \"leader\"\ncount = 100")
	}
	for at := time.Second; s.modal && at+3*time.Second < s.rough; at += 6 * time.Second {
		s.event(at, 3*time.Second, "mode", "name = \"fast-trip\"")
	}
	for range oneOf(s.Rand, 0, 0, 3) {
		s.hit(s.moment(), s.length(), oneOf(s.Rand, "kill", "pause", "partition"), oneOf(s.Rand, "relay", "leader"))
	}
}
