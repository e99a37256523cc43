package search

import "testing"

// Two zones' first agents are cut off from the field, and make way. A third zone of their process then finds its own to be sound.
func TestAZoneDoesNotGoBackToAnAgentThatMadeWayOnANeighboursFinding(t *testing.T) {
	requireHolds(t, "testdata/home-on-a-neighbours-finding.toml")
}
