package picture

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Troubled counts the agents whose machines have faults that do not stop them from taking part.
type Troubled struct {
	StatesDamaged  int `json:"states_damaged"`
	RecordsFailing int `json:"records_failing"`
	RecordsBehind  int `json:"records_behind"`
	ClocksSkewed   int `json:"clocks_skewed"`
}

// trouble is one of an agent's, whether or not it has it.
type trouble struct {
	has            bool
	count          *int
	severity       string
	begins, isOver string
}

func listTroubles(t wire.Troubles, counts *Troubled) []trouble {
	return []trouble{
		{
			t.StateDamaged, &counts.StatesDamaged, "alarm",
			"found its state corrupt, or cannot keep it; check its disk, and then remove any state.damaged from its data folder", "no longer has a corrupt state",
		},
		{
			t.StateForeign, &counts.StatesDamaged, "alarm",
			"found another deployment's or feeder's state, and set it aside; its record is kept in earlier, and is still searched. " +
				"Check that this is the right disk, and then remove foreign, which has no record, from its data folder",
			"no longer has a stranger's state",
		},
		{t.RecordFailing, &counts.RecordsFailing, "alarm", "cannot write the record; make room on its disk", "writes the record again"},
		{
			t.RecordBehind, &counts.RecordsBehind, "warning",
			"has yet to copy all of the record; replace no other agent's disk until it has", "has copied all of the record",
		},
		{
			t.ClockSkewed, &counts.ClocksSkewed, "warning",
			"has a time of day that another agent or the API disagrees with, which can leave the record in doubt", "agrees on the time of day again",
		},
	}
}

// hearTroubles announces each that begins or ends.
func (z *Zone) hearTroubles(now time.Time, from int, troubles wire.Troubles) {
	a := &z.Agents[from]
	if troubles == a.Troubles {
		return
	}
	was := listTroubles(a.Troubles, new(Troubled))
	for i, t := range listTroubles(troubles, new(Troubled)) {
		if text := map[bool]string{true: t.begins, false: t.isOver}[t.has]; t.has != was[i].has {
			z.Notable(Event{At: now, Kind: "agent", Text: fmt.Sprintf("agent %s %s", z.IDs[from], text)})
		}
	}
	a.Troubles = troubles
}

// Troubles counts and names those of the agents that answer.
func (z *Zone) Troubles(now time.Time) (counts Troubled, notices []reply.Notice) {
	for i := range z.Agents {
		a := &z.Agents[i]
		if a.HealthAt(now) == AgentSilent {
			continue
		}
		if a.MayBeBehind() {
			counts.RecordsBehind++ // with no notice, since every restart begins so
		}
		for _, t := range listTroubles(a.Troubles, &counts) {
			if t.has {
				*t.count++
				notices = append(notices, reply.Notice{Severity: t.severity, Text: fmt.Sprintf("agent %s %s", z.IDs[i], t.begins)})
			}
		}
	}
	return counts, notices
}

// MayBeBehind reports whether it has only just restarted, and so cannot say yet.
func (a *agent) MayBeBehind() bool { return a.Troubles.Uncompared && !a.Troubles.RecordBehind }
