package modes

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A restoration for a fire day takes one feeder from its fast trip to groups that suit the tie, and do not reclose.
// The two zones never agree on a day, so it is proven beside each mode that the other feeder has for that tie.

// pairing is the end of a restoration in which the two feeders have different changes.
type pairing struct {
	*world
	ends paths
}

// fireDays lists those that a proven restoration could have. The feeder that is fed comes first, since its supplier must trail it.
func (m *Modes) fireDays(plain *change) (changes []*change) {
	if plain.kind != plan.Restoration || plain.refused != "" {
		return nil
	}
	for _, zone := range [...]int{plain.fed, plain.feeder} {
		if base := m.fastTripOf(zone); base != nil {
			changes = append(changes, &change{
				name: plan.FireDayName(plain.name), kind: plain.kind, feeder: plain.feeder, fed: plain.fed, index: plain.index, site: plain.site,
				base: base, plain: plain, ordered: plain.ordered.with(headlong),
			})
		}
	}
	return changes
}

// eachFireDay solves them, and has each given its paths or refused. partners are the other feeder's changes for the tie, as far as they are proven yet.
func (m *Modes) eachFireDay(wanted func(*change) string, find func(c *change, partners []*change) *proof.Failure) {
	for _, plain := range m.list {
		var away *world
		changes, partners, others := m.fireDays(plain), []*change{plain}, m.others
		for _, c := range changes {
			c.refuse(wanted(c))
			if changes[len(changes)-1].base.feeder != c.feeder {
				c.refuse(unsupplied)
			}
			if c.refused == "" && away == nil {
				away = m.awayInFire(c)
			}
			if c.refused != "" {
				continue
			}
			c.ending = away
			if failure := find(c, partners); failure != nil {
				c.refuse(oneLine(failure))
			} else {
				partners = append(partners, c)
			}
		}
		if last := partners[len(partners)-1]; last != plain && last.base.feeder == plain.fed {
			last.refuse(unsupplied)
			partners, m.others = nil, others
		}
		for i := 1; i < len(partners); i++ {
			m.pair(partners[i], partners[:i])
		}
		m.onward = append(m.onward, changes...)
	}
}

const unsupplied = "its supplier has no such mode, and would reclose onto it"

// awayInFire returns a change's ending, in which a relay may reach as far as in a fast trip, or else refuses it.
func (p *part) awayInFire(c *change) *world {
	passed := func(index int) bool {
		relay := &p.Part.Grid.Relays[index]
		return p.mayRest(true)(index) || study.Melts(relay)
	}
	chain, err := p.chain(bounds.Scope{Transfer: c.index, Feeders: []int{c.fed, c.feeder}, Closely: true, Cold: true, MayRest: passed})
	if err != nil {
		c.refuse(err.Error())
		return nil
	}
	return p.newWorld(chain, c.plain.ending.state, nil, plan.Restoration, headlong)
}

func (p *part) owns(c *change, r int) bool { return p.relay(r).Feeder == c.base.feeder }

// beside returns the ends of a change for a fire day, with the other feeder at those of another.
func (p *part) beside(c, partner *change) paths {
	ends := partner.paths.last()
	for r, end := range c.paths.last() {
		if p.owns(c, r) {
			ends[r] = end
		}
	}
	return ends
}

// judgeFireDay takes a change's own relays from fast trip to some ends, and proves that.
func (p *part) judgeFireDay(c *change, ends paths, partners []*change) *proof.Failure {
	c.paths = c.plain.paths.last()
	for r, start := range c.base.paths.last() {
		if !p.owns(c, r) {
			continue
		}
		c.paths[r] = slices.Compact(slices.Concat(start, ends[r]))
		// Fast trip names any other that goes on reclosing.
		onThisTie := p.parent[r] == onTie && c.ending.postOf(r) != nil
		if (len(c.paths[r]) > 1 || onThisTie) && ends[r][0].Recloses() {
			return &proof.Failure{Relay: p.relay(r).Name, Problem: "would reclose", Advice: "give it a group for this mode alone"}
		}
	}
	for _, partner := range partners {
		if failure := c.ending.proveEnd(p.beside(c, partner)); failure != nil {
			return failure
		}
	}
	var stuck *hazard
	c.order, stuck = findOrder(c.paths, c.ordered.hazards(c.paths), p.trunk)
	if stuck != nil {
		return stuck.explain()
	}
	if len(c.order) == 0 {
		return &proof.Failure{Problem: "it moves no relay, so a lost log would leave no trace of it", Advice: "give a relay a group for this mode"}
	}
	if failures := c.failures(); len(failures) > 0 {
		return &failures[0]
	}
	return nil
}

// pair has a proven change and its partners allow for each other in their backups, their spares and their times.
func (p *part) pair(c *change, partners []*change) {
	p.proveBackups(c)
	for _, partner := range partners {
		both := pairing{c.ending, p.beside(c, partner)}
		lapses := p.lapses(both.world, both.ends, nil)
		for _, each := range [...]*change{c, partner} {
			each.pairings = append(each.pairings, both)
			for _, l := range lapses {
				if r := both.place(l.primary); p.owns(c, r) == (each == c) {
					each.unbacked = append(each.unbacked, r)
				}
			}
			slices.Sort(each.unbacked)
			each.unbacked = slices.Compact(each.unbacked)
		}
	}
}

// planFireDays designs them, with the groups that all else has left. A running plan keeps those that it has, and gets no other.
func (m *Modes) planFireDays(kept running) {
	m.eachFireDay(func(c *change) string {
		if kept.plan != nil && kept.endsOf(m.part, c) == nil {
			return "the plan that is kept has no groups for it that still fit; plan with --afresh"
		}
		return ""
	}, func(c *change, partners []*change) *proof.Failure {
		if kept.plan != nil && m.takeFireDay(c, kept.endsOf(m.part, c), partners) == nil {
			return nil
		}
		var last *proof.Failure
		for _, way := range fireWays() {
			last = m.takeFireDay(c, m.fireDayEnds(c, partners, way), partners)
			if last == nil {
				break
			}
		}
		return last
	})
}

// takeFireDay proves some ends, and gives their groups places on the relays.
func (m *Modes) takeFireDay(c *change, ends paths, partners []*change) *proof.Failure {
	if failure := m.judgeFireDay(c, ends, partners); failure != nil {
		return failure
	}
	placed := *c
	m.admit(&placed)
	if placed.refused != "" {
		return &proof.Failure{Problem: placed.refused}
	}
	return nil
}

// fireWay is one way to design a restoration for a fire day.
type fireWay struct {
	// thin leaves a relay at rest if fast trip has it so.
	thin bool
	// bare has the supplier's reclosers rest too, which may need no new group.
	bare bool
	// copies takes the plain restoration's curves where fast trip's will not do.
	copies  bool
	stepped bool
}

// fireWays has the fastest first.
func fireWays() []fireWay {
	return []fireWay{
		{thin: true}, {thin: true, stepped: true}, {thin: true, bare: true}, {thin: true, bare: true, stepped: true},
		{}, {stepped: true}, {thin: true, copies: true}, {copies: true},
	}
}

// fireDayEnds chooses groups from the leaves up. A relay keeps its fast trip if it can.
func (m *Modes) fireDayEnds(c *change, partners []*change, way fireWay) paths {
	d, worlds := &designer{part: m.part, stepped: way.stepped}, []*world{c.ending, c.ordered}
	ends, fast, plain := c.base.paths.last(), c.base.paths.last(), c.plain.paths.last()
	for r := range ends {
		if !m.owns(c, r) {
			ends[r] = nil
			for _, partner := range partners {
				ends[r] = slices.Compact(append(ends[r], partner.paths[r][len(partner.paths[r])-1]))
			}
		}
	}
	fateOf := func(post *bounds.Post) fate {
		r := c.ending.place(post)
		suppliersRecloser := m.trunk[r] && m.parent[r] >= 0 && m.relay(r).Feeder == c.feeder
		thinned := way.thin && !fast[r][0].Trips() || way.bare && suppliersRecloser
		if thinned && m.owns(c, r) || !plain[r][0].Trips() {
			return rests
		}
		return refits
	}
	d.setDeadlines(fateOf, worlds)
	for _, post := range slices.Backward(c.ending.Posts) {
		r := c.ending.place(post)
		willDo := func(group *Group) bool {
			ends[r] = []*Group{group}
			return group.Trips() && !group.Recloses() && suits(r, ends, worlds)
		}
		switch {
		case !m.owns(c, r) || !m.movable(r):
		case fateOf(post) == rests:
			ends[r] = []*Group{resting}
		case willDo(ends[r][0]):
		case m.full(r) && slices.ContainsFunc(m.others[r], willDo):
		case way.copies:
			ends[r] = []*Group{m.once(r, plain[r][0])}
		default:
			ends[r] = []*Group{d.fit(r, ends, worlds, final)}
		}
	}
	return ends
}

// endsOf gives the ends of a running restoration for a fire day, or nil.
func (r running) endsOf(p *part, c *change) paths {
	moved := r.pathsOf(p, c)
	if moved == nil {
		return nil
	}
	return c.base.paths.then(moved)
}

// then returns the ends of some paths, but for the relays that move on others.
func (p paths) then(others paths) paths {
	ends := p.last()
	for r, end := range others.last() {
		if len(others[r]) > 1 && !reflect.DeepEqual(end, ends[r]) {
			ends[r] = end
		}
	}
	return ends
}

// verifyFireDays proves those that a table names.
func (v *verifier) verifyFireDays(m *Modes) (failures []proof.Failure) {
	m.eachFireDay(func(c *change) string {
		if !v.names(c) {
			return noGroups
		}
		return ""
	}, func(c *change, partners []*change) *proof.Failure {
		failure := v.judgeFireDay(c, c.base.paths.then(v.pathsOf(c)), partners)
		if failure != nil {
			named := *failure
			named.State = "mode " + c.name + "; " + cmp.Or(named.State, c.ending.state)
			failures = append(failures, named)
		}
		return failure
	})
	return failures
}
