package diary

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what a feeder is said to have of an order for a day of fire risk: every exception is named, and none is made up.

// Shortfall is one way in which a feeder has less than was ordered.
type Shortfall struct{ Code, Relay, Text, Remedy string }

// standing is the word for a feeder's mode, with what was ordered and the difference.
type standing struct {
	mode, ordered string
	shortfalls    []Shortfall
}

func (s *standing) names(relay string, codes ...string) bool {
	return slices.ContainsFunc(s.shortfalls, func(f Shortfall) bool {
		return f.Relay == relay && (len(codes) == 0 || slices.Contains(codes, f.Code))
	})
}

// excepted lists the relays that are not said to be on their groups.
func (s *standing) excepted(z *spec.Zone) (relays []int) {
	for i, r := range z.Relays {
		if s.names(r.Name, "other_group", "unheard", "wrong_settings", "bypassed") {
			relays = append(relays, i)
		}
	}
	return relays
}

// wasPartlyIn reports whether a zone was in any mode that operators order, but for some shortfalls.
func (j *judge) wasPartlyIn(z *spec.Zone, shortfalls []Shortfall, at time.Duration) bool {
	excepted := (&standing{shortfalls: shortfalls}).excepted(z)
	return slices.ContainsFunc(z.Modes, func(m spec.Mode) bool { return m.Kind == "order" && j.wasIn(z, &m, at, at, excepted...) })
}

// judgeStanding is for an answer about some instant of a span. It returns the mode whose groups that speaks of, if it does.
func (j *judge) judgeStanding(z *spec.Zone, s standing, from, to time.Duration) *spec.Mode {
	m, abnormal := z.ForOrder(s.ordered), s.names("", "abnormal")
	if abnormal {
		j.judgeAbnormalShown(z, from, to)
	}
	if m == nil || !spec.ForFire(s.ordered) || s.mode != "partial" && !spec.ForFire(s.mode) {
		j.check("shortfalls", s.mode != "partial" || len(s.shortfalls) > 0, "%s is partly in %s, and nothing is named", z.Name, s.ordered)
		return nil
	}
	ofRelays := slices.ContainsFunc(s.shortfalls, func(f Shortfall) bool { return f.Relay != "" })
	j.check("shortfalls", (s.mode == "partial") == (ofRelays || abnormal), "%s is in %s, with the shortfalls %v", z.Name, s.mode, s.shortfalls)
	j.check("shortfalls", m.Name == s.ordered || s.names("", "no_fast_trip"), "%s has only %s, and does not say so", z.Name, m.Name)
	for i, due := range z.Defaults(m) {
		r := &z.Relays[i]
		if r.Name == "" {
			continue
		}
		recloses, named := !r.OnTie && r.Settings(due).Recloses(), s.names(r.Name, "recloses", "head_recloses")
		j.check("shortfalls", named == recloses || s.names(r.Name, "bypassed"), "%s recloses in %s: %t, and is said to: %t", r.Name, m.Name, recloses, named)
	}
	j.check("shortfalls", j.wasIn(z, m, from, to, s.excepted(z)...), "%s is in %s but for %v, and is on %v", z.Name, m.Name, s.shortfalls, j.groups(z, to))
	return m
}

// judgeShownStanding also wants a live zone to name a relay that is declared out, or that a person has long had on another group.
func (j *judge) judgeShownStanding(z *spec.Zone, s standing, call Entry) {
	m := j.judgeStanding(z, s, call.T, j.now)
	if m == nil {
		return
	}
	for i, group := range j.trueGroups(z) {
		node, name := relayNode(z.Index, i), z.Relays[i].Name
		if out := j.out[z.Index]; out.Node == node && out.T < call.T {
			j.check("shortfalls", s.names(name, "bypassed"), "%s is in %s with %v, and %s is out", z.Name, s.mode, s.shortfalls, name)
		}
		moved := group != spec.Anywhere && group != z.Defaults(m)[i]
		if moved && j.known(node, call.T) && j.visits[node].left < call.T-notice {
			j.check("shortfalls", s.names(name), "%s is in %s with %v, and a person has %s on group %d", z.Name, s.mode, s.shortfalls, name, group)
		}
	}
}
