package record_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// This file judges a shift by what its operators sent, and what the devices did.

const (
	// sampled is how often the devices are read, and dateSlack covers the links' delay and a node's poll.
	sampled, dateSlack = 2 * time.Millisecond, 250 * time.Millisecond
	// recovery is how long after a failure a zone may be slow.
	recovery = 3 * time.Second
)

func (g *given) String() string {
	return fmt.Sprintf("%s by %s (%s) of %s %s%s in %v, %s to %s: %d %s", g.kind, g.by, g.reason, g.path, g.id, g.mode, g.zones,
		g.from.Format("05.000"), g.to.Format("05.000"), g.Status, g.Body)
}

// outcomeIn is what the answer says of a zone, if it lists them.
func (s *shift) outcomeIn(g *given, zone int) string {
	var answer reply.Ordering
	require.NoError(s.T, json.Unmarshal(g.Body, &answer))
	for _, z := range append(answer.Zones, g.Refusal().Zones...) {
		if z.Zone == s.Plan.Zones[zone].Name {
			return z.Outcome
		}
	}
	return ""
}

// took reports whether an answer says that an order has acted in a zone, and whether it leaves open that it has.
func (s *shift) took(g *given, zone int) (surely, perhaps bool) {
	var holding control.Holding
	require.NoError(s.T, json.Unmarshal(g.Body, &holding))
	switch outcome := s.outcomeIn(g, zone); {
	case !slices.Contains(g.zones, zone) || outcome == "refused" || holding.Already:
		return false, false
	case g.kind == "release": // a zone of a site may have had nothing to release
		return g.Status == http.StatusOK && len(g.zones) == 1, g.Status == http.StatusOK || outcome != ""
	case outcome != "":
		return outcome != "not_certified", true
	}
	return g.Status == http.StatusOK, g.Status == http.StatusOK
}

func (s *shift) judge() {
	events := rig.Decoded[picture.Page](s.Cluster, "GET", "/v1/events?limit=20000", "").Events
	var modes []string
	for z, zone := range s.Plan.Zones {
		own := slices.DeleteFunc(slices.Clone(events), func(e *picture.Event) bool { return e.Zone != zone.Name })
		s.judgeDeeds(z, own)
		modes = append(modes, s.judgeEnd(z, own))
		s.judgeSwitches(z, own)
		for _, g := range s.where(func(g *given) bool { return slices.Contains(g.zones, z) }) {
			if g.kind == "mode" {
				s.judgeMode(z, g)
			} else if g.kind == "hold" && g.Status == http.StatusOK {
				s.judgeHold(z, g, own)
			}
		}
	}
	s.judgeExport(events)
	s.judgeRelease(modes)
	counts := map[string]int{}
	for _, g := range s.orders {
		counts[fmt.Sprint(g.kind, " ", g.Status)]++
	}
	s.T.Log(len(s.orders), "orders and", len(events), "events:", counts)
	for _, kind := range []string{"hold 200", "release 200", "mode 200", "release 409"} {
		require.Positive(s.T, counts[kind], "the shift has no %s to judge", kind)
	}
}

var eventKinds = map[string]string{"hold": "held", "release": "released", "mode": "ordered"}

// judgeDeeds wants one event for each order that acted, in its author's name, and none for any other.
func (s *shift) judgeDeeds(zone int, events []*picture.Event) {
	told := map[string]int{}
	for _, e := range events {
		if e.Kind != "held" && e.Kind != "released" && e.Kind != "ordered" {
			continue
		}
		told[e.Reason]++
		require.Equal(s.T, 1, told[e.Reason], "an order has acted twice: %+v", e)
		tries := s.where(func(g *given) bool { return g.reason == e.Reason })
		require.NotEmpty(s.T, tries, "nobody gave %+v", e)
		g := tries[0]
		require.Equal(s.T, []string{eventKinds[g.kind], g.by}, []string{e.Kind, e.By}, "%v", g)
		require.True(s.T, (g.id == "" || e.Hold == g.id) && strings.HasPrefix(e.Text, g.mode), "%+v is not %v", e, g)
		require.True(s.T, slices.ContainsFunc(tries, func(g *given) bool {
			_, perhaps := s.took(g, zone)
			return perhaps && e.At.After(g.from.Add(-dateSlack)) && (g.Status != http.StatusOK || e.At.Before(g.to.Add(dateSlack)))
		}), "no answer allows for %+v: %v", e, tries)
		if g.kind == "release" {
			hold := s.where(func(o *given) bool { return o.kind == "hold" && o.id == e.Hold })[0]
			require.True(s.T, hold.path == g.path && strings.Contains(e.Text, "of "+hold.by) && (g.id != "" || hold.by == g.by), "%v lifted %v", g, hold)
		}
	}
	for _, g := range s.orders {
		if surely, _ := s.took(g, zone); surely {
			require.Equal(s.T, 1, told[g.reason], "no event tells of %v", g)
		}
	}
}

// judgeEnd wants the holds and the mode that the events add up to, in the last reading and on the devices.
// A feeder that is held may still be in fast trip. It returns the mode.
func (s *shift) judgeEnd(zone int, events []*picture.Event) string {
	var told, shown []string
	mode := plan.Normal
	for _, e := range events {
		switch e.Kind {
		case "held":
			told = append(told, e.Hold)
		case "released":
			require.Contains(s.T, told, e.Hold)
			told = slices.DeleteFunc(told, func(id string) bool { return id == e.Hold })
		case "ordered":
			mode, _, _ = strings.Cut(e.Text, " ")
		}
	}
	for _, hold := range s.HoldsOf(zone) {
		shown = append(shown, hold.ID)
	}
	require.Equal(s.T, told, shown)
	last := s.history[zone][len(s.history[zone])-1]
	held := slices.ContainsFunc(s.HoldsOf(zone), func(h reply.Hold) bool { return h.Site == "" })
	kept := held && s.allIn(zone, plan.FastTrip, last.groups)
	require.True(s.T, kept || s.allIn(zone, mode, last.groups), "zone %d is on %v, and not in %s", zone, last.groups, mode)
	return mode
}

// judgeRelease wants each feeder in the mode that was last ordered, once its holds are released.
func (s *shift) judgeRelease(modes []string) {
	for zone, mode := range modes {
		for _, hold := range s.HoldsOf(zone) {
			placed := s.where(func(g *given) bool { return g.kind == "hold" && g.id == hold.ID })[0]
			s.Must("DELETE", placed.path+"/hold"+rig.LongWait+"&anyones=true&id="+hold.ID, "")
		}
		s.Await("its last mode", func() bool { return s.allIn(zone, mode, s.groupsOf(zone)) })
	}
}

func (s *shift) allIn(zone int, mode string, groups []plan.Group) bool {
	z := s.Plan.Zones[zone]
	number, _ := z.ModeNamed(mode)
	for r, group := range groups {
		want := z.Relays[r].Default()
		if number > 0 {
			path := z.Paths(&z.Modes[number-1])[r]
			want = path[len(path)-1]
		}
		if max(group, z.Relays[r].Default()) != want {
			return false
		}
	}
	return true
}

// during reports whether a zone's devices fit at any time in a span.
func (s *shift) during(zone int, from, to time.Time, fit func([]plan.Group) bool) bool {
	past := s.history[zone]
	for i, m := range past {
		if !m.at.After(to) && (i == len(past)-1 || past[i+1].at.After(from)) && fit(m.groups) {
			return true
		}
	}
	return false
}

func (s *shift) judgeSwitches(zone int, events []*picture.Event) {
	for _, e := range events {
		if e.Kind == "switched" && e.Doubt == "" && e.At.After(s.history[zone][0].at.Add(dateSlack)) {
			r := slices.IndexFunc(s.Plan.Zones[zone].Relays, func(r plan.Relay) bool { return r.Name == e.Relay })
			on := func(want bool) bool {
				return s.during(zone, e.At.Add(-dateSlack), e.At.Add(dateSlack), func(groups []plan.Group) bool { return (int(groups[r]) == *e.Group) == want })
			}
			require.True(s.T, on(true) && on(false), "no device did this: %+v", e)
		}
	}
}

// judgeMode wants "finished" only of devices that got there, and "superseded" only after another order.
func (s *shift) judgeMode(zone int, g *given) {
	rivals := s.where(func(o *given) bool {
		_, perhaps := s.took(o, zone)
		return o.kind == "mode" && o.mode != g.mode && perhaps && !o.from.After(g.to) && !o.to.Before(g.from)
	})
	troubled := slices.ContainsFunc(s.troubled[zone], func(span [2]time.Time) bool { return span[0].Before(g.to) && span[1].Add(recovery).After(g.from) })
	outcome := s.outcomeIn(g, zone)
	require.Equal(s.T, g.malformed, outcome == "", "%v", g)
	switch outcome {
	case "":
		require.Contains(s.T, []int{http.StatusBadRequest, http.StatusNotFound}, g.Status, "%v", g)
	case "finished":
		require.True(s.T, s.during(zone, g.from, g.to.Add(sampled), func(groups []plan.Group) bool { return s.allIn(zone, g.mode, groups) }), "zone %d never got there: %v", zone, g)
	case "superseded":
		require.NotEmpty(s.T, rivals, "zone %d had no other order: %v", zone, g)
	default:
		if s.blamesAHold(g, zone) {
			return
		}
		away := s.during(zone, g.to.Add(-time.Second), g.to, func(groups []plan.Group) bool { return !s.allIn(zone, g.mode, groups) })
		require.True(s.T, troubled || len(rivals) > 0 && away || g.to.Sub(g.from) < time.Second, "zone %d was sound, and is blamed: %v", zone, g)
	}
}

// blamesAHold reports whether an answer for normal names a hold that had been given on the zone or its relays.
func (s *shift) blamesAHold(g *given, zone int) bool {
	i := slices.IndexFunc(g.Refusal().Zones, func(z reply.Ordered) bool { return z.Zone == s.Plan.Zones[zone].Name })
	return g.mode == plan.Normal && slices.ContainsFunc(s.orders, func(o *given) bool {
		onRelays := o.kind == "hold" && o.zones[0] == zone && !strings.HasPrefix(o.path, "/v1/sites/")
		return onRelays && o.from.Before(g.to) && strings.Contains(g.Refusal().Zones[i].Why, "(id "+o.id+")")
	})
}

// judgeHold wants a hold shown, and its relays off their leases, until the order that released it was given.
func (s *shift) judgeHold(zone int, g *given, events []*picture.Event) {
	until := time.Now()
	if i := slices.IndexFunc(events, func(e *picture.Event) bool { return e.Kind == "released" && e.Hold == g.id }); i >= 0 {
		until = s.where(func(o *given) bool { return o.reason == events[i].Reason })[0].from
	}
	for _, r := range s.readings {
		if r.zone == zone && r.State == picture.Live && r.from.After(g.to) && r.to.Before(until) {
			require.True(s.T, slices.ContainsFunc(r.HoldList, func(h reply.Hold) bool { return h.ID == g.id && h.By == g.by }), "a reading lacks %v", g)
		}
	}
	var answer control.Holding
	require.NoError(s.T, json.Unmarshal(g.Body, &answer))
	for r, relay := range s.Plan.Zones[zone].Relays {
		if held := g.relay == r || g.path == s.ZonePath(zone); held && !slices.Contains(answer.Unconfirmed, relay.Name) && g.to.Add(sampled).Before(until) {
			require.False(s.T, s.during(zone, g.to.Add(sampled), until, func(groups []plan.Group) bool { return groups[r] < relay.Default() }), "%s was leased under %v", relay.Name, g)
		}
	}
}

func (s *shift) judgeExport(events []*picture.Event) {
	var want, got []string
	for _, e := range events {
		want = append(want, fmt.Sprintln(e.At.Format("2006-01-02T15:04:05.000Z"), e.Zone, e.Kind, e.Relay, e.Site, e.Text, e.By, e.Reason, e.Doubt))
	}
	for _, row := range s.Exported() {
		if row["kind"] != "gap" {
			got = append(got, fmt.Sprintln(row["time"], row["zone"], row["kind"], row["relay"], row["site"], row["text"], row["by"], row["reason"], row["doubt"]))
		}
	}
	slices.Sort(want)
	slices.Sort(got)
	require.Equal(s.T, want, slices.DeleteFunc(got, func(row string) bool { return row > want[len(want)-1] }), "but for what has happened since")
}

// judgeLate allows a new ticket to be refused only beside an order for fast trip.
func (s *shift) judgeLate() {
	for _, g := range s.late {
		require.NotEmpty(s.T, s.where(func(o *given) bool { return o.mode == plan.FastTrip && !o.from.After(g.to) && !o.to.Before(g.from) }), "%v", &g)
	}
}
