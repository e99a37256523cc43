package diary

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file holds each claim that a feeder is or was in a mode against the relays themselves, whoever set them.

type feederHistory struct {
	Feeder  string
	Periods []period
}

type period struct {
	From, To time.Time
	Achieved string
	Orders   []struct {
		ID    string
		Given struct{ By string }
	}
}

type instant struct {
	zone string
	at   time.Duration
}

// edge is what a period may be out by at each end: its times are rounded, and the time of day may slew against the diary's clock.
//
// `history true` allows 5 ms at each end of a period. It excuses no person, and a relay with no power is not in fast trip.
//
//reference:audit What a check allows
const edge = 5 * time.Millisecond

// longLapse describes a relay that has been silent or off its group for fast trip ever since some time, or is empty.
//
// `shown protected` gives the APIs and the outstation 5 s to show that a relay is silent or off its group, or 60 s if its metered link has failed.
//
//reference:audit What a check allows
func (j *judge) longLapse(z *spec.Zone, since time.Duration) string {
	for i, due := range z.Defaults(z.Mode(fastTrip)) {
		node, from := relayNode(z.Index, i), since
		if len(j.outage(node)) > 0 || j.healed[node] > since {
			from -= j.askedEvery[node]
		}
		if groups := j.groupsBetween(node, from, j.now); j.unheard(node) < since || !slices.Contains(groups, due) {
			return fmt.Sprintf("%s has been on %v, with the failures %v", node, groups, j.outage(node))
		}
	}
	return ""
}

// anyLapse describes a relay that had no power or was off its group for a mode at any time in a span, or is empty.
func (j *judge) anyLapse(z *spec.Zone, m *spec.Mode, from, to time.Duration) string {
	for i, due := range z.Defaults(m) {
		node := relayNode(z.Index, i)
		if groups := j.groupsBetween(node, from, to); slices.ContainsFunc(groups, func(group int) bool { return z.Relays[i].Fallback(group) != due }) {
			return fmt.Sprintf("%s was on %v", node, groups)
		}
		wasDark := slices.ContainsFunc(j.values[node], func(e Entry) bool { return e.Kind == Power && e.dark < to && from < e.T })
		if isDark := j.off[node] && j.outage(node)[Power] < to; m.Name == fastTrip && (wasDark || isDark) {
			return node + " had no power"
		}
	}
	return ""
}

func (j *judge) judgeHistory(call Entry, r *report) {
	j.check("history whole", len(r.Feeders) == len(j.plan.Zones), "the history has %d feeders", len(r.Feeders))
	for _, f := range r.Feeders {
		j.judgeRetold(call, f)
		end, joined := r.From, true
		for _, p := range f.Periods {
			end, joined = p.To, joined && p.From.Equal(end) && p.To.After(p.From)
			j.judgePeriod(j.zone(f.Feeder), p)
		}
		j.check("history whole", joined && end.Equal(r.To), "the periods of %s do not cover %v to %v once", f.Feeder, r.From, r.To)
	}
}

func (j *judge) judgePeriod(z *spec.Zone, p period) {
	from, to := p.From.Sub(j.zero), p.To.Sub(j.zero)
	if m := z.Mode(p.Achieved); m != nil && to-from > 2*edge {
		lapse := j.anyLapse(z, m, from+edge, to-edge)
		j.check("history true", lapse == "" && to-edge < j.now, "the history has %s in %s from t=%v to %v, and %s", z.Name, m.Name, from, to, lapse)
	}
	for at := (from + around).Truncate(around); p.Achieved == fastTrip && at < to-around; at += around {
		j.vouched[instant{z.Name, at}] = cmp.Or(j.vouched[instant{z.Name, at}], j.now)
	}
	for _, listed := range p.Orders {
		if o := j.standing[listed.ID]; o != nil {
			j.check("names", listed.Given.By == o.owner, "%s is by %s, and the history has it by %q", listed.ID, o.owner, listed.Given.By)
		}
	}
}

// judgeRetold wants a history to have each time in fast trip that an earlier one had.
func (j *judge) judgeRetold(call Entry, f feederHistory) {
	for told := range j.vouched {
		if at := told.at; told.zone == f.Feeder && at.Milliseconds() < int64(call.Value) {
			i := slices.IndexFunc(f.Periods, func(p period) bool { return p.To.Sub(j.zero) > at })
			j.check("history kept", i >= 0 && f.Periods[i].Achieved == fastTrip, "o%d no longer has %s in fast trip at t=%v", call.Via, f.Feeder, at)
		}
	}
}
