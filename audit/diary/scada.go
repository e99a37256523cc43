package diary

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what the outstation shows its master, and what it answers to controls.

// Inputs is how many each feeder has.
const Inputs = 8

// Three of a feeder's inputs, and two of an input's flags.
const (
	achievedInput, staleInput, normalInput = 1, 3, 6
	online, set                            = 0x01, 0x80
)

// toMissAPI is how long the outstation has to show that its API is lost.
const toMissAPI = 4 * time.Second

func (j *judge) judgePoints(call Entry, flags []byte) {
	if len(flags) != Inputs*len(j.plan.Zones) {
		j.check("points true", false, "the outstation has %d inputs", len(flags))
		return
	}
	blind := max(j.outage("o0").Since(), j.outage("o1").Since()) < call.T-toMissAPI
	for _, z := range j.plan.Zones {
		own := flags[Inputs*z.Index:][:Inputs]
		good := own[achievedInput]&online != 0
		if blind || j.leaderless(z) < call.T-notice {
			j.check("points true", !good && own[staleInput] == online|set, "%s has long had no leader or no API, and has the flags %x", z.Name, own)
		}
		if own[achievedInput] == online|set {
			lapse := j.longLapse(z, call.T-notice)
			j.check("shown protected", lapse == "", "the outstation has %s in fast trip, and %s", z.Name, lapse)
		}
		if own[normalInput] == online|set {
			j.check("points true", j.wasIn(z, z.Mode(spec.Normal), call.T-notice, j.now), "the outstation has %s in normal, and it is on %v", z.Name, j.groups(z, j.now))
		}
		if j.late[call.ID] {
			fast := z.In(z.Mode(fastTrip), j.trueGroups(z))
			j.check("points true", good && fast == (own[achievedInput]&set != 0), "%s has the flags %x, long after the last failure", z.Name, own)
		}
	}
}

// judgeControl wants no success from a zone that cannot log the order, and the refusal that is due.
func (j *judge) judgeControl(call Entry, status int) {
	for _, z := range j.plan.Zones {
		if call.Node == fmt.Sprint("z", z.Index) && j.diskless(z) < call.T {
			j.check("controls true", status != 0, "%s succeeds, and %s has no majority", call.Path, z.Name)
		}
	}
	if call.Value != 0 {
		j.check("controls true", status == call.Value, "%s gets the status %d, not %d", call.Path, status, call.Value)
	} else if status == 0 && call.Says == spec.Normal {
		delete(j.latched, call.Node)
	}
}
