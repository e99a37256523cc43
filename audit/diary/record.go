package diary

import (
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// This file checks the retained record.

// around is how far the time that is given for a switch may be from the relay's own.
//
// `record true` and `events true` allow 0.5 s between a relay's switch and the time that is given for it.
//
//reference:audit What a check allows
const around = 500 * time.Millisecond

// groupsBetween lists the groups that a relay was on in a span.
func (j *judge) groupsBetween(node string, from, to time.Duration) []int {
	_, _, relay := j.relay(node)
	groups, all := []int{len(relay.Ladder)}, j.values[node]
	for _, e := range all[max(0, sort.Search(len(all), func(i int) bool { return all[i].T >= from })-1):] {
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
	j.judgeRecordedMode(j.planAt(at).Zones[zone], at, answer)
	switch {
	case answer.HeldUnknown || strings.Contains(answer.Doubt, "could not be read"):
	case own != nil && own.held, whole != nil && whole.held:
		j.check("record held", answer.Held, "the record has no hold for %s at t=%v", call.Node, at)
	case own != nil && whole != nil:
		j.check("record held", !answer.Held, "the record has a hold for %s at t=%v", call.Node, at)
	}
}

// judgeRetention wants KeptDays files, with no day kept that is older than one removed.
func (j *judge) judgeRetention(e Entry) {
	var names []string
	_ = json.Unmarshal(e.Body, &names) // the audit wrote it
	first, _ := time.Parse(time.DateOnly, FirstDay)
	day := func(i int) string { return first.AddDate(0, 0, i).Format(time.DateOnly) + ".jsonl" }
	old := slices.Index(names, day(OldDays-1)) + 1
	j.check("retention", len(names) == KeptDays && old > 0 && old < KeptDays && names[0] == day(OldDays-old), "%s keeps %d days, of which %d are old", e.Node, len(names), old)
}
