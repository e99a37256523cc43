package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/bench/rival"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const (
	// threeWaves names the floor of those whole feeders whose order is no longer.
	threeWaves check.Measure = "three-waves"
	// wholeFeeder is the checker's least number of relays in a feeder's sample.
	wholeFeeder = 12
	// inverterPoll is how often a SunSpec driver reads.
	inverterPoll = 100 * time.Millisecond
)

// reach is how word passes between the field's nodes.
type reach int

const (
	// byAgents has it go through whichever agent is soonest.
	byAgents reach = iota
	// byRoutes lets relays and sites reach each other in one hop.
	byRoutes
	// inProcess has a substation's nodes in one process, where word takes no time. A whole change then needs only two hops.
	// That is a substation behind one slow link, and not a modem on each pole.
	inProcess
	reaches
)

// floors has the samples of an ideal protocol, by reach.
type floors [reaches]map[pool.Name]pool.Series

// ideal is a protocol that spends only what any must. A change goes to all three agents at once, each syncs and tells each relay,
// and a relay acts on the second word. Each later move waits only for word of those before it. Work, queues, losses and
// failures cost it nothing, and it sends one copy by each way.
type ideal struct {
	line
	machine *primitives
	reach   reach
	random  *rand.Rand
	tally   *pool.Tally
}

// floors draws the samples that an ideal protocol would give in a run.
func (l line) floors(t *timeline.Timeline, machine *primitives) (series floors) {
	for i := range series {
		p := &ideal{line: l, machine: machine, reach: reach(i), random: rand.New(rand.NewPCG(t.Scenario.Seed, 1)), tally: pool.NewTally(nil)}
		for _, station := range t.Stations {
			p.play(t, station)
		}
		series[i] = p.tally.Series
	}
	return series
}

func (p *ideal) within(most time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(most) + 1))
}

func (p *ideal) hop() time.Duration { return p.network.delay + p.within(p.network.jitter) }

// word is the time from one field node to another.
func (p *ideal) word() time.Duration {
	switch p.reach {
	case inProcess:
		return 0
	case byRoutes:
		return p.hop()
	default:
		return min(p.hop()+p.hop(), p.hop()+p.hop(), p.hop()+p.hop())
	}
}

// decide returns what draws the time at which a field node can know that a majority has saved a change.
func (p *ideal) decide(sensed time.Duration) func() time.Duration {
	var synced [3]time.Duration
	for a := range synced {
		synced[a] = sensed + p.hop() + p.machine.SyncWait
	}
	secondWord := func() time.Duration {
		a, b, c := synced[0]+p.hop(), synced[1]+p.hop(), synced[2]+p.hop()
		return max(min(a, b), min(max(a, b), c))
	}
	if p.reach == inProcess {
		return sync.OnceValue(secondWord) // one datagram from each agent tells them all
	}
	return secondWord
}

// idealZone is a feeder that always finishes one change before the next.
type idealZone struct {
	*rival.Feeder
	ladders  rival.Assignment
	in, goal int
}

func (z *idealZone) assign(wishes map[int]plan.Level) {
	caps := make(plan.Envelope, len(z.Zone.Sites))
	for i := range caps {
		caps[i] = wishes[z.Zone.Sites[i].Index]
	}
	z.ladders.Set(z.Zone, caps)
}

// settle makes a zone's moves, none before its relay has the decision. It returns when each relay that moved last did, and the waves.
func (p *ideal) settle(z *idealZone, decided func() time.Duration) (arrived map[int]time.Duration, waves int) {
	type move struct{ relay, wave int }
	var agenda timeline.Agenda[move]
	var now time.Duration
	last := move{relay: -1}
	arrived, z.in = map[int]time.Duration{}, cmp.Or(z.goal, z.in)
	for {
		z.Release(z.in, z.goal > 0, z.ladders.Table, z.ladders.Groups, func(r int) {
			ready := decided()
			if r == last.relay {
				ready = now + z.Zone.Relays[r].SwitchTime
			} else if last.wave > 0 {
				ready = max(ready, now+model.ReportTime+p.word())
			}
			agenda.Add(ready+cmp.Or(p.write, model.WriteTime), move{r, last.wave + 1})
		})
		if agenda.Due() == node.Never {
			z.in = z.goal
			return arrived, waves
		}
		now, last = agenda.Due(), agenda.Take()
		z.Relays[last.relay].Confirm(z.Relays[last.relay].Released)
		arrived[last.relay], waves = now, max(waves, last.wave)
	}
}

func (p *ideal) play(t *timeline.Timeline, station *timeline.Station) {
	stream, wishes, zones := t.Stream(station), map[int]plan.Level{}, map[int]*idealZone{}
	for _, action := range stream.Initial {
		if change := action.Site; change != nil {
			wishes[change.Site] = t.Plan.Sites[change.Site].Wish(0, change.Status)
		}
	}
	for _, zone := range station.Zones {
		z := &idealZone{Feeder: rival.NewFeeder(zone)}
		z.assign(wishes)
		for r, group := range z.ladders.Groups {
			z.Relays[r].Confirm(group)
		}
		zones[zone.Index] = z
	}
	// work is what the station's core has had to do for the orders of one instant.
	work := map[time.Duration]time.Duration{}
	for stream.Due() != node.Never {
		switch action := stream.Take(); {
		case action.Site != nil:
			p.change(t, action, wishes, zones)
		case action.Order != nil:
			z := zones[action.Order.Zone]
			z.goal, _ = z.Zone.ModeNamed(action.Order.Mode)
			arrived, waves := p.settle(z, p.decide(0))
			if p.crowded {
				work[action.At] += time.Duration(len(arrived)) * p.machine.move()
			}
			p.record(z, action.At, arrived, waves, work[action.At])
		case action.Transfer != nil:
			p.restore(station, action, zones)
		}
	}
}

func (p *ideal) change(t *timeline.Timeline, action timeline.Action, wishes map[int]plan.Level, zones map[int]*idealZone) {
	site, sensed := &t.Plan.Sites[action.Site.Site], model.ReportTime
	if p.devices != "" {
		sensed = p.within(inverterPoll)
	}
	before, decided := wishes[site.Index], p.decide(sensed)
	wishes[site.Index] = site.Wish(before, action.Site.Status)
	p.tally.Add(check.Sample{Of: check.Save, At: action.At, Took: decided()})
	p.tally.Add(check.Sample{Of: check.All, At: action.At, Took: decided()})
	if wishes[site.Index] == before {
		return
	}
	ready := decided
	if wishes[site.Index] < before {
		// No relay may go faster until the inverter is known to keep to its lower limit.
		limited := sensed + model.WriteTime + t.Scenario.Grid.Obey + model.ReportTime
		ready = func() time.Duration { return max(decided(), limited+p.word()) }
	}
	for _, index := range site.Zones {
		zones[index].assign(wishes)
		arrived, waves := p.settle(zones[index], ready)
		p.record(zones[index], action.At, arrived, waves, 0)
	}
}

func (p *ideal) record(z *idealZone, at time.Duration, arrived map[int]time.Duration, waves int, least time.Duration) {
	whole := check.Sample{Of: check.Feeder, Zone: z.Zone.Index, At: at, Took: least}
	for _, took := range arrived {
		p.tally.Add(check.Sample{Of: check.Switching, Zone: whole.Zone, At: at, Took: took})
		whole.Took = max(whole.Took, took)
	}
	if len(arrived) < wholeFeeder {
		return
	}
	if p.tally.Add(whole); waves <= 3 {
		whole.Of = threeWaves
		p.tally.Add(whole)
	}
}

// restore has all of a tie's zones change mode at once, and then the tie close. They go back in no time.
func (p *ideal) restore(station *timeline.Station, action timeline.Action, zones map[int]*idealZone) {
	ties := slices.DeleteFunc(slices.Clone(station.Sites), func(s plan.Site) bool { return s.Control != plan.Switched || s.Island || s.Refused != "" })
	if len(ties) == 0 {
		return
	}
	tie := ties[int(action.Transfer.Pick*float64(len(ties)))]
	decided := p.decide(model.ReportTime)
	permitted, longest := decided(), 0
	for _, index := range tie.Zones {
		z := zones[index]
		z.goal = z.Zone.ModeOf(tie.Index)
		arrived, waves := p.settle(z, decided)
		var last time.Duration
		for _, took := range arrived {
			last = max(last, took)
		}
		permitted, longest, z.goal = max(permitted, last+model.ReportTime+p.word()), max(longest, waves), 0
		p.settle(z, decided)
	}
	sample := check.Sample{Of: check.Permit, At: action.At, Took: permitted + model.WriteTime}
	if p.tally.Add(sample); longest <= 3 {
		sample.Of = threeWaves
		p.tally.Add(sample)
	}
}
