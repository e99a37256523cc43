package diary

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file follows holds by their ids, while several crews hold one thing at once.

// The requests about the hold whose id is Says.
const (
	Place = "place"
	Lift  = "lift"
	// Meddle is another person's try at placing or lifting it.
	Meddle = "meddle"
)

// Hold is one of a zone's list.
type Hold struct{ ID, By string }

// job is a hold's life. What has not happened is at spec.Never.
type job struct {
	node                    string
	placed, lifting, lifted time.Duration
	// refused is set if placing it got a 4xx, and meddled once another's try has.
	refused, meddled bool
}

// Crew is the name in which a job's hold is placed. Jobs whose ids begin alike share one.
func Crew(id string) string { return id[:1] + "-of-the-night-crew" }

func (j *judge) judgeCrews(e Entry) {
	switch call := j.calls[e.ID]; {
	case e.Kind == Call && e.Op == Place:
		j.jobs[e.Says] = &job{node: e.Node, placed: spec.Never, lifting: spec.Never, lifted: spec.Never}
		if len(j.orders[e.Node]) == 0 { // the checks of one client's holds must leave this relay alone
			j.orders[e.Node] = []*order{{held: true, called: e.T}}
		}
	case e.Kind == Call && e.Op == Lift:
		j.jobs[e.Says].lifting = min(j.jobs[e.Says].lifting, e.T)
	case e.Kind != Reply:
	case call.Op == Place && e.Code == http.StatusOK:
		j.jobs[call.Says].placed = e.T
	case call.Op == Place:
		j.jobs[call.Says].refused = refusal(e)
	case call.Op == Lift && e.Code == http.StatusOK:
		j.jobs[call.Says].lifted = min(j.jobs[call.Says].lifted, e.T)
	case call.Op == Meddle:
		j.check("holds stand", e.Code != http.StatusOK, "%s succeeds, on another person's hold", call.Path)
		j.jobs[call.Says].meddled = j.jobs[call.Says].meddled || refusal(e)
	}
}

func refusal(reply Entry) bool {
	var answer Answer
	_ = json.Unmarshal(reply.Body, &answer) // it then has no code
	return reply.Code/100 == 4 && answer.Error.Code != "superseded"
}

// judgeListedHolds is for a live reading, which has every order that was confirmed before it began.
func (j *judge) judgeListedHolds(call Entry, answer *Answer) {
	for id, h := range j.jobs {
		if zone, _, _ := j.relay(h.node); j.plan.Zones[zone].Name != answer.Name {
			continue
		}
		listed := slices.ContainsFunc(answer.HoldList, func(in Hold) bool { return in.ID == id })
		switch own := slices.Contains(answer.HoldList, Hold{id, Crew(id)}); {
		case h.refused:
			j.check("4xx changes nothing", !listed, "hold %s was refused, and is listed", id)
		case h.lifted < call.T:
			j.check("holds lifted", !listed, "hold %s was released at t=%v, and is listed", id, h.lifted)
		case h.placed < call.T && h.lifting == spec.Never:
			j.check("holds stand", own, "hold %s was confirmed at t=%v, and %s lists %v", id, h.placed, answer.Name, answer.HoldList)
			if h.meddled {
				j.check("4xx changes nothing", own, "an order about hold %s was refused, and %s lists %v", id, answer.Name, answer.HoldList)
			}
		}
	}
}

// countJobs gives how many of a zone's crews' holds stood for all of the time since an instant, and how many more may have for some of it.
func (j *judge) countJobs(z *spec.Zone, since time.Duration) (sure, unsure int) {
	for _, h := range j.jobs {
		switch zone, _, _ := j.relay(h.node); {
		case zone != z.Index || h.refused || h.lifted < since:
		case h.placed < since && h.lifting == spec.Never:
			sure++
		default:
			unsure++
		}
	}
	return sure, unsure
}
