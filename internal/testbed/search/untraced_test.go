package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestReclosingStopsAfterAnOldDiskAndAStrandedWrite(t *testing.T) {
	bugtest.Open(t, "still reclosed 5s after")
	requireHolds(t, "testdata/open/fast-trip-after-an-old-disk-and-a-stranded-write.toml")
}

func TestRelaysSettleAfterAStrandedWriteWithALongBound(t *testing.T) {
	bugtest.Open(t, "has not been on the right one")
	requireHolds(t, "testdata/open/stranded-write-with-a-bound-of-30s.toml")
}

func TestAZoneElectsWhileItsOtherNodesAreDown(t *testing.T) {
	bugtest.Open(t, "has no leader, though")
	requireHolds(t, "testdata/open/agents-restart-while-other-nodes-are-down.toml")
}

func TestRelaysMoveInTimeAmongTiesAndFastTrips(t *testing.T) {
	bugtest.Open(t, "needed another group took over 500ms")
	requireHolds(t, "testdata/open/fast-trips-and-ties-after-paused-agents.toml")
}

func TestRelaysLearnTheEpochOfAnIslandAsAFastTripEnds(t *testing.T) {
	bugtest.Open(t, "only to learn the epoch")
	requireHolds(t, "testdata/open/island-as-a-fast-trip-ends.toml")
}
