package describe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// Unprotected is what a feeder lacks of an order for a day of fire risk, line by line.
type Unprotected struct {
	Zone string `json:"zone"`
	// Km is the length of its sections that are listed.
	Km       float64   `json:"km"`
	Sections []Section `json:"sections"`
	// Why says what holds the feeder up, or why nothing is known of its lines.
	Why string `json:"why"`
}

// Section is the lines from one relay to the next ones, where they are not known to be in fast trip.
type Section struct {
	// Relay feeds it, as the switches stand. It is an island's name for the lines next to its battery. Feeder is set if it is another feeder's.
	Relay  string  `json:"relay"`
	Feeder string  `json:"feeder,omitempty"`
	Km     float64 `json:"km"`
	// BeyondKm is all that opening the relay would cut off.
	BeyondKm float64 `json:"beyond_km"`
	// Slow says that no relay is known to clear its faults in a fast trip's time, and Recloses that the one which does clear them may reclose.
	Slow     bool `json:"slow"`
	Recloses bool `json:"recloses"`
	// Trouble is what is known to be wrong with its relay.
	Trouble string `json:"trouble,omitempty"`
}

// WantsFireMode reports whether a zone is under an order for a day of fire risk, as far as is known. With an ID, only that order counts.
func WantsFireMode(z *picture.Zone, orders []ZoneOrder, id string) bool {
	started := func(o ZoneOrder) bool {
		return plan.ForFire(o.Mode) && o.State != OrderScheduled && cmp.Or(id, o.ID) == o.ID
	}
	logged := id == "" && z.View != nil && plan.ForFire(z.Plan.OrderOf(z.View.Modes.Ordered))
	return logged || slices.ContainsFunc(orders, started)
}

// UnprotectedIn lists those of a zone's sections that are not known to be in fast trip, as of a survey. It is nil if there is none.
func UnprotectedIn(z *picture.Zone, now time.Time, survey picture.Survey, utility *picture.Watcher) *Unprotected {
	u, supply := &Unprotected{Zone: z.Plan.Name}, utility.SupplyOf(z, now, survey)
	var fastTrips [][]plan.Group
	for mode := 1; mode <= len(z.Plan.Modes) && supply.Doubt == ""; mode++ {
		if z.Plan.Modes[mode-1].Kind == plan.Ordered && achieved.IsFastTrip(z.Planned(mode).Gives) {
			fastTrips = append(fastTrips, z.Plan.Ends(mode))
		}
	}
	for i, s := range supply.Sections {
		shown := Section{Relay: s.Name, Km: metres(s.Km), BeyondKm: metres(s.BeyondKm)}
		shown.Slow = !slices.ContainsFunc(fastTrips, func(ends []plan.Group) bool { return clearsOn(z, ends, supply.Sections, i) })
		shown.Recloses = supply.MayReclose || (supply.Doubt == "" && mayReclose(z, supply.Sections, i))
		if s.Relay != 0 {
			owner := utility.Zones[s.Relay.Zone()]
			if owner != z {
				shown.Feeder = owner.Plan.Name
			}
			if survey.Shows(owner, now) {
				shown.Trouble = owner.Trouble(s.Relay.Index()).Why
			}
		}
		if shown.Slow || shown.Recloses {
			u.Km, u.Sections = metres(u.Km+shown.Km), append(u.Sections, shown)
		}
	}
	switch {
	case len(u.Sections) == 0:
		return nil
	case supply.Doubt != "":
		u.Why = supply.Doubt
	case z.Change(now) != nil:
		u.Why = z.Change(now).Waiting()
	default:
		u.Why = "it is " + z.Standing().String()
	}
	return u
}

// metres rounds a length in km to those.
func metres(km float64) float64 { return math.Round(1000*km) / 1000 }

// clearsOn reports whether the relay that clears a section's faults in a mode is known to be on its group for that.
func clearsOn(z *picture.Zone, ends []plan.Group, sections []lookup.Section, i int) bool {
	for ; i >= 0; i = sections[i].Above {
		if r := sections[i].Relay.Index(); r != z.Out() && z.Plan.Relays[r].Settings(ends[r]).Trips() {
			_, short := z.Evidence(r, ends[r]).Shortfall()
			return !short
		}
	}
	return false
}

// mayReclose goes towards the source until a relay is known to trip.
func mayReclose(z *picture.Zone, sections []lookup.Section, i int) bool {
	for ; i >= 0; i = sections[i].Above {
		if trips, recloses := z.Clears(sections[i].Relay.Index()); trips || recloses {
			return recloses
		}
	}
	return false
}

// supplierNotices tells of each feeder that may reclose onto one which is ordered not to.
func supplierNotices(z *picture.Zone, now time.Time, utility *picture.Watcher) (notices []reply.Notice) {
	if !plan.ForFire(z.Plan.OrderOf(z.View.Modes.Ordered)) {
		return nil
	}
	for _, supplier := range utility.Suppliers(z) {
		if picture.MayReclose(supplier, now, picture.Lately) {
			text := "it may be fed from " + supplier.Plan.Name + ", which may reclose onto its lines; order fast trip for that too"
			notices = append(notices, reply.Notice{Severity: "alarm", Text: text})
		}
	}
	return notices
}
