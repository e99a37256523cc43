package replay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// part is the state of one stream's nodes, as far as it has been read.
type part struct {
	*Run
	rollout
	sheet        *verdict.Sheet
	now, swept   time.Duration
	begun, ended bool
	processes    map[string]*process
	agents       map[string]*agent
	relays       map[string]*relay
	sites        map[string]*site
	zones        map[int]*zone
	siteByIndex  map[int]*site
	failures     map[int][]*failure
	faults       map[int]*fault
	// misdated is set once any clock has been wrong.
	misdated bool
	// waiting holds checks that need what another machine may have stamped a little later.
	waiting []deferred
}

type deferred struct {
	due   time.Duration
	check func()
}

type zone struct {
	*spec.Zone
	modes
	orders
	agents  []*agent
	outages []spec.Outage
	relays  []*relay
	sites   []*site
	// neighbours have a pair whose primary is here.
	neighbours []*zone
	dirty      bool
	conflict   string
	// troubles counts failures in force; calmAt and faultAt are when the last failure and fault were.
	troubles        int
	calmAt, faultAt time.Duration
	epochs          map[uint64]*epoch
	latest          uint64
	certified       []dated
	leaders         map[uint64]string
	held            map[int][]holding
	moves           []move
}

func newPart(run *Run, indexes []int, sheet *verdict.Sheet) *part {
	p := &part{
		Run: run, sheet: sheet, processes: map[string]*process{}, agents: map[string]*agent{}, relays: map[string]*relay{},
		sites: map[string]*site{}, zones: map[int]*zone{}, siteByIndex: map[int]*site{}, failures: map[int][]*failure{}, faults: map[int]*fault{},
		now: -spec.Never, rollout: rollout{plan: run.Plan, withdrawn: run.without},
	}
	for _, index := range indexes {
		z := &zone{Zone: run.Plan.Zones[index], orders: newOrders(), epochs: map[uint64]*epoch{}, leaders: map[uint64]string{}, held: map[int][]holding{}}
		p.zones[index] = z
		for i := range z.Agents {
			a := &agent{process: p.enrol(fmt.Sprintf("a%d.%d", index, i), z)}
			p.agents[a.name], z.agents, z.outages = a, append(z.agents, a), append(z.outages, a.outage)
		}
		for i := range z.Relays {
			r := &relay{process: p.enrol(fmt.Sprintf("r%d.%d", index, i), z), Relay: &z.Relays[i], index: i}
			p.relays[r.name], z.relays = r, append(z.relays, r)
		}
		for i := range z.Sites {
			z.sites = append(z.sites, p.enrolSite(&z.Sites[i], z))
		}
		// One that an amendment adds has records from the start, and counts once it has the next plan.
		for i := 0; run.Next != nil && i < len(run.Next.Zones[index].Sites); i++ {
			if planned := &run.Next.Zones[index].Sites[i]; len(run.Plan.Sites[planned.Index].Zones) == 0 {
				p.enrolSite(planned, z)
			}
		}
	}
	for _, z := range p.zones {
		for _, pair := range z.Pairs {
			if other := p.zones[pair.PrimaryZone]; other != z && !slices.Contains(other.neighbours, z) {
				other.neighbours = append(other.neighbours, z)
			}
		}
	}
	return p
}

func (p *part) enrolSite(planned *spec.Site, z *zone) *site {
	member := p.enrol(fmt.Sprintf("s%d", planned.Index), z)
	if p.sites[member.name] == nil {
		s := &site{process: member, Site: planned, boots: map[string]int{}, reports: map[version]report{}, saved: map[int]version{}}
		s.remote = slices.Contains(p.header.Remote, s.name) || s.Transfer && s.Control != spec.Switched
		p.sites[s.name], p.siteByIndex[s.Index] = s, s
	}
	return p.sites[member.name]
}

func (p *part) check(name string, held bool, format string, args ...any) bool {
	if !held {
		format = fmt.Sprintf("t=%.4f s: %s", p.now.Seconds(), format)
	}
	return p.sheet.Check(name, held, format, args...)
}

// after makes a check once that many steps between machines can no longer be missing.
//
// Across machines, the order of two events is judged only beyond the clocks' error.
//
//reference:audit What a check allows
func (p *part) after(hops int, check func()) {
	if p.skew == 0 {
		check()
		return
	}
	p.waiting = append(p.waiting, deferred{p.now + time.Duration(hops)*p.skew, check})
}

func (p *part) take(r *record) error {
	if r.T < p.now {
		return errors.New("time runs backwards")
	}
	if r.T > p.now {
		p.advance(r.T)
	}
	agent, relay, site := p.agents[r.N], p.relays[r.N], p.sites[r.N]
	switch {
	case r.K == "begin":
		p.begun = true
	case r.K == "inject" && r.Failure != nil:
		p.inject(r.ID, r.Failure)
	case r.K == "heal":
		p.heal(r.ID)
	case (r.K == "fault" || r.K == "currents") && r.Fault != nil || r.K == "cleared":
		return p.takeFault(r)
	case slices.Contains([]string{"start", "down", "pause", "resume"}, r.K) && p.processes[r.N] != nil:
		p.takeProcess(r)
	case slices.Contains([]string{"begun", "ordered", "declined"}, r.K) && p.zones[r.Zone] != nil:
		p.takeOrder(p.zones[r.Zone], r)
	case slices.Contains([]string{"stands", "cancel", cancelled}, r.K) && p.zones[r.Zone] != nil:
		p.takeStanding(p.zones[r.Zone], r)
	case slices.Contains([]string{"hold", "lift", "answered"}, r.K) && p.zones[r.Zone] != nil:
		p.takeHold(p.zones[r.Zone], r)
	case r.K == "replanned":
		return p.replan(r.N)
	case r.K == "end":
		p.ended = true
		p.judgeChangeover()
		for _, z := range p.zones {
			p.sweepMoves(z)
			p.giveUp(z)
		}
	case slices.Contains([]string{"load", "cost", "refused", "late"}, r.K):
	case agent != nil && p.takeAgent(agent, r), relay != nil && p.takeRelay(relay, r), site != nil && p.takeSite(site, r):
	default:
		return fmt.Errorf("a record of kind %q about %q is not in the documents", r.K, r.N)
	}
	return nil
}

// advance judges the state that held from now until a later time.
func (p *part) advance(to time.Duration) {
	const sweepEvery = 10 * time.Millisecond
	for _, z := range p.zones {
		if z.dirty {
			p.judgeTable(z)
		}
		p.sweepMoves(z) // now, or a move would last until the next record
	}
	for _, f := range p.faults {
		p.judgeMargins(f)
	}
	// Each at its own time, however long until the next record: one may rely on another.
	slices.SortStableFunc(p.waiting, func(a, b deferred) int { return cmp.Compare(a.due, b.due) })
	p.waiting = slices.DeleteFunc(p.waiting, func(d deferred) bool {
		if d.due < to {
			p.now = d.due
			d.check()
		}
		return d.due < to
	})
	p.now = to
	if to-p.swept >= sweepEvery {
		for _, z := range p.zones {
			if p.sweep(z); to/time.Second != p.swept/time.Second {
				p.judgeBacklog(z)
				p.judgeLearning(z)
				p.noteIdle(z)
				p.judgeFinish(z)
				p.judgeReclosing(z)
			}
		}
		p.swept = to
	}
}

// judgeTable has no allowance for clocks: a substation's relays and sites share a machine.
func (p *part) judgeTable(z *zone) {
	if z.dirty = false; p.mixed() {
		p.judgeDefaults(z)
		return
	}
	p.judgeMode(z)
	if conflict := z.Conflict(p); conflict == "" || z.conflict == "" {
		z.conflict = conflict
		if conflict != "" && p.exposed(z) {
			p.sheet.Note("exposed states", 1)
			return
		}
		p.check("P1 table", conflict == "", "%s", conflict)
	}
}

// exposed reports whether something that asks no permit may be outside the envelope.
func (p *part) exposed(z *zone) bool {
	return slices.ContainsFunc(z.sites, func(s *site) bool {
		return s.byHand && (s.Control != spec.Switched || !z.In(z.ServingOn(s.Index, z.groups()), z.groups())) || s.Control == "report" && (p.now-s.roseAt < spec.Release || s.outage.Since() != spec.Never || z.troubles > 0)
	})
}

func (z *zone) touch() {
	z.dirty = true
	for _, other := range z.neighbours {
		other.dirty = true
	}
}

// Level is the most that a site can now give.
func (p *part) Level(index int) int {
	s := p.siteByIndex[index]
	switch {
	case s.Transfer:
		return max(s.position, s.limit)
	case s.Control == "nameplate":
		return len(s.Bands)
	case s.Control == "report":
		return min(s.limit, s.wish)
	}
	return s.limit
}

// Group is a relay's group, if it can trip and the promises hold for it.
func (p *part) Group(zone, index int) int {
	if r := p.zones[zone].relays[index]; !p.excused(r) && !r.bypassed {
		return r.group
	}
	return 0
}
