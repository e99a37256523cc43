package feeder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate/feeder"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// play runs the shipped storm, cut down in size and length.
func play(t *testing.T, duration time.Duration, mishaps ...feeder.Mishap) *feeder.Result {
	t.Parallel()
	s, err := scenario.Load("devices")
	require.NoError(t, err)
	s.Grid.Relays, s.Grid.Sites, s.Duration = 32, 12, duration
	for i := range s.Events {
		s.Events[i].For = duration - s.Events[i].At - time.Second
	}
	timeline, err := feeder.Prepare(s)
	require.NoError(t, err)
	result, err := feeder.Play(t.Context(), timeline, feeder.Options{Dir: t.TempDir(), Mishaps: mishaps, Gap: 500 * time.Millisecond})
	require.NoError(t, err)
	return result
}

func TestTheStormWithEveryMishap(t *testing.T) {
	result := play(t, 18*time.Second, feeder.Survivable()...)
	require.NoError(t, result.Broken())
	var happened []feeder.Mishap
	for _, outcome := range result.Outcomes {
		if happened = append(happened, outcome.Mishap); outcome.Mishap == feeder.SiteDeadGateway {
			require.Greater(t, outcome.Undone, plan.Promise)
		}
	}
	require.ElementsMatch(t, feeder.Survivable(), happened)
	require.Positive(t, result.Faults.Count)
	require.Greater(t, result.GroupChanges.System, 20)
	require.Positive(t, result.GroupChanges.Fallbacks)
	require.Positive(t, result.Promises.P6.Checked)
}

// The checker must see what the device did, though no gateway asked for it.
func TestACarelessChangeAtThePanelIsCaughtAndUndone(t *testing.T) {
	result := play(t, 5*time.Second, feeder.CarelessPanel, feeder.CarelessPanel)
	require.False(t, result.Promises.P1.Held)
	require.Len(t, result.Outcomes, 2)
	for _, outcome := range result.Outcomes {
		require.Less(t, outcome.Undone, time.Second, "a lease is longer, so this was the gateway")
	}
}

func TestInjectedFaultsAreRefusedNotIgnored(t *testing.T) {
	s, err := scenario.Load("devices")
	require.NoError(t, err)
	s.Grid.Relays, s.Network.Loss = 10, 0.1
	_, err = feeder.Prepare(s)
	require.ErrorContains(t, err, "leave out [network]")
}
