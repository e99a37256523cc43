package deploy

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// noteModes says what becomes of each feeder's ordered modes, given a route's Kept. Both plans are numbered as the nodes are.
func (r *Rollout) noteModes(from, to *plan.Plan, kept map[string][]string) {
	r.Modes = map[string]ready.Modes{}
	for z, was := range from.Zones {
		modes, leaves := ready.Modes{Kept: map[string][]int{}}, false
		for number := 1; r.concerns(z) && number <= len(was.Modes); number++ {
			order := was.OrderOf(number)
			switch next, _ := to.Zones[z].ModeNamed(was.ModeName(number)); {
			case was.Modes[number-1].Kind != plan.Ordered:
			case slices.Contains(kept[was.Name], was.ModeName(number)):
				for _, group := range was.Ends(number) {
					modes.Kept[order] = append(modes.Kept[order], int(group))
				}
			case next != number:
				modes.Renumbered, leaves = append(modes.Renumbered, order), true
			default:
				leaves = true
			}
		}
		if leaves || len(modes.Kept) > 0 {
			r.Modes[was.Name] = modes
		}
	}
}
