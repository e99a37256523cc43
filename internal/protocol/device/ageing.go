package device

import "time"

// QuietAnswer is how long a quiet relay may take to answer. That outlasts its modem's waking and a lost packet.
const QuietAnswer = 6 * time.Second

// Ageing is why the reading of a relay that is never leased may be up to a minute old. At most one of its times is set.
type Ageing struct {
	// Watch is the time between polls of a quiet relay, which reports its own changes in between.
	Watch time.Duration
	// Lag is how much older than its request a reading may be, by the word of the front end's owner.
	Lag time.Duration
}

// Quiet reports whether the relay is left alone between its reports.
func (a Ageing) Quiet() bool { return a.Watch > 0 }

// Ages reports whether there is any such cause.
func (a Ageing) Ages() bool { return a != Ageing{} }
