package check_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestASoundMajorityMustWorkOn(t *testing.T) {
	led := func(s *story) *story {
		return s.emit(agents[0], node.Elected{Term: 1}).commit(1, 1).grant(head, 1).grant(tail, 1)
	}
	deposed := func(s *story) *story { return s.emit(agents[0], node.Deposed{Term: 1}).fallBack(head).fallBack(tail) }
	tell(t, []tale{
		{name: "it has a leader", play: func(s *story) { led(s).cut(agents[2]).wait(12 * second) }},
		{name: "it has none", breaks: "Convergence", says: "has no leader", play: func(s *story) { deposed(led(s).cut(agents[2])).wait(12 * second) }},
		{name: "there is no majority", play: func(s *story) { deposed(led(s).cut(agents[1:]...)).wait(12 * second) }},
		{name: "it saves nothing", breaks: "Convergence", says: "has not been acknowledged", play: func(s *story) {
			led(s).cut(agents[2]).change(plan.Status{}).wait(12 * second)
		}},
	})
}
