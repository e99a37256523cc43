package world

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// dispatcher is the operator of a switch that has switchgear. One that has halted, with nothing asking for it,
// closes only on a new order, so they give that.
type dispatcher struct{ *line }

func startDispatched(now node.Time, config node.Config, spec site.Spec, send func(Command)) Field {
	var n site.Switch
	d := dispatcher{lineTo(now, config, func(config node.Config) *site.Site {
		n = site.StartSwitch(now, config, spec, model.SwitchWriteBound, SwitchDevice(send))
		return n.Site
	})}
	field := SwitchField(&n)
	field.Machine, field.Gear = d, &n
	return field
}

func (d dispatcher) Step(now node.Time) node.Time {
	next := d.Site.Step(now)
	if d.withdrawsAgain(now) {
		d.order(now, wire.Tell{Status: new(plan.Status)})
		return d.Site.Step(now)
	}
	return next
}
