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

// mayBeAbnormal reports whether a zone may have been so at some instant of a span. It learns of a switch's return only when that is reported.
func (j *judge) mayBeAbnormal(zone int, from, to time.Duration) bool {
	if d := j.declared[zoneNode(zone)]; d != nil && d.given <= to && from <= d.ended {
		return true
	}
	return slices.ContainsFunc(j.forcings, func(f forcing) bool {
		return slices.Contains(j.site(f.node).Zones, zone) && f.closed <= to && from-notice <= f.moved
	})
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
