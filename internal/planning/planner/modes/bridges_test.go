package modes_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// planTwoBridges takes a feeder whose recloser outwaits a machine. With a longer limit, its head is too slow in normal for one bridge.
func planTwoBridges(t *testing.T, primaryS float64) *lone {
	g := around(t, 625, "F109")
	g.Transfers = nil
	g = partWith(g, "F109")
	g.Limits.PrimaryS, g.Limits.BackupS = primaryS, primaryS+1
	l := planLoneIn(t, g, "F109")
	require.Len(t, l.paths[0], 4)
	require.InDelta(t, 0.34, l.end(0).Phase.BackstopS, 0)
	l.requireHolds(t)
	return l
}

func TestARecloserTakesAnEarlyBridgeBetweenTheHeadsTwo(t *testing.T) {
	require.LessOrEqual(t, slices.Max(planTwoBridges(t, 3).mode.Waves()), 5)
}

// Here the recloser needs a late bridge.
func TestARecloserSpeedsUpBetweenTheHeadsTwoBridges(t *testing.T) {
	require.LessOrEqual(t, slices.Max(planTwoBridges(t, 2.6).mode.Waves()), 6)
}
