package node

import "time"

// Burst is how many things a Pace lets through at once.
const Burst = 12

// Pace is a token bucket whose interval may change. It counts tokens and not time, so that a longer
// interval does not refill it, and a shorter one is felt at once. The zero Pace is full.
type Pace struct {
	// owed is how many tokens were missing when the last was spent.
	owed  float64
	spent Time
}

// Spend takes a token. One comes back in each interval.
func (p *Pace) Spend(now Time, interval time.Duration) {
	p.owed = min(Burst, max(0, p.owed-float64(now-p.spent)/float64(interval))+1)
	p.spent = now
}

// Ready is when there is next a token.
func (p *Pace) Ready(interval time.Duration) Time {
	return p.spent + time.Duration(max(0, p.owed-(Burst-1))*float64(interval))
}

// Low reports whether there is no token to spare after the next.
func (p *Pace) Low(now Time, interval time.Duration) bool {
	return p.owed-float64(now-p.spent)/float64(interval) > Burst-2
}

// RetryAfter is how long to leave a write that has been failing for so long. Its recovery is then found at most an
// eighth late, and always within the 5 s after which a device counts as healthy.
func RetryAfter(failing time.Duration) time.Duration { return min(failing/8, 4*time.Second) }
