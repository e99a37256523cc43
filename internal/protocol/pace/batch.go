package pace

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// batch is a crowd of sites' changes, as in a mass trip. That fills every queue sooner than a round trip can show it.
type batch struct {
	// open is set from a crowd until its changes are saved and its relays have moved.
	open bool
	// A crowd was last seen at seen. Nothing waits for it after ends, so a flood is left to the measured queue.
	seen, ends node.Time
}

func (b *batch) follow(now node.Time, unsaved int, moving bool) {
	if unsaved < crowd {
		b.open = b.open && (unsaved > 0 || moving)
		return
	}
	if b.ends == 0 || now > b.seen+longestHold {
		b.ends = now + longestHold*3/4
	}
	b.open, b.seen = true, now
}

// until is when work that can wait stops waiting for it.
func (b *batch) until() node.Time {
	if !b.open {
		return 0
	}
	return b.ends
}
