package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

func TestAFallbackIsGivenTheCauseThatItsLeaseSaw(t *testing.T) {
	late := func(s *story, who node.ID, by time.Duration) *story {
		return s.add(history.Record{Kind: history.Late, Node: who, Late: by, Text: "its timer"})
	}
	for name, c := range map[string]struct {
		cause report.FallbackCause
		play  func(*story)
	}{
		"nothing":          {report.Unexplained, func(s *story) { s.fallBack(head) }},
		"its node is dead": {report.AfterFailure, func(s *story) { s.do(history.Down, head).wait(second).fallBack(head) }},
		"a person hands it back": {report.AfterFailure, func(s *story) {
			s.do(history.Local, head).wait(ms).do(history.Remote, head).wait(second).fallBack(head)
		}},
		"it says so afterwards":     {report.LateProcess, func(s *story) { late(s.wait(second).fallBack(head).wait(ms), head, second) }},
		"an agent is late":          {report.LateProcess, func(s *story) { late(s, agents[0], second).fallBack(head) }},
		"another relay is late":     {report.Unexplained, func(s *story) { late(s, tail, second).fallBack(head) }},
		"it was late long before":   {report.Unexplained, func(s *story) { late(s, head, second).wait(7 * second).fallBack(head) }},
		"it is late only afterward": {report.Unexplained, func(s *story) { late(s.fallBack(head).wait(second), head, 100*ms) }},
		"the leader is new":         {report.NewLeader, func(s *story) { s.emit(agents[1], node.Elected{Term: 2}).fallBack(head) }},
	} {
		s := begin(t, heartbeats).wait(10 * second)
		c.play(s)
		r := s.wait(ms).end()
		require.Equal(t, map[report.FallbackCause]int{c.cause: 1}, r.Fallbacks.ByCause, name)
		require.Equal(t, "head", r.Fallbacks.Listed[0].Relay)
	}
}
