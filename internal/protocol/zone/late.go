package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// predatesChange reports whether a report shows a lease that has been waited out since it may have been sent. It says nothing of now,
// so it counts as lost, but may put a tag on. Any that is surely from after the change opened shows a relay that has stayed there.
func predatesChange(le *leases, m *link.Message, r int, report *wire.RelayReport) bool {
	leased := report.Group != plan.Inactive && report.Group < le.zone.Relays[r].Default() && !report.Local && !report.Unsure
	opened := le.log.saved.Modes.In != 0 && m.SentAfter >= le.modes.phased
	return leased && le.modes.change != nil && !opened && !halt{le.modes}.lingers(r)
}
