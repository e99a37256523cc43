package diary

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks the retained record.

// around is how far the time that is given for a switch may be from the relay's own.
const around = 500 * time.Millisecond

// groupsBetween lists the groups that a relay was on in a span.
func (j *judge) groupsBetween(node string, from, to time.Duration) []int {
	_, _, relay := j.relay(node)
	groups := []int{len(relay.Ladder)}
	for _, e := range j.values[node] {
		if e.T < from {
			groups[0] = e.Value
		} else if e.T <= to {
			groups = append(groups, e.Value)
		}
	}
	return groups
}

// readRecord compares the retained record with the relay, away from its switches.
func (j *judge) readRecord(call Entry, answer *Answer) {
	zone, relay, _ := j.relay(call.Node)
	at := time.Duration(call.Value) * time.Millisecond
	if c := answer.Certificate; c != nil {
		j.verify(zone, c)
		j.check("P3 group named", relay < len(c.Groups) && c.Groups[relay] == answer.Group, "the record has %s on group %d under %v", call.Node, answer.Group, c.Groups)
	}
	if groups := j.groupsBetween(call.Node, at-around, at+around); len(groups) == 1 && answer.Doubt == "" {
		j.check("record true", answer.Group == groups[0], "the record has %s on group %d at t=%v with no doubt, and it was on %d", call.Node, answer.Group, at, groups[0])
	}
	own, whole := j.inForce(call.Node, at, at), j.inForce(fmt.Sprint("z", zone), at, at)
	if z := j.plan.Zones[zone]; !strings.Contains(answer.Doubt, "could not be read") && j.recorded(z, call, own) && j.recorded(z, call, whole) {
		j.check("record held", answer.Held == (own.held || whole.held), "the record has held=%t for %s at t=%v", answer.Held, call.Node, at)
	}
}

// recorded reports whether an order must be in the records that a call has read: it has had time
// to be written, and no agent has lost its record since.
func (j *judge) recorded(z *spec.Zone, call Entry, o *order) bool {
	const written = 2 * time.Second
	if o != nil && o.epochs == nil {
		return true // there was none
	}
	return o != nil && o.confirmed+written < call.T && !slices.ContainsFunc(agentsOf(z), func(node string) bool {
		_, bad := j.badDisks[node]
		return bad || j.wipes[node] > o.called || j.interrupted(node, o.called-written, o.confirmed+written)
	})
}

// judgeRetention wants 91 files, with no day kept that is older than one removed.
func (j *judge) judgeRetention(e Entry) {
	const kept = 1 + 90
	var names []string
	_ = json.Unmarshal(e.Body, &names) // the audit wrote it
	first, _ := time.Parse(time.DateOnly, FirstDay)
	day := func(i int) string { return first.AddDate(0, 0, i).Format(time.DateOnly) + ".jsonl" }
	old := slices.Index(names, day(OldDays-1)) + 1
	j.check("retention", len(names) == kept && old > 0 && old < kept && names[0] == day(OldDays-old), "%s keeps %d days, of which %d are old", e.Node, len(names), old)
}
