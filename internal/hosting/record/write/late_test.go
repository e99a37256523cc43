package write

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lateBy returns what is ordered at noon, by a history from then to a later time. An order was given a minute before noon, and logged after a delay.
func lateBy(t *testing.T, delay, span time.Duration) string {
	return periodsIn(t, noon, noon.Add(span), lateFeeder(t, delay).settings.Dir)[0].Ordered
}

func lateFeeder(t *testing.T, delay time.Duration) *feeder {
	f := newFeeder(t, firstKey, noon.Add(-time.Minute), 1, time.Second)
	order := node.Order{ID: "fire", Edition: 7, Mode: plan.FastTrip, State: node.OrderStarted, Given: node.Deed{At: f.now}}
	f.pass(2 * time.Minute)
	f.now = noon.Add(delay)
	f.pass(time.Minute)
	f.Observe(f.now, node.Certified{Certificate: node.Certificate{Epoch: f.epoch + 1, Term: 1, Groups: []plan.Group{1}}, Orders: []node.Order{order}})
	f.pass(time.Minute)
	return f
}

func TestAHistoryHasAnOrderThatWasLoggedByTheDayAfterItsEnd(t *testing.T) {
	require.Equal(t, plan.FastTrip, lateBy(t, day, time.Minute))
	require.Equal(t, plan.FastTrip, lateBy(t, 3*day, 3*day))
}

func TestAHistoryHasAnOrderThatWasLoggedDaysAfterItsEnd(t *testing.T) {
	require.Equal(t, plan.FastTrip, lateBy(t, 3*day, time.Minute), "the order is hidden")
}

func TestALateDayIsReadFromACopyOnceItIsThinned(t *testing.T) {
	f, follower := lateFeeder(t, 3*day), elect(t, 0, 0)
	require.NoError(t, os.CopyFS(follower.settings.CopiesOf(leading), os.DirFS(f.settings.Dir)))
	follower.settings.Zone = f.settings.Zone
	require.NoError(t, follower.Thin(noon.Add(5*day), func() {}))
	require.Equal(t, plan.FastTrip, periodsIn(t, noon, noon.Add(time.Minute), follower.settings.Dir)[0].Ordered)
}

func TestAnOrderThatOnlyStandsForDaysMakesNoDayLate(t *testing.T) {
	f := lateFeeder(t, time.Minute)
	f.now = noon.Add(3 * day)
	f.pass(time.Minute)
	late, err := record.LateDays(f.settings.Dir)
	require.NoError(t, err)
	require.Empty(t, late)
}
