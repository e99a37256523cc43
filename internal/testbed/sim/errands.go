package sim

import (
	"fmt"
	"reflect"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// comparedOneIn leaves most short steps as they are, so that the checker sees what comes of a run of them.
const comparedOneIn = 4

// reader is the starter's node.
type reader interface {
	Next() uint64
	Send(now node.Time, to node.ID, message codec.Value)
}

// giveErrands sends those of a node that are due, and returns when more are.
func (p *process) giveErrands() node.Time {
	s := p.station
	every := s.run.timeline.Scenario.Links.ErrandsEvery
	if every == 0 || p.agent == nil && p.id != world.Starter(s.Station) {
		return node.Never
	}
	if s.now < p.errandsAt {
		return p.errandsAt
	}
	p.errandsAt = s.now + every/2 + s.within(every)
	if now := p.clock.Read(s.now); p.agent != nil {
		p.tellClock(now)
	} else {
		p.readZones(now)
	}
	return p.errandsAt
}

func (p *process) tellClock(now node.Time) {
	for _, id := range node.Agents(p.station.world.Zone(p.id.Zone(), p.id)) {
		if id != p.id {
			p.agent.TellClock(now, id, p.wall(), false)
		}
	}
}

func (p *process) readZones(now node.Time) {
	s, r := p.station, p.machine.(reader)
	for _, zone := range s.Zones {
		ask := &wire.Ask{Read: r.Next(), Hurry: s.random.IntN(2) == 0}
		for _, id := range node.Agents(zone) {
			r.Send(now, id, ask)
		}
	}
}

// stepAgent compares short steps with whole ones.
//
// With `errands_every`, one in four of an agent's short steps is followed at once by a whole one. The run fails if that sends nothing,
// and yet changes what the leader would show.
//
//reference:testbed Virtual time
func (p *process) stepAgent(now node.Time) node.Time {
	next := p.agent.Step(now)
	drawsErrands := p.station.run.timeline.Scenario.Links.ErrandsEvery != 0
	if !drawsErrands || !agent.SteppedShort(p.agent) || p.station.random.IntN(comparedOneIn) != 0 {
		return next
	}
	short, sent := agent.Shows(p.agent, now), p.station.cost.Messages
	p.member.Disturb()
	next = p.agent.Step(now)
	acted := p.station.cost.Messages != sent // what was shown before that was true until then
	if whole := agent.Shows(p.agent, now); !acted && !reflect.DeepEqual(short, whole) {
		panic(fmt.Sprintf("%s shows %+v after a short step, and %+v after a whole one", p.id, short, whole))
	}
	return next
}
