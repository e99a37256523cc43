package groups

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// The proof works out a leased group's timers. A table that states others would have those entered in the relay.

// `timeout_s` and `fallback_delay_s` are the two timers of a leased group's heartbeat. `verify` works them out anew, and fails if
// the table states others, unless `--out` writes a new table.
//
//reference:planning groups.csv
func timerColumns() []string { return []string{"timeout_s", "fallback_delay_s"} }

// timer is a filled cell in one of timerColumns.
type timer struct {
	relay, group, column int
	seconds              float64
}

func (t *Table) readTimers(row sheet.Row, relay int) {
	for column, name := range timerColumns() {
		if row.Text(name) == "" {
			continue
		}
		if stated := (timer{relay, row.Int("group"), column, row.Number(name)}); !slices.Contains(t.timers, stated) {
			t.timers = append(t.timers, stated)
		}
	}
}

// StaleTimers lists the timers of leased groups that the table states, and that are not those of the plan proven from it.
func (t *Table) StaleTimers(p *plan.Plan) (failures []proof.Failure) {
	const roundingS = 0.0005
	for _, stated := range t.timers {
		relay, groups := &t.g.Relays[stated.relay], t.relays[stated.relay]
		if !groups[stated.group-1].isNormal() || stated.group == defaultOf(groups) {
			continue // it falls back to itself, whenever that may be
		}
		planned, column := p.Zones[relay.Feeder].RelayNamed(relay.Name), timerColumns()[stated.column]
		if proven := [...]time.Duration{planned.Timeout, planned.Stagger}[stated.column].Seconds(); math.Abs(proven-stated.seconds) > roundingS {
			failures = append(failures, proof.Failure{
				Relay: relay.Name, Group: stated.group, Transfer: study.Normal,
				Problem: fmt.Sprintf("has a %s of %g, and these groups need %g", column, stated.seconds, proven),
				Advice:  "correct the cell and the relay, or give --out another directory, which gets a table with the right timers",
			})
		}
	}
	return failures
}
