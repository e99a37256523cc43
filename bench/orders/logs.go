package main

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// stay is a line of an emulator's log. The relay is on that group until its next.
type stay struct {
	Time  time.Time
	Relay string
	Group plan.Group
}

// deviceLogs has each relay's stays, in order.
type deviceLogs map[string][]stay

// readLogs takes in what the emulators have logged since the last call.
func (d *deployment) readLogs() (deviceLogs, error) {
	text, err := io.ReadAll(io.NewSectionReader(d.deviceLog, d.logged, math.MaxInt64-d.logged))
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var s stay
		if err := json.Unmarshal(line, &s); err != nil {
			return nil, err
		}
		if s.Group != plan.Inactive {
			d.stays[s.Relay] = append(d.stays[s.Relay], s)
		}
		d.logged += int64(len(line))
	}
	return d.stays, err
}

// group is the last that a relay has logged.
func (l deviceLogs) group(relay string) plan.Group {
	stays := l[relay]
	if len(stays) == 0 {
		return plan.Inactive
	}
	return stays[len(stays)-1].Group
}

// since is the time from which a relay has been only on groups of some kind.
func (l deviceLogs) since(relay string, suits func(plan.Group) bool) (from time.Time) {
	for _, s := range slices.Backward(l[relay]) {
		if !suits(s.Group) {
			break
		}
		from = s.Time
	}
	return from
}

// stayed reports whether a relay was on a group at every instant from one time to another.
func (l deviceLogs) stayed(relay string, group plan.Group, from, to time.Time) bool {
	for _, s := range slices.Backward(l[relay]) {
		switch {
		case s.Time.After(to):
		case s.Group != group:
			return false
		case !s.Time.After(from):
			return true
		}
	}
	return false
}

// off names the relays that were not on their groups for a mode throughout. That is all of them if the feeder lacks the mode.
func (l deviceLogs) off(zone *plan.Zone, mode string, from, to time.Time) (relays []string) {
	number, has := zone.ModeNamed(mode)
	for r, group := range zone.Ends(number) {
		if name := zone.Relays[r].Name; !has || !l.stayed(name, group, from, to) {
			relays = append(relays, name)
		}
	}
	return relays
}

// had reports whether a feeder had a mode at any instant from one time to another.
func (l deviceLogs) had(zone *plan.Zone, mode string, from, to time.Time) bool {
	instants := []time.Time{from}
	for r := range zone.Relays {
		for _, s := range l[zone.Relays[r].Name] {
			if s.Time.After(from) && !s.Time.After(to) {
				instants = append(instants, s.Time)
			}
		}
	}
	return slices.ContainsFunc(instants, func(at time.Time) bool { return l.off(zone, mode, at, at) == nil })
}
