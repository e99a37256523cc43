package search

import "testing"

// The log is lost while one relay is on its side step, and all the others are on normal's defaults.
func TestANewLogTakesARelayOffItsSideStep(t *testing.T) {
	requireHolds(t, "testdata/side-step-and-a-lost-log.toml")
}
