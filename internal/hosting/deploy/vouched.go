package deploy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// checkNewDevices refuses a relay whose answers may be a converter's stored ones, unless its name or its place is deployed already.
// Such a relay must stay free to be moved, replaced or restored, and to lose a `direct` that has become false.
func (l *Layout) checkNewDevices(zones []*plan.Zone, installed map[node.ID]*nodeconfig.Config) error {
	names, places := map[string]bool{}, map[string]bool{}
	for _, zone := range zones {
		for r := range zone.Relays {
			names[zone.Relays[r].Name] = !zone.Relays[r].IsFuse()
		}
	}
	for _, c := range installed {
		if c.Relay != nil && c.Device != nil {
			names[c.Name], places[c.Device.Place()] = true, true
		}
	}
	var unvouched []*nodeconfig.Config
	for _, machine := range slices.Sorted(maps.Keys(l.machines)) {
		for _, c := range l.machines[machine] {
			if c.Relay != nil && !c.Device.Vouched() && c.Device.FreshWithinS == 0 && !names[c.Name] && !places[c.Device.Place()] {
				unvouched = append(unvouched, c)
			}
		}
	}
	if len(unvouched) == 0 {
		return nil
	}
	others := ""
	if len(unvouched) > 1 {
		others = fmt.Sprintf(", like those of %d more", len(unvouched)-1)
	}
	return fmt.Errorf("relay %s (%s): its profile has neither alive nor direct%s, so nothing would show that its answers are new. "+
		"Give alive a point that keeps changing, such as a counter or a bit that the relay's logic turns on and off. "+
		"Give direct = true only if no converter or concentrator stands before it: otherwise a relay that recloses could be shown in fast trip. "+
		"Behind a SCADA front end that flags a point as offline within some time, give that as fresh_within_s",
		unvouched[0].Name, unvouched[0].Node, others)
}
