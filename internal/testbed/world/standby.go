package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// stint is the node that last served a relay, as of an epoch.
type stint struct {
	node  node.ID
	epoch uint64
}

func (d *Director) observeStint(r *history.Record) {
	if relay := r.Node.Principal(); r.Kind == history.Serves && r.Seq != 0 && r.Epoch > d.stints[relay].epoch {
		d.stints[relay] = stint{r.Node, r.Epoch}
	}
}

// serving is the node that a relay was last given, or else its first.
func (d *Director) serving(relay node.ID) node.ID {
	if s, logged := d.stints[relay]; logged {
		return s.node
	}
	return relay
}

// awaitsTakeover reports whether a relay has a standby, and a dead or frozen node.
func (d *Director) awaitsTakeover(relay node.ID) bool {
	return d.station.Paired(relay) && d.State(d.serving(relay)) != State{}
}

// victim is the relay or the node that a failure of a relay befalls.
//
// A failure of the node of a relay that has a standby befalls the one that serves as it begins, and stays with that one.
//
//reference:scenarios Failures of nodes
func (d *Director) victim(f *timeline.Failure) node.ID {
	switch target := f.Event.Target; {
	case f.Event.Kind.OfDevice():
		return f.Node.Principal()
	case target == scenario.Relay || target == scenario.Subject:
		return d.serving(f.Node.Principal())
	}
	return f.Node
}

// After has something done once a time has passed.
func (w *World) After(wait time.Duration, act func()) { w.chores.Add(w.now+wait, act) }

// Redial says that a relay has a new connection, on which its node may have missed any event.
func (w *World) Redial(relay node.ID) { w.relays[relay].Send(device.Events{Incomplete: true}) }
