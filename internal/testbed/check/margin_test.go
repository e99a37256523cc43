package check_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func savedFuse(p *plan.Plan) {
	zone := p.Zones[0]
	link, _ := protection.Link("40T").Settings()
	recloser := definite(300, 3)
	recloser.Reclosing = &protection.Reclosing{OpenS: []float64{2}, Fast: []protection.Shot{{Phase: definite(300, 0.03).Phase}}}
	zone.Relays[0].Ladder[0], zone.Relays[1].Ladder[0] = recloser, *link
}

func (s *story) strikeWith(c history.ShortCircuit) {
	s.faults++
	c.Type, c.Line, c.LimitS = "ab", "spur", 2
	s.add(history.Record{Kind: history.Fault, ID: s.faults, ShortCircuit: &c})
}

func TestAVerdictAsksWhatTheProofDoes(t *testing.T) {
	fastShot := func(saves bool) func(*story) {
		return func(s *story) {
			s.strikeWith(history.ShortCircuit{Path: []node.ID{tail, head}, Relays: []history.Seen{{Relay: tail, PhaseA: 900}, {Relay: head, PhaseA: 900, SavesFuses: saves}}})
			s.wait(30*ms).do(history.Trip, head).wait(60 * ms).clear()
		}
	}
	// A machine beyond the tail feeds a neighbour's fault, which its own relay clears in 0.1 s.
	outwait := func(headS, tailS float64) func(*plan.Plan) {
		return func(p *plan.Plan) {
			neighbour(p)
			north := p.Zones[0]
			p.Zones[1].Relays[0].Ladder = []protection.Settings{definite(200, 0.1)}
			north.Relays[0].Ladder[0], north.Relays[1].Ladder[0] = definite(300, headS), definite(200, tailS)
		}
	}
	fedBack := func(s *story) {
		far := node.Relay(1, 0)
		s.active(far, 1, node.CauseFallback).wait(second)
		s.strikeWith(history.ShortCircuit{Path: []node.ID{far}, Relays: []history.Seen{{Relay: far, PhaseA: 900}, {Relay: head, Ahead: far, PhaseA: 500}, {Relay: tail, Ahead: head, PhaseA: 500}}})
		s.wait(100*ms).do(history.Trip, far).wait(60 * ms).clear()
	}
	tell(t, []tale{
		{name: "a fast shot saves a fuse", edit: savedFuse, play: fastShot(true)},
		{name: "one that is to wait beats it", edit: savedFuse, play: fastShot(false), breaks: "P1", says: "was nearer"},
		{name: "the last shot beats it too", play: fastShot(true), breaks: "P1", says: "too close behind the fuse", edit: func(p *plan.Plan) {
			savedFuse(p)
			p.Zones[0].Relays[0].Ladder[0].Phase = definite(300, 0.05).Phase
		}},
		{name: "two relays outwait a neighbour", edit: outwait(4, 2.5), play: fedBack},
		{name: "the further one does not", edit: outwait(4, 0.3), play: fedBack, breaks: "P1", says: "trails by 0.200 s"},
		{name: "a curve starts above its pickup", play: func(s *story) {
			s.strike(900, 350).add(history.Record{Kind: history.Pickup, Node: head, OperateS: math.MaxFloat32}).wait(100*ms).do(history.Trip, tail).clear()
		}, edit: func(p *plan.Plan) {
			table := &protection.Table{Points: []protection.Point{{2, 2.5}, {20, 0.9}}}
			p.Zones[0].Relays[0].Ladder[0] = protection.Settings{Phase: protection.Element{Curve: "maker", Table: table, PickupA: 300, TMS: 1}}
		}},
	})
}

func TestARiseExcusesNothingOnceTheRelaysHaveFollowed(t *testing.T) {
	tightDefault := func(p *plan.Plan) { p.Zones[0].Relays[0].Ladder[1] = definite(300, 0.89) }
	s := begin(t, believed, tightDefault).wait(16*second).change(high).emit(farm, node.Limited{Level: 2})
	r := s.commit(2, 2).grant(head, 2).grant(tail, 2).wait(second).fault(tail, 600*ms).end()
	assert.Zero(t, r.Faults.Exposure)
	assert.Contains(t, fmt.Sprint(r.Promises.P1.Examples), "trails by 0.290 s")
}
