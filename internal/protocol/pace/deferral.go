package pace

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// spared says which nodes a leader has yet to ask. It only ever falls.
type spared uint8

const (
	nobody spared = iota
	// sources are the sites that are not switches.
	sources
	everybody
)

// Deferral holds back a new leader's first word to each node that nothing waits for.
// When a machine dies, many zones have a new leader at once, and few of them have work.
type Deferral struct {
	spared spared
	// from is the last leader's last word. Zones' heartbeats are not in step, so neither are the ends of their deferrals.
	from node.Time
}

// Defer returns the deferral of a leader whose predecessor last spoke at a time, and may have been moving relays. With no such time there is none.
func Defer(lastWord node.Time, busy bool) Deferral {
	d := Deferral{everybody, lastWord}
	if lastWord == 0 {
		d.End()
	} else if busy {
		d.NeedRelays()
	}
	return d
}

// NeedRelays notes that something waits for the relays and the switches.
func (d *Deferral) NeedRelays() { d.spared = min(d.spared, sources) }

// End has every node asked.
func (d *Deferral) End() { d.spared = nobody }

// Over reports whether it has ended.
func (d *Deferral) Over() bool { return d.spared == nobody }

// Spares reports whether a source may wait yet, or any other node.
func (d *Deferral) Spares(source bool) bool {
	return d.spared == everybody || d.spared == sources && source
}

// Ends is when its time is up. It takes at most half of what the tightest lease can spare. Once a site
// has news, it leaves room for a longestHold and the network within P4's 500 ms.
func (d *Deferral) Ends(news bool, spare time.Duration) node.Time {
	longest := 2 * longestHold
	if news {
		longest = longestHold * 5 / 4
	}
	return d.from + min(longest, spare/2)
}
