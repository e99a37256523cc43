package diary

import (
	"encoding/json"
	"net/http"
	"slices"
)

// This file checks that a relay that was declared out stays out, whatever becomes of the zone's log.

func (j *judge) judgeBypasses(e Entry) {
	switch call := j.calls[e.ID]; {
	case e.Kind == Call && e.Op == "reinstate":
		zone, _, _ := j.relay(e.Node)
		delete(j.out, zone)
	case e.Kind == Reply && call.Op == "bypass" && e.Code == http.StatusOK:
		zone, _, _ := j.relay(call.Node)
		j.out[zone] = Entry{T: e.T, Node: call.Node}
	case e.Kind == Reply && call.Op == "zone" && e.Code == http.StatusOK:
		j.judgeShownBypass(call, e)
	case e.Kind == Group:
		zone, _, relay := j.relay(e.Node)
		if out, so := j.out[zone]; so {
			_, index, _ := j.relay(out.Node)
			z := j.plan.Zones[zone]
			j.check("bypass kept", !relay.Leased(e.Value), "%s is leased while %s is out", e.Node, out.Node)
			j.check("bypass kept", z.Spares(index, j.groups(z, j.now)), "%s is on %v, which is not proven without %s", z.Name, j.groups(z, j.now), out.Node)
		}
	}
}

// judgeShownBypass lets a zone leave the relay out of its answer only while it says that it does not know its mode.
func (j *judge) judgeShownBypass(call, reply Entry) {
	var answer Answer
	if len(j.out) == 0 || json.Unmarshal(reply.Body, &answer) != nil || answer.State != "live" || slices.Contains([]string{"", "unknown"}, answer.Mode) {
		return
	}
	if out, so := j.out[j.zone(answer.Name).Index]; so && out.T < call.T {
		_, _, relay := j.relay(out.Node)
		j.check("bypass shown", answer.Bypassed == relay.Name, "%s is live in %s with %q out, and %s is", answer.Name, answer.Mode, answer.Bypassed, relay.Name)
	}
}
