package study

// Mixture is a running part in the middle of a change of plan. Some of its relays are their old selves and the rest their new:
// a relay's type, direction, shots and breaker change as it is loaded.
type Mixture struct {
	*Study
	// Old and New say which defaults each of Part.Relays can have. One that stays the same device can have either.
	Old, New []bool
}

// Without is Study.Without.
func (m Mixture) Without(dropped func(transfer int) bool) Mixture {
	m.Study = m.Study.Without(dropped)
	return m
}
