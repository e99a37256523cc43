package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

var transfer = node.Site(1)

// rollOut names a next plan, and puts both relays on their defaults, which suit the transfer.
func (s *story) rollOut() *story {
	next := feeder()
	tie(next)
	dwell(next)
	require.NoError(s.t, next.Seal())
	s.header.NextPlan, s.options.Next = next.Digest, next
	return s.fallBack(head).fallBack(tail).wait(ms)
}

func (s *story) withdraw() *story { return s.do(history.Replanned, transfer).wait(ms) }

func (s *story) load(relays ...node.ID) *story {
	return s.do(history.Down, relays...).do(history.Replanned, relays...).wait(ms)
}

func (s *story) closeTie() *story {
	return s.add(history.Record{Kind: history.Moved, Node: transfer, Level: 1}).wait(ms)
}

// In a rollout, a pair must be on its defaults from when either relay is loaded until all are, and no withdrawn transfer may be
// in force until then. A default from each plan must leave 0.3 s in every fault of the run.
func TestAWithdrawnTransferWaitsForEveryRelay(t *testing.T) {
	const says = "tie [s1] was in force after its withdrawal"
	tell(t, []tale{
		{name: "it stays open", edit: tie, play: func(s *story) { s.rollOut().withdraw().load(head, tail) }},
		{name: "it was not withdrawn", edit: tie, play: func(s *story) { s.rollOut().closeTie().load(head, tail) }},
		{name: "it is closed when withdrawn", edit: tie, breaks: "P1", says: says, play: func(s *story) {
			s.rollOut().closeTie().withdraw()
		}},
		{name: "it closes before the last relay is loaded", edit: tie, breaks: "P1", says: says, play: func(s *story) {
			s.rollOut().withdraw().load(head).closeTie().load(tail)
		}},
		{name: "it closes after that", edit: tie, play: func(s *story) { s.rollOut().withdraw().load(head, tail).closeTie() }},
	})
}
