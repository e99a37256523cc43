package figures

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Transition is an ordered pair: its backup slows down first, and its primary speeds up first.
// Any other pair may change groups in any order.
type Transition struct {
	Backup  string `json:"backup"`
	Primary string `json:"primary"`
	// Least[p-1] is the backup's lowest group that any envelope allows with the primary on group p.
	Least []int `json:"least_backup_group"`
}

func (t Transition) String() string {
	return fmt.Sprintf("%s slows down before %s, and speeds up after it; its least group for each of that relay's is %v", t.Backup, t.Primary, t.Least)
}

// Transitions lists a plan's ordered pairs.
func Transitions(p *plan.Plan) (transitions []Transition) {
	for _, zone := range p.Zones {
		for _, pair := range zone.Pairs {
			if !pair.Ordered {
				continue
			}
			t := Transition{Backup: zone.Relays[pair.Backup].Name, Primary: zone.Relays[pair.Primary].Name}
			for _, row := range pair.Compatible {
				t.Least = append(t.Least, 1+slices.IndexFunc(row, func(c plan.Conditions) bool { return len(c) == 0 || c[0].Bound != plan.Never }))
			}
			transitions = append(transitions, t)
		}
	}
	return transitions
}
