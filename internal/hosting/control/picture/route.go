package picture

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Route says where a transfer or an island has its lines fed from.
type Route string

// The routes.
const (
	RouteHome Route = "home"
	// RouteAsked has a request, and nothing that allows it to have moved.
	RouteAsked Route = "asked"
	// RouteOpen is open on both sides.
	RouteOpen    Route = "open"
	RouteAway    Route = "away"
	RouteUnknown Route = "unknown"
)

// RouteOf gives that of the switch at a place in a live zone. It needs the lock.
func (w *Watcher) RouteOf(z *Zone, now time.Time, place int) Route {
	site, heard, position := &z.Plan.Sites[place], &z.View.Sites[place], z.Position(place)
	unready := func(other *Zone) bool { return other.IsUnreadyFor(now, site) }
	// A switch closes only with the leave of all its feeders.
	withholdsLeave := func(other *Zone) bool {
		return (other == z || Lately.Shows(other, now)) && !slices.Contains(other.MayBeAway(), other.PlaceOf(site.Index))
	}
	switch {
	case site.Refused != "" && position == plan.Home && !z.View.Modes.Unknown:
		return RouteHome // nobody need report such a one
	case heard.Saved.Unbound, site.Control == plan.Switched && !heard.Positioned:
		return RouteUnknown
	case position == plan.Away && site.Control != plan.Switched && site.Refused == "" && slices.ContainsFunc(w.ZonesOf(site), unready):
		return RouteAsked
	case position == plan.Away:
		return RouteAway
	case !slices.ContainsFunc(w.ZonesOf(site), withholdsLeave), heard.Course.Reason == node.PositionLost:
		return RouteUnknown
	case position == plan.Open:
		return RouteOpen
	case heard.Saved.Status.Connected:
		return RouteAsked
	}
	return RouteHome
}

// IsUnreadyFor reports whether the zone is known not to have the groups for a transfer with no logged permits.
func (z *Zone) IsUnreadyFor(now time.Time, site *plan.Site) bool {
	return z.State(now, 0) == Live && z.ViewOf(site).Cap == 0
}
