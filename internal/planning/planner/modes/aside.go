package modes

import (
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A side step needs no proof of its own. Its one shot is the last of normal's default, and every shot
// of that is proven against every shot of every other relay, wherever the relay may be on it.

// oneShot is a relay's normal default with reclosing off.
func (p *part) oneShot(r int) *Group { return p.once(r, p.normal[r]) }

func (p *part) once(r int, group *Group) *Group {
	once := group.Settings
	once.Reclosing = nil
	return &Group{Settings: complete(p.relay(r), once, true), Number: len(p.ladders[r]) + 1}
}

func (p *part) isOneShot(r int, group *Group) bool {
	return reflect.DeepEqual(group.Settings, p.oneShot(r).Settings)
}

// holder is what keeps a relay waiting. A silent relay holds up those that come after it, and a person all.
type holder uint8

const (
	silence holder = iota
	person
)

// waitingReclosers lists the relays that a change for fire can keep waiting on a normal default which recloses.
func (c *change) waitingReclosers(by holder) (relays []int) {
	if c.refused != "" || !c.forFire() {
		return nil
	}
	for _, move := range c.order {
		if move.step == 1 && (by == person || len(move.after) > 0) && c.paths[move.relay][0].Recloses() {
			relays = append(relays, move.relay)
		}
	}
	return relays
}

// addOneShots gives those relays the groups for their side steps, where there is room.
func (m *Modes) addOneShots(by holder, kept running) {
	for _, c := range m.list {
		for _, r := range c.waitingReclosers(by) {
			if m.oneShotOf(r) == nil && !m.full(r) {
				m.others[r] = append(slices.Clip(m.others[r]), m.oneShot(r))
			}
		}
	}
	m.spareVisits(kept)
}

func (m *Modes) full(r int) bool { return len(m.ladders[r])+len(m.others[r]) >= m.relay(r).Groups }

// oneShotOf is the one of a relay's groups that can be its side step, or nil.
func (m *Modes) oneShotOf(r int) *Group {
	if i := slices.IndexFunc(m.others[r], func(g *Group) bool { return m.isOneShot(r, g) }); i >= 0 {
		return m.others[r][i]
	}
	return nil
}

// spareVisits takes the side step away from each relay that would be loaded for that alone.
func (m *Modes) spareVisits(kept running) {
	for r := range m.others {
		if kept.plan == nil || kept.ladders[r] == nil || m.oneShotOf(r) == nil {
			continue
		}
		aside, was := m.oneShotOf(r), kept.plan.Zones[m.relay(r).Feeder].RelayNamed(m.relay(r).Name)
		rest := slices.DeleteFunc(slices.Clone(m.others[r]), func(g *Group) bool { return g == aside })
		onAPath := slices.ContainsFunc(m.list, func(c *change) bool { return c.refused == "" && slices.Contains(c.paths[r], aside) })
		sameLadder := slices.EqualFunc(m.ladders[r], was.Ladder, func(g study.Group, s protection.Settings) bool { return reflect.DeepEqual(g.Settings, s) })
		sameOthers := slices.EqualFunc(rest, was.Others, func(g *Group, s protection.Settings) bool { return reflect.DeepEqual(g.Settings, s) })
		if sameLadder && sameOthers && !onAPath {
			m.others[r] = rest
		}
	}
}

// sideSteps lists those of a change.
func (m *Modes) sideSteps(c *change, slots []int) (steps []plan.SideStep) {
	for _, r := range c.waitingReclosers(person) {
		if aside := m.oneShotOf(r); aside != nil && !slices.Contains(c.paths[r], aside) {
			steps = append(steps, plan.SideStep{Relay: slots[m.Part.Relays[r]], To: m.numberOf(r, aside)})
		}
	}
	return steps
}

// checkOneShots refuses a group that is only for a side step, and cannot be one.
func (v *verifier) checkOneShots() (failures []proof.Failure) {
	for r, given := range v.given {
		for i := range given.Groups {
			if g := &given.Groups[i]; slices.Equal(g.Modes, []string{plan.OneShot}) && !v.isOneShot(r, &g.Group) {
				failures = append(failures, proof.Failure{
					Relay: v.relay(r).Name, Group: g.Number, Transfer: study.Normal,
					Problem: "is a " + plan.OneShot + " group, and differs from the default of " + plan.Normal + " in more than its reclosing",
					Advice:  "give it that default's elements, without the fast ones",
				})
			}
		}
	}
	return failures
}
