package deploy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// stateRestarts writes down what sole_writer says of an inverter's restart, so that its node can tell that from an older statement.
func stateRestarts(devices map[node.ID]*gateway.Device) {
	for _, d := range devices {
		if d.SoleWriter && d.RestartS == 0 {
			d.RestartS = gateway.LeastRestartS
		}
	}
}

// onlyRead names the sites that the plan would limit and their gateways will not, with one note for each reason.
func (l *Layout) onlyRead() (notes []string) {
	sites := map[string][]string{}
	for _, configs := range l.machines {
		for _, c := range configs {
			if c.Site == nil || c.Device == nil || c.Site.Site.Control != plan.Permit {
				continue
			}
			if why := c.Device.Unlimited(); why != "" {
				sites[why] = append(sites[why], fmt.Sprintf("%s (%s)", c.Site.Site.Name, c.Node))
			}
		}
	}
	for _, why := range slices.Sorted(maps.Keys(sites)) {
		slices.Sort(sites[why])
		notes = append(notes, fmt.Sprintf("an inverter is only read, and its site counts at nameplate, if %s: %s", why, strings.Join(sites[why], ", ")))
	}
	return notes
}
