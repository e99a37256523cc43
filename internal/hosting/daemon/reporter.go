package daemon

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// Reporter is a site or a transfer whose status comes from a person or another program. Its
// methods are the machine's, and belong to the loop: call them inside Node.Post.
//
// Nothing here can see the plant or the tie, so until its first Set it is silent, and its
// zones count it at nameplate. Whoever calls Set must keep the site within Limit. If the site
// is already giving something at the first Set, Inherit must come before it.
type Reporter struct {
	*site.Site
	told bool
}

func newReporter(now node.Time, cfg node.Config, spec site.Spec) *Reporter {
	return &Reporter{Site: site.New(now, cfg, spec)}
}

// Set takes in what the site would do if nothing held it back.
func (r *Reporter) Set(now node.Time, status plan.Status) {
	r.told = true
	r.Site.Set(now, status)
}

// Told reports whether there has been a Set since the start.
func (r *Reporter) Told() bool { return r.told }

// Receive implements node.Machine.
func (r *Reporter) Receive(now node.Time, datagram []byte) {
	if r.told {
		r.Site.Receive(now, datagram)
	}
}

// Step implements node.Machine.
func (r *Reporter) Step(now node.Time) node.Time {
	if !r.told {
		return node.Never
	}
	return r.Site.Step(now)
}
