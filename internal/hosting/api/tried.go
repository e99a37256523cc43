package api

import (
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptTries is the least number of keys that an API remembers.
const keptTries = 1 << 15

// tried has when the last orders with a key were first given, since a repeat need not say. It keeps two generations.
type tried struct {
	mu           sync.Mutex
	newer, older map[uint64]node.Time
}

// note returns when an order was first given, and whether it has come before.
func (t *tried) note(key uint64, given node.Time) (first node.Time, repeated bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, generation := range []map[uint64]node.Time{t.newer, t.older} {
		if first, repeated = generation[key]; repeated {
			return min(first, given), true
		}
	}
	if t.newer == nil || len(t.newer) == keptTries {
		t.newer, t.older = map[uint64]node.Time{}, t.newer
	}
	t.newer[key] = given
	return given, false
}
