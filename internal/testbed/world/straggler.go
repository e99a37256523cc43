package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// straggler is a second operator of a remote site. It delivers only a disconnection that its client has given up.
var straggler = node.Operator(1<<16 - 2)

// StartWithStraggler is StartRemote for a site that has one. It speaks to each life of the node first, and again after each permit.
func StartWithStraggler(now time.Duration, clock *Clock, config node.Config, spec site.Spec, signal func(history.Record)) (field Field) {
	late := lineFrom(straggler, clock.Read(now), config, func(config node.Config) *site.Site {
		field = StartRemote(now, clock, config, spec, signal)
		return field.Plant.line.Site
	})
	field.Plant.straggler, field.Plant.toldAt = late, clock.Read(now)
	field.Plant.straggle(clock.Read(now))
	return field
}

// straggle delivers a request that was given up just before the last status.
func (p *Plant) straggle(local node.Time) {
	if p.straggler == nil || p.toldAt <= time.Microsecond {
		return
	}
	before := site.LimitOf(p.line.Site)
	p.straggler.tell(local, wire.Tell{Status: new(plan.Status), Wanted: p.toldAt - time.Microsecond})
	p.misled = site.LimitOf(p.line.Site) != before
}
