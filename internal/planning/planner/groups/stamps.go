package groups

import (
	"fmt"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// readStamp takes a relay's stamp, which any of its rows may give.
//
// `stamp` is entered in the relay with its settings. `verify --out` works it out anew, and fails if that leaves a table which states
// another.
//
//reference:planning groups.csv
func (t *Table) readStamp(row sheet.Row, name string) {
	if row.Text("stamp") == "" {
		return
	}
	switch stamp, before := row.Int("stamp"), t.stamps[name]; {
	case stamp < 1 || stamp > math.MaxUint16:
		row.Failf("stamp", "%d is outside 1 to %d", stamp, math.MaxUint16)
	case before != plan.NoStamp && int(before) != stamp:
		row.Failf("stamp", "another row of this relay says %d", before)
	default:
		t.stamps[name] = plan.Stamp(stamp)
	}
}

// Stamps are those that the table states, by the relays' names.
func (t *Table) Stamps() map[string]plan.Stamp { return t.stamps }

// StaleStamps lists the stamps that the table states, and that are not those of the plan proven from it.
func (t *Table) StaleStamps(p *plan.Plan) (failures []proof.Failure) {
	for i := range t.g.Relays {
		relay := &t.g.Relays[i]
		stated, planned := t.stamps[relay.Name], p.Zones[relay.Feeder].RelayNamed(relay.Name).Stamp
		if stated != plan.NoStamp && stated != planned {
			failures = append(failures, proof.Failure{
				Relay: relay.Name, Group: 1, Transfer: study.Normal,
				Problem: fmt.Sprintf("has the stamp %d, and that of these settings is %d", stated, planned),
				Advice:  "correct its cells, or give --out another directory, which gets a table with the right stamps",
			})
		}
	}
	return failures
}
