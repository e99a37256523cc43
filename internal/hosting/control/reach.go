package control

import (
	"slices"
	"time"
)

// Touched names the feeders that an order to a site, a transfer or an island acts on: those that it is on, and those whose currents it moves.
func (d *Client) Touched(site int) []string {
	planned := &d.Plan.Sites[site]
	return d.namesOf(slices.Concat(d.feeders(planned), planned.Zones))
}

// namesOf names those of some zones that are in service, once each.
func (d *Client) namesOf(zones []int) (names []string) {
	for _, zone := range slices.Compact(slices.Sorted(slices.Values(zones))) {
		if zone >= len(d.zones) {
			names = append(names, "a feeder of a later plan")
		} else if _, serves := d.zoneNamed[d.zones[zone].plan.Name]; serves {
			names = append(names, d.zones[zone].plan.Name)
		}
	}
	return names
}

// Announce gives some feeders an event of now.
func (d *Client) Announce(feeders []string, e Event) {
	for i, name := range feeders {
		e.At, e.Zone, e.echo = time.Now(), name, e.Site != "" && i > 0
		d.Events.add(d.zoneNamed[name], new(e))
	}
}
