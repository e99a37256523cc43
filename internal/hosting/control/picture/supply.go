package picture

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Supply is how a feeder's lines are fed. The methods here need the lock.
type Supply struct {
	// Sections have its lines, as the switches stand.
	Sections []lookup.Section
	// Doubt is empty if the zone is heard, and its lines are fed as the plan of its fast trip has them.
	Doubt string
	// MayReclose says, with a Doubt, that not every device which may feed them is known to have stopped that.
	MayReclose bool
}

// SupplyOf gives a zone's, as of a survey that has asked its suppliers too.
func (w *Watcher) SupplyOf(z *Zone, now time.Time, survey Survey) Supply {
	s := Supply{Sections: w.sectionsOf(z)}
	if !survey.Shows(z, now) {
		s.Doubt, s.MayReclose = "no leader answers, so nothing is known of its lines", true
		return s
	}
	unproven, away := z.Switching().Shortfalls(plan.Normal), z.MayBeAway()
	switch {
	case len(unproven) > 0:
		s.Doubt = unproven[0].Text
	case len(away) == 0:
		return s
	case z.Position(away[0]) == plan.Away:
		s.Doubt = z.Plan.Sites[away[0]].Name + " is in force, and no fast trip is proven with that"
	default:
		s.Doubt = z.Plan.Sites[away[0]].Name + " may have closed, and no fast trip is proven with that"
	}
	// Nothing shows then which relay trips first.
	s.MayReclose = slices.ContainsFunc(append(w.Suppliers(z), z), func(feeder *Zone) bool { return MayReclose(feeder, now, survey) })
	return s
}

// MayReclose reports whether any of a zone's devices may, or any that feeds it. Nobody knows what feeds an abnormal one.
func MayReclose(z *Zone, now time.Time, survey Survey) bool {
	return !survey.Shows(z, now) || len(z.Book.Abnormal()) > 0 || len(z.Reclosing()) > 0
}

// Suppliers lists the other feeders that may feed a zone's lines, through one tie or several.
func (w *Watcher) Suppliers(z *Zone) []*Zone {
	chain := []*Zone{z}
	for next := 0; next < len(chain); next++ {
		fed := chain[next]
		if fed.View == nil {
			continue
		}
		for _, place := range fed.MayBeAway() {
			supplier, found := w.Names.Supplier(&fed.Plan.Sites[place], fed.Plan.Index)
			if found && !slices.Contains(chain, w.Zones[supplier]) {
				chain = append(chain, w.Zones[supplier])
			}
		}
	}
	return chain[1:]
}

func (w *Watcher) sectionsOf(z *Zone) []lookup.Section {
	if z.View == nil || len(z.MayBeAway()) == 0 {
		return w.Names.Sections(z.Plan.Index)
	}
	return w.Names.SectionsWith(z.Plan.Index, w.isAway)
}

// isAway reports whether any of a switch's zones was last heard to have it so.
func (w *Watcher) isAway(site int) bool {
	return slices.ContainsFunc(w.ZonesOf(&w.plan.Sites[site]), func(z *Zone) bool {
		return z.View != nil && z.Position(z.PlaceOf(site)) == plan.Away
	})
}
