package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestABreachHasItsLength(t *testing.T) {
	r := begin(t).commit(1, 2).grant(tail, 2).wait(1500*ms).commit(2, 2).grant(head, 2).end()
	require.InDelta(t, 1.5, r.Promises.P1.Examples[0].ForS, 1e-9)
}

func TestARelayWithOnlyModesHasSeveralGroups(t *testing.T) {
	r := begin(t, func(p *plan.Plan) {
		z := p.Zones[0]
		z.Pairs = nil
		for i := range z.Relays {
			relay := &z.Relays[i]
			relay.Ladder, relay.Others, relay.Valid = relay.Ladder[:1], relay.Ladder[1:], []plan.Conditions{nil}
		}
	}).wait(second).end()
	require.False(t, r.NoneSwitchable)
}

func TestAViolationThatGoesOnAfterItIsFoundHasItsWholeLength(t *testing.T) {
	r := begin(t).cut(head).wait(6 * second).change(low).wait(3 * second).fallBack(head).end()
	require.InDelta(t, 4, r.P4Parts.Fallback.Examples[0].ForS, 1e-9)
}
