package truegrid

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Feed goes from the simulated grid to a relay or a site. Feeds, like the signals that come
// back, stand for copper: they must arrive, in order.
type Feed struct {
	Node node.ID `json:"node"`
	// At is the true time from which it holds.
	At time.Duration `json:"at"`
	// Currents are a relay's.
	Currents protection.Currents `json:"currents,omitzero"`
	// Status is a site's, and Seq counts its statuses from 1.
	Status plan.Status `json:"status,omitzero"`
	Seq    uint64      `json:"seq,omitzero"`
	// Position is a switch's.
	Position plan.Position `json:"position,omitzero"`
}
