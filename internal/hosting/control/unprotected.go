package control

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
)

// Unprotected lists the lines that are under an order for a day of fire risk, and are not known to be in fast trip.
type Unprotected struct {
	// Ordered counts the feeders under such an order. Unknown names those others that are not heard or have lost their log, and so may be under one too.
	Ordered int      `json:"ordered"`
	Unknown []string `json:"unknown"`
	// NoFastTrip names the feeders with fire risk that have none, and are under no order. One with no ID leaves them out, and no trace in them.
	NoFastTrip []string `json:"no_fast_trip,omitempty"`
	// Bypassed names the relays of the ordered feeders that are declared out. Their lines count with the next relay towards the source.
	Bypassed []string `json:"bypassed,omitempty"`
	Km       float64  `json:"km"`
	// Zones have the longest first.
	Zones []*describe.Unprotected `json:"zones"`
}

// Unprotected asks every zone. With an ID, it lists only the feeders of that standing order.
func (d *Client) Unprotected(ctx context.Context, id string, recent bool) Unprotected {
	d.Names.Sections(0) // the first call is slow, so it is made without the lock
	survey := d.Watcher.Survey(ctx)
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	all := Unprotected{Unknown: []string{}, Zones: []*describe.Unprotected{}}
	for i, z := range d.Watcher.InService {
		now := d.Watcher.GiveWay(i)
		read := z.Judged(now, survey, recent)
		if !describe.WantsFireMode(z, d.Standing.OrdersOf(z, read), id) {
			if z.State(now, read) != picture.Live || z.OrderedMode() == nil {
				all.Unknown = append(all.Unknown, z.Plan.Name)
			}
			if z.NoFastTrip != nil && id == "" {
				all.NoFastTrip = append(all.NoFastTrip, z.Plan.Name)
			}
			continue
		}
		all.Ordered++
		if z.Out() >= 0 {
			all.Bypassed = append(all.Bypassed, z.Plan.Relays[z.Out()].Name)
		}
		if lines := describe.UnprotectedIn(z, now, picture.Survey{Read: survey, Recent: recent}, d.Watcher); lines != nil {
			all.Km, all.Zones = all.Km+lines.Km, append(all.Zones, lines)
		}
	}
	all.Km = math.Round(1000*all.Km) / 1000
	slices.SortStableFunc(all.Zones, func(a, b *describe.Unprotected) int { return cmp.Compare(b.Km, a.Km) })
	return all
}
