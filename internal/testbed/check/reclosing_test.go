package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// withARecloser makes the tail one.
func withARecloser(p *plan.Plan) {
	withModes(p)
	z := p.Zones[0]
	z.Modes = z.Modes[:1]
	for i := range z.Relays[1].Ladder {
		z.Relays[1].Ladder[i].Reclosing = &protection.Reclosing{OpenS: []float64{2}}
	}
}

func TestOnlyARelaysOwnFailureExcusesItsReclosing(t *testing.T) {
	fails := func(s *story, f history.Failure) *story {
		return s.add(history.Record{Kind: history.Inject, ID: 1, Failure: &f})
	}
	for name, c := range map[string]struct {
		before func(*story)
		late   bool
	}{
		"no failure":        {func(*story) {}, true},
		"on real processes": {func(s *story) { s.header.Virtual = false }, true},
		"while cut off":     {func(s *story) { s.cut(tail) }, false},
		"after a cut, and another relay's held write": {func(s *story) {
			fails(s, history.Failure{Kind: "bad_writes", Mode: "stranded", Nodes: []node.ID{head}}).wait(ms).heal()
			s.cut(tail).wait(ms).heal()
		}, true},
	} {
		s := begin(t, withARecloser).emit(agents[0], node.Elected{Term: 1}).commit(1, 1)
		c.before(s)
		s.wait(time.Second).order().commit(2, 2)
		for range 12 {
			s.wait(time.Second).commit(2, 2)
		}
		assert.Equal(t, c.late, strings.Contains(fmt.Sprint(s.end().Invariants.Examples), "Reclosing:"), name)
	}
}

func TestOnlyAMoveAroundTheOrderWithALongWriteBoundExcusesReclosing(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		// The tail is back in normal so long after the order, and is judged until another time after it.
		bound, moved, until time.Duration
		late                bool
	}{
		"within W + 4 s of the move": {5 * second, second, 9 * second, false},
		"after that":                 {5 * second, second, 12 * second, true},
		"two writes fit in the 5 s":  {2 * second, 2500 * ms, 6 * second, true},
		"a move that was begun late": {2500 * ms, 4500 * ms, 7 * second, true},
	} {
		s := install(t, withARecloser, func(p *plan.Plan) { // whose tail has only normal's group, and fast trip's
			z, r := p.Zones[0], &p.Zones[0].Relays[1]
			r.WriteBound, r.Timeout, r.Lease, r.Ladder, r.Valid = c.bound, 0, 0, r.Ladder[1:], r.Valid[1:]
			z.Pairs, z.Modes[0].Moves[0].To = nil, 2
		})
		fastTrip := history.Record{Kind: history.Ordered, Text: plan.FastTrip}
		s.change(low).emit(agents[0], node.Elected{Term: 1}).commit(2, 1).grant(tail, 1).grant(head, 2).wait(second).do(history.Begin)
		s.add(fastTrip).commit(3, 2).grant(tail, 2).grant(head, 3).wait(10 * second)
		s.reorder().commit(2, 1).grant(head, 2).add(fastTrip)
		for waited := time.Duration(0); waited < c.until; waited += 100 * ms {
			s.commit(2, 1)
			if waited == c.moved {
				s.grant(tail, 1)
			}
			s.wait(100 * ms)
		}
		assert.Equal(t, c.late, strings.Contains(fmt.Sprint(s.end().Invariants.Examples), "Reclosing:"), name)
	}
}

func TestASideStepBesideALeaseCountsAsItsDefault(t *testing.T) {
	const aside = 4
	withSideSteps := func(p *plan.Plan) {
		withModes(p)
		z := p.Zones[0]
		z.Modes = z.Modes[:1]
		for r := range z.Relays {
			z.Relays[r].Others = append(z.Relays[r].Others, z.Relays[r].Ladder[1])
			z.Modes[0].SideSteps = append(z.Modes[0].SideSteps, plan.SideStep{Relay: r, To: aside})
		}
	}
	ordered := func() *story {
		s := begin(t, withSideSteps).emit(agents[0], node.Elected{Term: 1}).commit(1, 1)
		return s.add(history.Record{Kind: history.Ordered, Text: plan.FastTrip})
	}
	broken := func(s *story) string { return fmt.Sprint(s.wait(ms).end().Promises.P1.Examples) }
	assert.Equal(t, "[]", broken(ordered().fallBack(head).commit(aside, 2).grant(head, aside)), "the backup goes first")
	assert.Contains(t, broken(ordered().commit(2, aside).grant(tail, aside)), "was not coordinated with its primary")
	assert.Contains(t, broken(ordered().commit(2, 3).grant(tail, 3)), "was still leased")
}
