package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestASlowRelayIsNotReadWithoutPauseUnderHeavyLoss(t *testing.T) {
	bugtest.Open(t, "was read for 10s with no pause")
	requireHolds(t, "testdata/open/slow-relays-under-heavy-loss.toml")
}

func TestAnIslandThatIsWithdrawnBesideAHeldRelayReturnsInTime(t *testing.T) {
	bugtest.Open(t, "relays that needed another group took over 500ms")
	requireHolds(t, "testdata/open/island-withdrawn-beside-a-held-relay.toml")
}
