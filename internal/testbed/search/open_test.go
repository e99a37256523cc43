package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestLeasedRelaysThatSlowDownBeforeAFastTripStopReclosingInTime(t *testing.T) {
	bugtest.Open(t, "still reclosed")
	requireHolds(t, "testdata/open/leased-relays-slow-down-before-a-fast-trip.toml")
}
