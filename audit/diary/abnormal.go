package diary

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file follows a feeder that is declared abnormal, or that is so by a switch which has closed without its settings.

// The requests that declare the zone Node abnormal, and end that.
const (
	Declare   = "declare"
	Undeclare = "undeclare"
)

// declaration has when each was first given, and when it was confirmed. What has not happened is at spec.Never.
type declaration struct{ given, confirmed, ending, ended time.Duration }

func (j *judge) judgeAbnormal(e Entry) {
	call := j.calls[e.ID]
	d, confirms := j.declared[call.Node], e.Kind == Reply && e.Code == http.StatusOK
	switch {
	case e.Kind == Call && e.Op == Declare && (j.declared[e.Node] == nil || j.declared[e.Node].ending != spec.Never):
		j.declared[e.Node] = &declaration{e.T, spec.Never, spec.Never, spec.Never}
	case e.Kind == Call && e.Op == Undeclare:
		j.declared[e.Node].ending = min(j.declared[e.Node].ending, e.T)
	case confirms && call.Op == Declare:
		d.confirmed = min(d.confirmed, e.T)
	case confirms && call.Op == Undeclare:
		d.ended = min(d.ended, e.T)
	case confirms && call.Op == "zone":
		var answer Answer
		if json.Unmarshal(e.Body, &answer) == nil && answer.State == "live" && j.isAbnormal(j.zone(answer.Name).Index, call.T) {
			j.check("abnormal shown", answer.Mode == "" || !isMode(answer.Mode), "%s is declared abnormal, and is live in %s", answer.Name, answer.Mode)
		}
	case e.Kind == Group:
		if zone, _, relay := j.relay(e.Node); j.isAbnormal(zone, e.T) {
			j.check("abnormal unleased", !relay.Leased(e.Value), "%s is leased while its feeder is abnormal", e.Node)
		}
	}
}

func zoneNode(zone int) string { return "z" + strconv.Itoa(zone) }

// isAbnormal reports whether a zone has surely been so from an instant until now.
func (j *judge) isAbnormal(zone int, since time.Duration) bool {
	d := j.declared[zoneNode(zone)]
	return d != nil && d.confirmed < since && d.ending == spec.Never
}

// judgeAbnormalShown is for an answer that has a zone as abnormal at some instant of a span.
func (j *judge) judgeAbnormalShown(z *spec.Zone, from, to time.Duration) {
	d := j.declared[zoneNode(z.Index)]
	declared := d != nil && d.given <= to && from <= d.ended
	// It learns of a switch's return only when that is reported.
	forced := func(f forcing) bool {
		return slices.Contains(j.site(f.node).Zones, z.Index) && f.closed <= to && from-notice <= f.moved
	}
	j.check("abnormal shown", declared || slices.ContainsFunc(j.forcings, forced), "%s is said to be abnormal, though nobody has declared that, or closed a switch without a permit", z.Name)
	uncovered := func(f forcing) bool { return forced(f) && !j.hadItsSettings(z, f, from-notice) }
	j.check("abnormal shown"+InTime, declared || slices.ContainsFunc(j.forcings, uncovered), "%s is still said to be abnormal, long after its relays have followed its switch", z.Name)
}

// hadItsSettings reports whether, by a time, a zone had moved to the mode of a switch that is still closed, with nothing to keep it from saying so.
func (j *judge) hadItsSettings(z *spec.Zone, f forcing, by time.Duration) bool {
	m := z.Serving(j.site(f.node).Index)
	if m == nil || len(m.Moves) == 0 || by < f.closed || f.moved != spec.Never || j.agentsHadFailure(z.Index, f.closed) {
		return false
	}
	for i := range z.Relays {
		if node := relayNode(z.Index, i); j.bypassed[node] || j.visits[node].chosen || j.hadFailure(node, f.closed) {
			return false
		}
	}
	return j.wasIn(z, m, f.closed, by)
}

// forcing is a switch that closed without a permit, and when it next moved, or spec.Never.
type forcing struct {
	node          string
	closed, moved time.Duration
}

func (j *judge) followForcing(move Entry) {
	for i := range j.forcings {
		if f := &j.forcings[i]; f.node == move.Node {
			f.moved = min(f.moved, move.T)
		}
	}
	if move.Code == 1 {
		j.forcings = append(j.forcings, forcing{move.Node, move.T, spec.Never})
	}
}
