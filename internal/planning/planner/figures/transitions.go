package figures

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Transition is an ordered pair: its backup slows down first, and its primary speeds up first.
// Or it is one that is cut, since no leases can order it. Any other pair may change groups in any order.
type Transition struct {
	Backup  string `json:"backup"`
	Primary string `json:"primary"`
	// Least[p-1] is the backup's lowest group that any envelope allows with the primary on group p.
	Least []int `json:"least_backup_group"`
	Cut   bool  `json:"cut,omitempty"`
}

func (t Transition) String() string {
	if t.Cut {
		return fmt.Sprintf("%s relies on the group of %s, and no leases can order the two; it uses a group only where that suits the other's default, and never one below %d",
			t.Backup, t.Primary, t.Least[0])
	}
	return fmt.Sprintf("%s slows down before %s, and speeds up after it; its least group for each of that relay's is %v", t.Backup, t.Primary, t.Least)
}

// Transitions lists a plan's ordered pairs, and those that are cut.
//
// `verify` lists the pairs that must switch in order, and those whose order it had to cut. All others may switch in any order.
//
//reference:planning groups.csv
func Transitions(p *plan.Plan) (transitions []Transition) {
	for _, zone := range p.Zones {
		for _, pair := range zone.Pairs {
			if !pair.Ordered && !pair.Cut {
				continue
			}
			t := Transition{Backup: zone.Relays[pair.Backup].Name, Primary: p.Zones[pair.PrimaryZone].Relays[pair.Primary].Name, Cut: pair.Cut}
			for _, row := range pair.Compatible {
				t.Least = append(t.Least, 1+slices.IndexFunc(row, func(c plan.Conditions) bool { return len(c) == 0 || c[0].Bound != plan.Never }))
			}
			transitions = append(transitions, t)
		}
	}
	return transitions
}
