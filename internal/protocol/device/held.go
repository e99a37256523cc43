package device

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Held stands for the copies of one write that a converter may be holding, for a device with no fence. Nothing can
// call them back, and no reading tells them from lost ones. So a node waits them out.
type Held struct {
	// until is 0 once a reading has followed it, or every copy is known to have arrived.
	until node.Time
	// earlier is that time for the copies before the last, of which its arrival says nothing.
	earlier node.Time
}

// Open reports whether a copy may have landed since the last reading, or may yet.
func (h *Held) Open() bool { return h.until != 0 }

// Until is when the last copy has landed, if ever.
func (h *Held) Until() node.Time { return h.until }

// Sent takes in a copy that may have left by now.
func (h *Held) Sent(now node.Time) {
	*h = Held{until: max(h.until, now+node.AtMost(LongestHold)), earlier: h.until}
}

// Shown takes in that a copy has reached the device. It is known to be the last if that was accepted, or is the only one.
func (h *Held) Shown(accepted bool) {
	if accepted || h.earlier == 0 {
		h.until = h.earlier // there may have been several, so no later sight ends those
	}
}

// Expire takes in when a reading was asked for.
func (h *Held) Expire(asked node.Time) {
	if asked >= h.until {
		*h = Held{}
	}
}
