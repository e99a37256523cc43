package diary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks changes of mode by where the devices and the switches stand.

// The kinds of entry that modes add.
const (
	Moved  = "moved"  // the switch Node is in position Value; Code is 1 if it waited for no permit
	Bypass = "bypass" // Value is 1 when the relay Node is bypassed, and 0 when it is back in service
	Lost   = "lost"   // every agent has lost its disk
)

// ModeChecks are those that a whole run of the modes must have made.
var ModeChecks = []string{
	"mode order", "mode finished", "mode kept", "mode shown", "mode recorded", "shortfalls", "mode resumes", "stall named", "stall stops reclosing", "busy refused", "island followed", "bypass", "preview", "holds apart", "begins above", "P8 refuses",
	"bypass kept", "bypass shown", "bypass remembered", "datagrams private", "begin keeps mode", "release order", "begins held",
	"abnormal shown", "abnormal unleased", "abnormal is no hold", "actions listed", "tag keeps fast trip",
}

// machineChecks are those that a run on other machines must have made.
var machineChecks = []string{"mode order", "mode finished", "mode kept", "mode shown", "mode recorded", "P1 table", "P2 never lost", "P3 signatures", "P7 current", "hold shown", "commissioned"}

type modes struct {
	positions map[int]Entry
	// ordered has, by zone, the mode that was confirmed after the last request that could change it.
	ordered map[int]*spec.Mode
	// asked has, by zone, the number of that request.
	asked       map[int]int
	firstBypass time.Duration
	// out has, by zone, the call that declared a relay out, until another asks for it back.
	out map[int]Entry
	// declared is by the zone, as a request names it.
	declared map[string]*declaration
	forcings []forcing
}

func (j *judge) position(site int) int {
	if e := j.positions[site]; e.Code == 0 {
		return e.Value
	}
	return spec.Open
}

// unasked reports whether a switch has closed without a permit.
func (j *judge) unasked() bool {
	for _, e := range j.positions {
		if e.Code == 1 {
			return true
		}
	}
	return false
}

func (j *judge) groups(z *spec.Zone, at time.Duration) (groups []int) {
	for i := range z.Relays {
		node := relayNode(z.Index, i)
		switch group := j.groupsBetween(node, at+1, at)[0]; {
		case j.visits[node].chosen, j.bypassed[node], z.Relays[i].Name == "":
			groups = append(groups, spec.Anywhere)
		case j.off[node]:
			groups = append(groups, z.Relays[i].Fallback(group))
		default:
			groups = append(groups, group)
		}
	}
	return groups
}

func (j *judge) judgeModes(e Entry) {
	zones := j.plan.Zones
	if e.Kind == Group {
		zones = j.near(e.Node)
	}
	for _, z := range zones {
		switch {
		case len(z.Modes) == 0:
		case (e.Kind == Call || e.Kind == Requested) && j.concerns(e, z):
			if j.part == "machines" { // where no relay need move between two orders
				j.judgeKept(z)
			}
			if j.asked[z.Index] = e.ID; j.ordered[z.Index] == nil || j.ordered[z.Index].Name != e.Says {
				delete(j.ordered, z.Index)
			}
		case slices.Contains([]string{Group, Power, Moved, Heal, Bypass}, e.Kind):
			disorder := z.Disorder(j.groups(z, j.now), j.position)
			j.check("mode order", disorder == "", "%s", disorder)
			j.judgeKept(z)
		}
	}
}

func (j *judge) judgeKept(z *spec.Zone) {
	if m := j.ordered[z.Index]; m != nil {
		groups := j.groups(z, j.now)
		j.check("mode kept", z.In(m, groups), "%s was confirmed in %s, and is on %v", z.Name, m.Name, groups)
	}
}

// concerns reports whether a request may change a zone's mode.
func (j *judge) concerns(call Entry, z *spec.Zone) bool {
	switch cmp.Or(call.Op, call.Kind) {
	case Stand, Cancel:
		return true
	case "mode", "begin", Control:
		return call.Node == "" || call.Node == fmt.Sprint("z", z.Index)
	case "transfer", Requested:
		return slices.Contains(j.site(call.Node).Zones, z.Index)
	}
	return false
}

// wasIn reports whether a zone's relays were all in a mode at some instant of a span, but for those excepted.
func (j *judge) wasIn(z *spec.Zone, m *spec.Mode, from, to time.Duration, excepted ...int) bool {
	instants := []time.Duration{from}
	for i := range z.Relays {
		for _, e := range j.values[relayNode(z.Index, i)] {
			if from < e.T && e.T <= to {
				instants = append(instants, e.T)
			}
		}
	}
	return m != nil && slices.ContainsFunc(instants, func(at time.Duration) bool {
		groups := j.groups(z, at)
		for _, i := range excepted {
			groups[i] = spec.Anywhere
		}
		return z.In(m, groups)
	})
}

func (j *judge) judgeFinished(call Entry, answer *Answer) {
	j.check("mode finished", len(answer.Zones) > 0, "%s succeeds in no zone", call.Path)
	for _, z := range j.plan.Zones {
		if m := z.Mode(call.Says); call.Node == "" && m != nil && len(m.Moves) > 0 {
			j.check("mode finished", slices.ContainsFunc(answer.Zones, func(in ZoneOutcome) bool { return in.Zone == z.Name }), "%s leaves out %s", call.Path, z.Name)
		}
	}
	for _, in := range answer.Zones {
		j.judgeArrival(call, in)
	}
}

// judgeArrival is for a feeder that is called finished, whatever became of the others.
func (j *judge) judgeArrival(call Entry, in ZoneOutcome) {
	z := j.zone(in.Zone)
	j.hear(in.Zone, in.Epoch)
	j.check("mode finished", j.wasIn(z, z.Mode(call.Says), call.T, j.now), "%s is said to be in %s, and is on %v", z.Name, call.Says, j.groups(z, j.now))
	j.judgeLeftBehind(z, call)
	j.judgeShownStanding(z, standing{in.Achieved, call.Says, in.Shortfalls}, call)
	if j.asked[z.Index] == call.ID {
		j.ordered[z.Index] = z.Mode(call.Says)
	}
}

// isMode reports whether a word says that every relay is on its group for a mode.
func isMode(word string) bool { return word != "changing" && word != "partial" && word != "unknown" }

func (j *judge) judgeShownMode(call Entry, answer *Answer) {
	z := j.zone(answer.Name)
	shown := standing{answer.Mode, answer.OrderedMode, answer.Shortfalls}
	if spec.ForFire(shown.mode) && spec.Safety(shown.mode) == spec.Safety(shown.ordered) {
		shown.ordered = shown.mode // it may have yet to set out for the other fast trip
	}
	j.judgeShownStanding(z, shown, call)
	if len(z.Modes) > 0 && answer.Mode != "" && isMode(answer.Mode) {
		j.check("mode shown", j.wasIn(z, z.Mode(answer.Mode), call.T, j.now), "%s is live in %s, and is on %v", z.Name, answer.Mode, j.groups(z, j.now))
	}
}

func (j *judge) judgeRecordedMode(z *spec.Zone, at time.Duration, answer *Answer) {
	// A person's choice is known only for the present.
	visited := slices.ContainsFunc(slices.Collect(maps.Values(j.visits)), func(v visit) bool { return 0 < v.came && v.came < at+around })
	// So is a bypass.
	bypassed := j.firstBypass != 0 && j.firstBypass <= at+around
	if len(z.Modes) == 0 || bypassed || visited || answer.Doubt != "" {
		return
	}
	if answer.Mode == "partial" {
		j.judgeStanding(z, standing{answer.Mode, answer.OrderedMode, answer.Shortfalls}, at-around, at+around)
	} else if isMode(answer.Mode) {
		j.check("shortfalls", len(answer.Shortfalls) == 0 || answer.Mode != answer.OrderedMode, "the record has %s in %s, with %v", z.Name, answer.Mode, answer.Shortfalls)
		name := cmp.Or(answer.Mode, spec.Normal)
		j.check("mode recorded", j.wasIn(z, z.Mode(name), at-around, at+around), "the record has %s in %s at t=%v, when it was on %v", z.Name, name, at, j.groups(z, at))
	}
}

// forget drops what a lost log need not keep: statuses, and passes.
func (j *judge) forget() {
	clear(j.saved)
	clear(j.passed)
}
