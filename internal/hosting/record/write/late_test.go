package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lateBy returns what is ordered at noon, by a history from then to a later time. An order was given a minute before noon, and logged after a delay.
func lateBy(t *testing.T, delay, span time.Duration) string {
	f := newFeeder(t, firstKey, noon.Add(-time.Minute), 1, time.Second)
	order := node.Order{ID: "fire", Edition: 7, Mode: plan.FastTrip, State: node.OrderStarted, Given: node.Deed{At: f.now}}
	f.pass(2 * time.Minute)
	f.now = noon.Add(delay)
	f.pass(time.Minute)
	f.Observe(f.now, node.Certified{Certificate: node.Certificate{Epoch: f.epoch + 1, Term: 1, Groups: []plan.Group{1}}, Orders: []node.Order{order}})
	f.pass(time.Minute)
	return periodsIn(t, noon, noon.Add(span), f.settings.Dir)[0].Ordered
}

func TestAHistoryHasAnOrderThatWasLoggedByTheDayAfterItsEnd(t *testing.T) {
	require.Equal(t, plan.FastTrip, lateBy(t, day, time.Minute))
	require.Equal(t, plan.FastTrip, lateBy(t, 3*day, 3*day))
}

func TestAHistoryHasAnOrderThatWasLoggedDaysAfterItsEnd(t *testing.T) {
	require.Equal(t, plan.FastTrip, lateBy(t, 3*day, time.Minute), "the order is hidden")
}
