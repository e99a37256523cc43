package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// slowOperator is how long a relay on an awkward path is left with its person's choice, so that a node has the time to undo that.
// The zone must still converge within the checker's patience.
const slowOperator = 7 * time.Second

// PathOf is the scenario's, for a relay of a zone that leases nothing.
func (w *World) PathOf(id node.ID) scenario.Path {
	if w.Zone(id.Zone(), id).Leases() {
		return ""
	}
	return w.config.Timeline.Scenario.Links.Path
}

// soundPath is a relay's while nothing slows it.
func (w *World) soundPath(id node.ID) model.Path {
	if w.PathOf(id) == scenario.InParts {
		return model.Path{Parts: model.ReportTime}
	}
	return model.Path{Events: w.PathOf(id) != "" || w.Ageing(id).Quiet()}
}

// slowPath is what an event of slow answers makes of a path, unless it only holds the answers up.
func slowPath(path model.Path, e *scenario.Event) model.Path {
	switch {
	case e == nil:
	case e.Mode == scenario.Stale || e.Mode == scenario.Scanned:
		path.Lag, path.Scans = e.Delay, e.Mode == scenario.Scanned
	case e.Mode == scenario.HeldEvents:
		path.Held = e.Delay
	case e.Mode == scenario.Apart:
		path.Parts = e.Delay
	}
	return path
}

// Drive puts the product's own filter between a relay and its node, as a protocol's driver does. start starts the node.
//
// Each relay that has a `path`, or is quiet, is read through the same filter as a real one.
//
//reference:testbed The grid and its devices
func (w *World) Drive(id node.ID, memory *node.Memory, now func() node.Time, relay device.Relay, start func(device.Relay) Field) Field {
	spec := w.relaySpec(id)
	if spec.Path == (model.Path{}) {
		return start(relay)
	}
	driver := model.NewDriver(spec, w.Ageing(id), memory, now, relay)
	field := start(driver)
	n := field.Machine.(device.RelayNode)
	field.Take = func(now node.Time, r Reply) {
		if r.Report {
			n.Changed(now)
		} else if answer, done := driver.Answered(r.answer()); done {
			n.Answered(now, answer)
		}
	}
	return field
}
