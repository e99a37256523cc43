package equipment

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// Feed goes from the simulated grid to a relay or a site. Feeds and signals stand for
// copper: they must arrive, in order.
type Feed struct {
	Node node.ID `json:"node"`
	// At is the true time from which it holds, which may lie ahead.
	At time.Duration `json:"at"`
	// Currents are a relay's.
	Currents protection.Currents `json:"currents,omitzero"`
	// Status is a site's, and Seq counts its statuses from 1.
	Status plan.Status `json:"status,omitzero"`
	Seq    uint64      `json:"seq,omitzero"`
	// InForce is 1 while a transfer's tie is closed under a permit. A restart does not open it.
	InForce plan.Level `json:"in_force,omitzero"`
}

// SignalKind says what a signal means.
type SignalKind uint8

// The kinds of signal.
const (
	// Started asks for the present feed.
	Started SignalKind = iota + 1
	// Stopped comes from the driver, before it kills a site.
	Stopped
	// Limited gives a site's Level, having taken in the status numbered Seq.
	Limited
	// Switching says that a relay has begun to change group.
	Switching
	// Tripped says that a relay has ordered its breaker open.
	Tripped
)

// Signal goes from a relay or a site to the simulated grid.
type Signal struct {
	Node  node.ID       `json:"node"`
	At    time.Duration `json:"at"`
	Kind  SignalKind    `json:"kind"`
	Seq   uint64        `json:"seq,omitzero"`
	Level plan.Level    `json:"level,omitzero"`
}

// Wiring takes a model's outputs, which are stamped in true time. It does not call back.
type Wiring interface {
	history.Sink
	Signal(Signal)
}

// feeds holds those that are not yet in force.
type feeds []Feed

func (f feeds) due() time.Duration {
	if len(f) == 0 {
		return node.Never
	}
	return f[0].At
}

func (f *feeds) take() Feed {
	first := (*f)[0]
	*f = append((*f)[:0], (*f)[1:]...)
	return first
}
