package diary

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what is said of machines: which have trouble, and which can be stopped.

type machine struct {
	Name     string
	Troubles []struct{ Cause, Text string }
}

// toDiagnose is how long an API has to name a machine's trouble.
//
// `machines true` gives an API 15 s to show a lost machine, or 70 s if that is metered, and takes any cause.
//
//reference:audit What a check allows
const toDiagnose = 10*time.Second + notice

func (j *judge) place(e Entry) {
	j.placed[e.Says] = append(j.placed[e.Says], e.Node)
	if e.Value == 1 {
		j.askedEvery[e.Node] = spec.Metered - notice
	}
}

// judgeCanStop wants a yes to leave each zone a majority, and an API, that have worked at some time since the question.
func (j *judge) judgeCanStop(call Entry, r *report) {
	var going []string
	machines := strings.Fields(call.Says)
	for _, name := range machines {
		going = append(going, j.placed[name]...)
	}
	gone := func(node string) bool { return slices.Contains(going, node) || j.outage(node).Since() < call.T }
	safe := !gone("o0") || !gone("o1")
	for _, z := range j.plan.Zones {
		safe = safe && len(slices.DeleteFunc(agentsOf(z), gone)) > z.Agents/2
	}
	if !safe || j.late[call.ID] {
		j.check("can-stop", r.Safe == safe, "o%d says that stopping %v is safe: %t", call.Via, machines, r.Safe)
	}
}

// judgeMachines wants trouble shown for a machine that has long been lost, and for none once all is well.
func (j *judge) judgeMachines(call Entry, r *report) {
	api := fmt.Sprint("o", call.Via)
	j.check("machines true", len(r.Machines) == len(j.placed), "%s lists %d machines", api, len(r.Machines))
	for _, m := range r.Machines {
		since := j.starts[api]
		for _, node := range j.placed[m.Name] {
			since = max(since, j.unheard(node))
		}
		if lost := since < call.T-toDiagnose; lost || j.late[call.ID] {
			j.check("machines true", lost == (len(m.Troubles) > 0), "%s gives %s the troubles %v, and it is lost: %t", api, m.Name, m.Troubles, lost)
		}
	}
}
