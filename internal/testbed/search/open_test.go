package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// The sweep stops at the first seed that fails, which is about one in 60.
func TestAReleasedRelayKeepsItsTurnBesideATieInFastTrip(t *testing.T) {
	bugtest.Open(t, "before its turn")
	requireHoldsOnSeeds(t, "testdata/open/release-beside-a-tie-in-fast-trip.toml", 600)
}

func TestReleasingSlowRelaysMakesNoOtherReclose(t *testing.T) {
	bugtest.Open(t, "still reclosed")
	requireHoldsOnManySeeds(t, "testdata/open/slow-relays-are-released-in-fast-trip-head.toml")
}
