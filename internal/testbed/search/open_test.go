package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestASlowRelayIsNotReadWithoutPauseUnderHeavyLoss(t *testing.T) {
	bugtest.Open(t, "was read for 10s with no pause")
	requireHolds(t, "testdata/open/slow-relays-under-heavy-loss.toml")
}
