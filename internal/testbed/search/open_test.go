package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestLeasedRelaysThatSlowDownBeforeAFastTripStopReclosingInTime(t *testing.T) {
	bugtest.Open(t, "still reclosed")
	requireHolds(t, "testdata/open/leased-relays-slow-down-before-a-fast-trip.toml")
}

func TestACopyOfADatagramThatARecoveringAgentDroppedMovesNoRoute(t *testing.T) {
	bugtest.Open(t, "a copy of an old datagram has moved the route")
	requireHolds(t, "testdata/open/copy-reaches-an-agent-that-has-recovered.toml")
}
