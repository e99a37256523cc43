package diary

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what a feeder with modes must not do: close a switch under a hold, guess a mode, or put people's relays back out of turn.

type restraint struct {
	// barred has, by held feeder, the switches that the hold's answer says may not have been stopped.
	barred map[string][]string
	// unstated has the zones that were begun with no mode, and have been asked for nothing since.
	unstated map[int]bool
}

// judgeRestraint sees each entry before it has taken effect.
func (j *judge) judgeRestraint(e Entry) {
	switch call := j.calls[e.ID]; {
	case e.Kind == Reply && call.Op == "hold" && e.Code == http.StatusOK:
		var answer Answer
		_ = json.Unmarshal(e.Body, &answer) // "answers readable" sees to that
		j.barred[call.Node] = slices.Concat(answer.Closed, answer.Unconfirmed)
	case e.Kind == Call && e.Op == "release" && e.Says != TakeBack:
		delete(j.barred, e.Node)
	case e.Kind == Lost:
		clear(j.barred)
	case e.Kind == Driven && e.Value == spec.Away, e.Kind == Requested && e.Value == 0:
		j.judgeBarred(e)
	case e.Kind == Group:
		j.judgeReturn(e)
	}
	for _, z := range j.plan.Zones {
		if len(z.Modes) > 0 {
			j.judgeUnstated(z, e)
		}
	}
}

// judgeBarred wants a request on a held feeder to end in its withdrawal, and not in a command to close.
func (j *judge) judgeBarred(e Entry) {
	site := j.site(e.Node)
	for _, index := range site.Zones {
		z := j.plan.Zones[index]
		if excepted, held := j.barred[fmt.Sprint("z", index)]; held && !slices.Contains(excepted, site.Name) && len(z.Serving(site.Index).Moves) > 0 {
			j.check("switch held", e.Kind != Driven, "%s is told to close, after the hold on %s was answered", site.Name, z.Name)
		}
	}
}

func (j *judge) judgeUnstated(z *spec.Zone, e Entry) {
	switch {
	case e.Kind == Call && e.Op == "begin" && e.Says == "":
		j.unstated[z.Index] = true
	case !j.unstated[z.Index]:
	case (e.Kind == Call || e.Kind == Requested) && (j.concerns(e, z) || e.Op == "withdraw"):
		delete(j.unstated, z.Index)
	case e.Kind == Group:
		if zone, _, relay := j.relay(e.Node); zone == z.Index {
			j.check("begin keeps mode", relay.Fallback(e.Value) == relay.Fallback(j.kept(e.Node)), "%s was begun with no mode, and %s goes to group %d", z.Name, e.Node, e.Value)
		}
	}
}

// trueGroups are the defaults of the groups that a zone's relays are really on, whoever chose them.
func (j *judge) trueGroups(z *spec.Zone) (groups []int) {
	for i := range z.Relays {
		node := relayNode(z.Index, i)
		if groups = append(groups, z.Relays[i].Fallback(j.kept(node))); j.bypassed[node] || z.Relays[i].Name == "" {
			groups[i] = spec.Anywhere
		}
	}
	return groups
}

// judgeReturn wants a feeder that people have left on a proven order to stay on one as their relays are put back.
func (j *judge) judgeReturn(e Entry) {
	zone, index, relay := j.relay(e.Node)
	z := j.plan.Zones[zone]
	if len(z.Modes) == 0 || !j.visits[e.Node].chosen {
		return
	}
	if groups := j.trueGroups(z); z.Disorder(groups, j.position) == "" {
		groups[index] = relay.Fallback(e.Value)
		disorder := z.Disorder(groups, j.position)
		j.check("release order", disorder == "", "once %s is put back, %s", e.Node, disorder)
	}
}

// judgeLeftBehind wants no relay of a finished feeder to be on another mode's group, where a person left it before the order.
func (j *judge) judgeLeftBehind(z *spec.Zone, call Entry) {
	m := z.Mode(call.Says)
	if m == nil {
		return
	}
	for i, group := range j.trueGroups(z) {
		if v := j.visits[relayNode(z.Index, i)]; v.chosen && v.left < call.T && group != spec.Anywhere {
			j.check("mode finished", group == z.Defaults(m)[i], "%s is said to be in %s, and a person has left %s on group %d", z.Name, m.Name, z.Relays[i].Name, group)
		}
	}
}
