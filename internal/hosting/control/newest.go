package control

import (
	"sync"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A site's node takes no request after a later one, but forgets that when it restarts. So a request that
// is still being repeated becomes a mere question, once a later one for another status has begun.

// newest has the last request that each site was given.
type newest struct {
	sync.Mutex
	of map[int]wish
}

// wish is what a request asks for. A retraction has the status of a withdrawal.
type wish struct {
	number uint64
	status plan.Status
}

// repeated is a request as it is sent, each time.
type repeated struct {
	*wire.Tell
	wish
	site int
	all  *newest
}

// begin returns the message to repeat for a request.
func (n *newest) begin(site int, tell *wire.Tell) codec.Value {
	if tell.Status == nil && !tell.Retract {
		return tell
	}
	r := &repeated{Tell: tell, wish: wish{number: tell.Number}, site: site, all: n}
	if tell.Status != nil {
		r.status = *tell.Status
	}
	n.Lock()
	defer n.Unlock()
	if r.number > n.of[site].number {
		n.of[site] = r.wish
	}
	return r
}

// Fields implements codec.Value.
func (r *repeated) Fields(c *codec.Codec) {
	r.all.Lock()
	defer r.all.Unlock()
	if r.all.of[r.site].status != r.status {
		r.Status, r.Retract = nil, false
	}
	r.Tell.Fields(c)
}
