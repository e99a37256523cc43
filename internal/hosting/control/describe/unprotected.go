package describe

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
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
	Relay string  `json:"relay"`
	Km    float64 `json:"km"`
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

// UnprotectedIn lists those of a zone's sections that are not known to be in fast trip, as of a reading. It is nil if there is none.
func UnprotectedIn(z *picture.Zone, now time.Time, read uint64, sections []lookup.Section) *Unprotected {
	u, doubt := &Unprotected{Zone: z.Plan.Name}, whyNoLineIsKnown(z, now, read)
	var fastTrips [][]plan.Group
	for mode := 1; mode <= len(z.Plan.Modes) && doubt == ""; mode++ {
		if z.Plan.Modes[mode-1].Kind == plan.Ordered && slices.Contains([]string{plan.FastTrip, plan.HeadAlone}, z.Planned(mode).Gives) {
			fastTrips = append(fastTrips, z.Plan.Ends(mode))
		}
	}
	live := z.State(now, read) == picture.Live
	for i, s := range sections {
		shown := Section{Relay: z.Plan.Relays[s.Relay].Name, Km: metres(s.Km), BeyondKm: metres(s.BeyondKm)}
		shown.Slow = !slices.ContainsFunc(fastTrips, func(ends []plan.Group) bool { return clearsOn(z, ends, sections, i) })
		shown.Recloses = !live || mayReclose(z, sections, i) || (doubt != "" && mayAnyReclose(z, sections))
		if live {
			shown.Trouble = z.Trouble(s.Relay).Why
		}
		if shown.Slow || shown.Recloses {
			u.Km, u.Sections = metres(u.Km+shown.Km), append(u.Sections, shown)
		}
	}
	switch {
	case len(u.Sections) == 0:
		return nil
	case doubt != "":
		u.Why = doubt
	case z.Change(now) != nil:
		u.Why = z.Change(now).Waiting()
	default:
		u.Why = "it is " + z.Standing().String()
	}
	return u
}

// metres rounds a length in km to those.
func metres(km float64) float64 { return math.Round(1000*km) / 1000 }

// whyNoLineIsKnown is empty if the zone is heard, and its lines are fed as the plan of its fast trip has them.
func whyNoLineIsKnown(z *picture.Zone, now time.Time, read uint64) string {
	if z.State(now, read) != picture.Live {
		return "no leader answers, so nothing is known of its lines"
	}
	if ids := z.Book.Abnormal().IDs(); len(ids) > 0 {
		return "it is declared abnormal (" + strings.Join(ids, ", ") + "), so its lines may not be as the plan has them"
	}
	for i, s := range z.View.Sites {
		if site := &z.Plan.Sites[i]; site.Transfer && (s.Position == plan.Away || (site.Control != plan.Switched && s.Saved.Status.Connected)) {
			return site.Name + " is in force, and no fast trip is proven with that"
		}
	}
	return ""
}

// clearsOn reports whether the relay that clears a section's faults in a mode is known to be on its group for that.
func clearsOn(z *picture.Zone, ends []plan.Group, sections []lookup.Section, i int) bool {
	for ; i >= 0; i = sections[i].Above {
		if r := sections[i].Relay; r != z.Out() && z.Plan.Relays[r].Settings(ends[r]).Trips() {
			_, short := z.Shortfall(r, ends[r])
			return !short
		}
	}
	return false
}

// mayReclose goes towards the source until a relay is known to trip. One whose group is not known may be on any.
func mayReclose(z *picture.Zone, sections []lookup.Section, i int) bool {
	for ; i >= 0; i = sections[i].Above {
		r := sections[i].Relay
		planned := &z.Plan.Relays[r]
		switch group, known := z.KnownGroup(r); {
		case r == z.Out(), planned.IsFuse():
		case !known && planned.Settings(planned.Default()).Recloses():
			return true
		case known && planned.Settings(group).Trips():
			return planned.Settings(group).Recloses()
		}
	}
	return false
}

func mayAnyReclose(z *picture.Zone, sections []lookup.Section) bool {
	for i := range sections {
		if mayReclose(z, sections, i) {
			return true
		}
	}
	return false
}
