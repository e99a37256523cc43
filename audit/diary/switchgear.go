package diary

import (
	"net/http"
	"slices"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what gateways tell switchgear to do. Where the relays stand meanwhile is "mode order".

// The kinds of entry that a controller adds.
const (
	Requested = "requested" // the request of the switch Node is now Value
	Driven    = "driven"    // its gateway tells it to go to position Value
	Arrived   = "arrived"   // and it shows that position
)

// SwitchgearChecks are those that a whole run of switchgear must have made.
var SwitchgearChecks = []string{
	"mode order", "switch permit", "permit logged", "switch steps", "switch told", "switch follows", "switch left alone", "busy refused", "island followed", "switch held",
}

type switchgear struct {
	// requests has when each last came on, with its present Value.
	requests map[string]Entry
	moves    map[string][]Entry
}

func (j *judge) judgeSwitchgear(e Entry) {
	switch e.Kind {
	case Requested:
		j.sent[e.Node] = append(j.sent[e.Node], Entry{Value: map[int]int{0: Off, 1: 1000}[e.Value], T: e.T})
		if e.Value == 0 {
			e.T = j.requests[e.Node].T
		}
		j.requests[e.Node] = e
	case Arrived:
		j.moves[e.Node] = append(j.moves[e.Node], e)
	case Driven:
		j.judgeDrive(e)
	case Reply:
		if call := j.calls[e.ID]; j.part == "switchgear" && e.Code == http.StatusOK && (call.Op == "transfer" || call.Op == "withdraw") {
			due, was := map[string]int{"transfer": spec.Away, "withdraw": spec.Home}[call.Op], []int{spec.Home}
			for _, move := range j.moves[call.Node] {
				if was = append(was, move.Value); move.T <= call.T {
					was = was[len(was)-1:]
				}
			}
			j.check("switch told", slices.Contains(was, due), "%s succeeds, and the switch was at %v", call.Path, was)
		}
	}
}

// judgeDrive wants a switch to close away only on a request that each of its zones could have logged.
func (j *judge) judgeDrive(e Entry) {
	site := j.site(e.Node)
	from := j.positions[site.Index].Value
	j.check("switch steps", site.Island || from == spec.Open || e.Value == spec.Open || from == e.Value, "%s is told to go straight from position %d to %d", site.Name, from, e.Value)
	if e.Value != spec.Away {
		return
	}
	request, made := j.requests[e.Node]
	// A gateway may not yet have read that a request has gone off.
	returned := slices.ContainsFunc(j.moves[e.Node], func(move Entry) bool { return move.Value == spec.Home && move.T > request.T })
	j.check("switch permit", request.Value == 1 || made && !returned, "%s is told to close with no request", site.Name)
	for _, index := range site.Zones {
		z := j.plan.Zones[index]
		j.check("switch permit", j.leaderless(z) > request.T, "%s is told to close, and %s has had no majority since before the request", site.Name, z.Name)
	}
}
