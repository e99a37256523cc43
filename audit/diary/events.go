package diary

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// This file checks the API's events against each other, and against what happened.

// Happening is one of the API's events.
type Happening struct {
	ID                             int64
	At                             time.Time
	Kind, Zone, Relay, Site, Doubt string
	Group                          int
	Epoch                          uint64

	// life is the start of the API that streamed it.
	arrived, life time.Duration
}

type events struct {
	// stream has what one client was sent as it kept resuming, gaps too. listed has what another paged through.
	stream, listed []Happening
	// pages has when each of that client's good requests began and was answered.
	pages [][2]time.Duration
}

// lapse is when a relay's timer ran out, as closely as its node can know.
type lapse struct{ earliest, latest time.Duration }

// A node that starts during a lease cannot know when that was last renewed. So `events true` takes any time
// that the lease could have ended, if the event says that its time is in doubt.
//
//reference:audit What a check allows
func (j *judge) lapseOf(e Entry) lapse {
	if _, _, relay := j.relay(e.Node); j.starts[e.Node] > e.T-relay.Timeout {
		return lapse{j.starts[e.Node], j.starts[e.Node] + relay.Timeout}
	}
	return lapse{e.T, e.T}
}

func (j *judge) streamed(e Entry) {
	h := Happening{arrived: e.T, life: j.starts["o0"]}
	j.check("answers readable", json.Unmarshal(e.Body, &h) == nil, "the stream has %s", e.Body)
	j.stream = append(j.stream, h)
}

func (j *judge) judgeEvents() {
	j.judgeStream()
	all := slices.Concat(j.stream, j.listed)
	told := func(match func(Happening) bool, format string, args ...any) {
		j.check("events told", slices.ContainsFunc(all, match), "no event tells that "+format, args...)
	}
	// watched reports whether the API ran on for long enough to pass on what it saw in a span, and was then asked.
	watched := func(from, to time.Duration) bool {
		next := slices.IndexFunc(j.pages, func(page [2]time.Duration) bool { return page[0] > to+notice })
		return next >= 0 && !j.interrupted("o0", from, j.pages[next][1])
	}
	names := j.names()
	for subject, orders := range j.orders {
		orders = slices.DeleteFunc(slices.Clone(orders), func(o *order) bool { return o.epochs == nil })
		for i := 1; i < len(orders); i++ {
			was, is := orders[i-1], orders[i]
			if kind := map[bool]string{true: "held", false: "released"}[is.held]; was.held != is.held && watched(was.called, is.confirmed) {
				told(func(h Happening) bool {
					// Its epoch is the one in which the API saw it, which comes before that of the next order.
					inTime := h.Epoch <= is.epochs[h.Zone] || h.At.Sub(j.zero) < is.confirmed+around && (i+1 == len(orders) || h.Epoch < orders[i+1].epochs[h.Zone])
					return h.Kind == kind && h.Relay+h.Site == names[subject] && was.epochs[h.Zone] < h.Epoch && is.epochs[h.Zone] > 0 && inTime
				}, "%s was %s at t=%v", subject, kind, is.confirmed)
			}
		}
	}
	for node, name := range names {
		if node[0] != 'r' {
			continue
		}
		for _, h := range j.listed {
			if at := h.At.Sub(j.zero); h.Kind == "switched" && h.Relay == name && h.Group > 0 {
				// A fallback that its node did not see is dated by the relay's timer, whatever pickup held it up, and must say so.
				lapsed := h.Doubt != "" && j.onDefault(node, h.Group) && slices.ContainsFunc(j.lapses[node], func(l lapse) bool { return l.earliest-around < at && at < l.latest+around })
				// So is one of a relay that had no power, and then booted on that group.
				next := slices.IndexFunc(j.values[node], func(e Entry) bool { return e.T > at })
				booted := h.Doubt != "" && next >= 0 && j.values[node][next].dark < at+around && j.values[node][next].Kind == Power && j.values[node][next].Value == h.Group
				j.check("events true", lapsed || booted || slices.Contains(j.groupsBetween(node, at-around, at+around), h.Group), "an event has %s go to group %d at t=%v, with the doubt %q", node, h.Group, at, h.Doubt)
			}
		}
		for _, e := range j.values[node] {
			if j.settled && e.T > j.settledAt && watched(e.T, e.T) && len(j.groupsBetween(node, e.T+1, e.T+2*around)) == 1 {
				told(func(h Happening) bool {
					return h.Kind == "switched" && h.Relay == name && h.Group == e.Value && (h.At.Sub(j.zero)-e.T).Abs() < around
				}, "%s went to group %d at t=%v", node, e.Value, e.T)
			}
		}
	}
}

// names gives relays' and sites' names by node.
func (j *judge) names() map[string]string {
	names := map[string]string{}
	for _, z := range j.plan.Zones {
		for i := range z.Relays {
			names[relayNode(z.Index, i)] = z.Relays[i].Name
		}
	}
	for i := range j.plan.Sites {
		names[fmt.Sprint("s", i)] = j.plan.Sites[i].Name
	}
	return names
}

// judgeStream wants each listed event once and in order, and a gap exactly where the API restarted.
func (j *judge) judgeStream() {
	listed := make([]int64, len(j.listed))
	for i, h := range j.listed {
		listed[i] = h.ID
	}
	j.check("events whole", slices.IsSorted(listed) && len(slices.Compact(slices.Clone(listed))) == len(listed), "the list repeats an event, or goes back")
	var last Happening
	gap := false
	for _, h := range j.stream {
		if h.Kind == "gap" {
			gap = true
			continue
		}
		if last.ID > 0 {
			next, _ := slices.BinarySearch(listed, last.ID+1)
			whole := h.life == last.life && (next == len(listed) || listed[next] >= h.ID)
			j.check("events whole", h.ID > last.ID && (gap && h.life != last.life || !gap && whole), "the stream goes from event %d to %d at t=%v, with gap=%t", last.ID, h.ID, h.arrived, gap)
		}
		last, gap = h, false
	}
}
