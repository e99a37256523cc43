package rig

import (
	"slices"
	"testing"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// RunningWithTags is RunningModes with relays that show a hot-line tag.
func RunningWithTags(t testing.TB, w host.World) *Cluster {
	return DeployedOn(t, w, WithModes, func(_ *plan.Plan, inv *inventory.Inventory) {
		profile := inv.Profiles[inv.Devices[0].Profile]
		profile.Tag = map[gateway.Protocol]string{gateway.Modbus: "discrete:35", gateway.DNP3: "binary:35"}[profile.Protocol]
		inv.Profiles[inv.Devices[0].Profile] = profile
	}).Run()
}

// RefusingTheTie changes a plan so that it has no settings for There, which feeds the first feeder from the second.
func RefusingTheTie(t testing.TB) func(*plan.Plan, *inventory.Inventory) {
	return func(p *plan.Plan, _ *inventory.Inventory) {
		tie := slices.IndexFunc(p.Sites, func(s plan.Site) bool { return s.Name == "F1-to-F2" })
		ChangeSite(t, p, tie, func(s *plan.Site) { s.Refused = "no settings cover it" })
	}
}
