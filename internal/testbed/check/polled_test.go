package check_test

import (
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestOnlyAFlickerBetweenPollsMayGoUnreported(t *testing.T) {
	flicker := func(polled, lasting time.Duration, back plan.Status) func(*story) {
		return func(s *story) {
			s.header.Polled = polled
			s.add(history.Record{Kind: history.Change, Node: farm}).wait(lasting)
			s.add(history.Record{Kind: history.Change, Node: farm, Status: back}).wait(11 * time.Second)
		}
	}
	tell(t, []tale{
		{name: "between polls", play: flicker(100*ms, 3*ms, low)},
		{name: "longer than a poll", breaks: "Convergence", says: "in no epoch", play: flicker(100*ms, 100*ms, low)},
		{name: "to another status", breaks: "Convergence", says: "in no epoch", play: flicker(100*ms, 3*ms, plan.Status{Connected: true, Output: 201})},
		{name: "with no polling", breaks: "Convergence", says: "in no epoch", play: flicker(0, 0, low)},
	})
}
