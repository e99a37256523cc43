package sites

import (
	"sync"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A site's node takes no request after a later one, but forgets that when it restarts. So a request that
// is still being repeated becomes a mere question, once a later one that says anything else has begun.

// newest has the last request that each site was given.
type newest struct {
	sync.Mutex
	of map[int]wish
	// driven has, by site, whether its node last said that it works switchgear.
	driven sync.Map
}

// wish is a numbered request.
type wish struct {
	number uint64
	says
}

// says is all that a request tells its node. A retraction has the status of a withdrawal.
type says struct {
	status         plan.Status
	formed, opened bool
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
	r := &repeated{Tell: tell, wish: wish{tell.Number, says{formed: tell.Formed, opened: tell.Opened}}, site: site, all: n}
	if tell.Status != nil {
		r.status = *tell.Status
	}
	n.Lock()
	defer n.Unlock()
	if tell.Retract && n.of[site].formed {
		tell.Retract = false // it is about the request that was declined, and not about a report since
		return tell
	}
	if r.number > n.of[site].number {
		n.of[site] = r.wish
	}
	return r
}

// overtook reports whether a site's last request is for another status than one that has begun.
func (n *newest) overtook(site int, status plan.Status) bool {
	n.Lock()
	defer n.Unlock()
	return n.of[site].status != status
}

// Fields implements codec.Value.
func (r *repeated) Fields(c *codec.Codec) {
	r.all.Lock()
	defer r.all.Unlock()
	if r.all.of[r.site].says != r.says {
		r.Status, r.Retract = nil, false
	}
	r.Tell.Fields(c)
}
