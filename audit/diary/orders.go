package diary

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file follows standing orders for fast trip, from what the APIs say of them to what the relays do.

const fastTrip = "fast-trip"

// DespiteHolds is in the query of a supervisor's override.
const DespiteHolds = "despite_holds=true"

// Terms are the body of a standing order.
type Terms struct {
	Mode       string    `json:"mode"`
	Zones      []string  `json:"zones"`
	At         time.Time `json:"at,omitzero"`
	Until      time.Time `json:"until,omitzero"`
	ForRollout bool      `json:"for_rollout,omitzero"`
}

type listedOrder struct {
	ID, By, State string
	Zones         []string
}

// standingOrder is an order's life. What has not happened is at spec.Never.
type standingOrder struct {
	Terms
	owner                            string
	confirmed, cancelling, cancelled time.Duration
	// lapsed says that its time ran out before any zone had it. An API that was cut off may still log it, but no relay may move for it.
	lapsed bool
	// met has the zones that have been said to follow it.
	met map[string]bool
}

// stands reports whether an order was confirmed by some time, and nothing can have ended it since.
func (j *judge) stands(o *standingOrder, since time.Duration) bool {
	return o.confirmed < since && o.cancelling == spec.Never && !j.isOver(o)
}

func (j *judge) isOver(o *standingOrder) bool { return !o.Until.IsZero() && j.reached(o.Until) }

// reached reports whether a clock that agrees with the audit's can have reached a time.
//
// A standing order may start or end 0.5 s early, which is how far apart clocks may be and still agree.
//
//reference:audit What a check allows
func (j *judge) reached(t time.Time) bool { return j.zero.Add(j.now + spec.Agreement).After(t) }

// takeOrder is for a call, whose Node is its sender.
func (j *judge) takeOrder(call Entry) {
	j.followOverrides(call)
	switch o := j.standing[call.Says]; {
	case call.Op == Stand && o == nil:
		o = &standingOrder{owner: "user:" + call.Node, confirmed: spec.Never, cancelling: spec.Never, cancelled: spec.Never, met: map[string]bool{}}
		if _ = json.Unmarshal(call.Body, &o.Terms); !o.ForRollout { // the audit wrote it
			j.standing[call.Says] = o
			return
		}
		j.waivers[o.Zones[0]] = true
		for _, other := range j.standing {
			delete(other.met, o.Zones[0])
		}
	case call.Op == Cancel && o != nil:
		o.cancelling = min(o.cancelling, call.T)
	case call.Op == Control && call.Says == fastTrip && call.Value == 0:
		j.latched[call.Node] = true
	}
}

// followOverrides takes in a call. An override is about the held zones of the order that it cancels.
func (j *judge) followOverrides(call Entry) {
	if call.Op == "hold" {
		delete(j.overridden, call.Node)
	}
	if o := j.standing[call.Says]; call.Op == Cancel && o != nil && strings.Contains(call.Path, DespiteHolds) {
		for _, name := range o.Zones {
			subject := zoneNode(j.zone(name).Index)
			j.overridden[subject] = j.holds[subject]
		}
	}
}

// loseSinceBackup drops what a restore need not bring back.
func (j *judge) loseSinceBackup() {
	maps.DeleteFunc(j.vouched, func(_ instant, told time.Duration) bool { return told > j.backedUp })
	for _, o := range j.standing {
		if o.confirmed > j.backedUp {
			o.cancelling = min(o.cancelling, j.now)
		}
	}
}

func (j *judge) confirmOrder(call Entry, code int, r *report) {
	switch o := j.standing[call.Says]; {
	case o == nil: // a waiver
	case call.Op == Cancel && code == http.StatusNotFound && o.confirmed == spec.Never && j.isOver(o):
		o.lapsed = true
	case call.Op == Cancel && (code == http.StatusOK || code == http.StatusNotFound):
		o.cancelled = min(o.cancelled, j.now)
	case call.Op == Stand && (code == http.StatusOK || strings.HasPrefix(r.Error.Message, "the order "+call.Says+" stands")):
		o.confirmed = min(o.confirmed, j.now)
		for _, in := range slices.Concat(r.Zones, r.Error.Zones) {
			if in.Outcome == "finished" {
				j.judgeMet(call, call.Says, in.Zone)
			}
		}
	}
}

func (j *judge) judgeMet(call Entry, id, zone string) {
	z := j.zone(zone)
	j.check("order met", j.wasIn(z, z.Mode(fastTrip), call.T, j.now), "%s at o%d has %s met in %s, which is on %v", call.Path, call.Via, id, zone, j.groups(z, j.now))
	j.standing[id].met[zone] = !j.waivers[zone]
}

// judgeOrderedMove wants an order behind each start towards fast trip, and none in the way of a move out of it.
func (j *judge) judgeOrderedMove(e Entry) {
	zone, index, _ := j.relay(e.Node)
	z, subject := j.plan.Zones[zone], fmt.Sprint("z", zone)
	calledFor := j.latched[subject]
	for id, o := range j.standing {
		calledFor = calledFor || slices.Contains(o.Zones, z.Name) && o.cancelled == spec.Never && !o.lapsed && j.reached(o.At)
		putOff := j.holds[subject] && o.cancelling == spec.Never
		if o.met[z.Name] && (j.stands(o, j.now) || putOff) {
			j.check("order stands", e.Value == z.Defaults(z.Mode(fastTrip))[index], "%s goes to group %d, while %s stands", e.Node, e.Value, id)
		}
	}
	if fast := z.Mode(fastTrip); z.In(fast, j.trueGroups(z)) && j.holds[subject] && !j.overridden[subject] {
		j.check("hold keeps fast trip", e.Value == z.Defaults(fast)[index], "%s goes to group %d, while %s is held", e.Node, e.Value, z.Name)
	}
	if z.In(z.Mode(spec.Normal), j.trueGroups(z)) {
		j.check("order called for", calledFor, "%s goes to group %d, and no order can be in force", e.Node, e.Value)
	}
}

// judgeZoneOrders is for a live reading.
func (j *judge) judgeZoneOrders(call Entry, r *report) {
	j.judgeListed(call, r.Name, r.Orders)
	trace := slices.ContainsFunc(r.Orders, func(o listedOrder) bool { return o.ID == Trespass }) || slices.ContainsFunc(r.HoldList, func(h Hold) bool { return h.ID == Trespass })
	j.check("rights", !trace, "%s has an order or a hold that was refused", r.Name)
}

func (j *judge) judgeAllOrders(call Entry, r *report) {
	for _, z := range j.plan.Zones {
		if !slices.Contains(r.Unheard, z.Name) {
			j.judgeListed(call, z.Name, slices.DeleteFunc(slices.Clone(r.Orders), func(o listedOrder) bool { return !slices.Contains(o.Zones, z.Name) }))
		}
	}
}

func (j *judge) judgeListed(call Entry, zone string, listed []listedOrder) {
	for id, o := range j.standing {
		i := slices.IndexFunc(listed, func(l listedOrder) bool { return l.ID == id })
		switch {
		case !slices.Contains(o.Zones, zone), o.cancelled < call.T:
			j.check("orders listed", i < 0, "%s at o%d has %v for %s, where %s does not stand", call.Path, call.Via, listed, zone, id)
		case j.stands(o, call.T):
			j.check("orders listed", i >= 0, "%s at o%d lacks %s for %s, which was confirmed at t=%v", call.Path, call.Via, id, zone, o.confirmed)
		}
		if i < 0 {
			continue
		}
		if j.check("names", listed[i].By == o.owner, "%s is by %s, and is listed as by %s", id, o.owner, listed[i].By); listed[i].State == "met" {
			j.judgeMet(call, id, zone)
		}
	}
}
