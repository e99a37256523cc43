package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func withOneMode(mode model.Group, start plan.Group) (Spec, modelBench) {
	spec, b := threeGroups, newModelBench(false, 5*time.Second)
	entered := b.Spec()
	spec.Others, entered.Groups, entered.Start = 1, append(entered.Groups, mode), start
	b.Load(entered)
	return spec, b
}

func TestTheTestOfModesAloneOutlastsTheHeartbeat(t *testing.T) {
	spec, b := withOneMode(model.Group{}, 3)
	require.NoError(t, CommissionModes(spec, b, func(string) {}))
	spec, b = withOneMode(model.Group{Fallback: 3}, 3)
	require.ErrorContains(t, CommissionModes(spec, b, func(string) {}), "on group 3 and not 4")
}

// interruptedBench is killed as it asks for the power to be cut.
type interruptedBench struct{ *mortalBench }

func (b interruptedBench) CyclePower() { panic(b) }

func TestAnInterruptedTestOfLeasesRemembersTheMode(t *testing.T) {
	spec, relay := withOneMode(model.Group{}, 4)
	b := &mortalBench{modelBench: relay}
	require.Panics(t, func() { _ = Commission(spec, interruptedBench{b}, func(string) {}) })
	b.SleepUntil(b.Now() + time.Minute)
	require.ErrorContains(t, Commission(spec, b, func(string) {}), "put it on group 4 by hand")
}
