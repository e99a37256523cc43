package search

import (
	"testing"
)

// Under the file's own seed, which TestRegressions plays, the tie's operator has leave to close it and has yet to do so.
func TestAReleasedRelayKeepsItsTurnBesideATieInFastTrip(t *testing.T) {
	requireHoldsOnManySeeds(t, "testdata/release-beside-a-tie-in-fast-trip.toml")
}

// The relays that people have not touched lie on an island's order, and must go back by it.
func TestReleasingSlowRelaysMakesNoOtherReclose(t *testing.T) {
	requireHoldsOnManySeeds(t, "testdata/slow-relays-are-released-in-fast-trip-head.toml")
}

// Each answer takes a second, so the reclosers cannot take their side steps one after another.
func TestReleasedSlowRelaysStopReclosingTogether(t *testing.T) {
	requireHoldsOnManySeeds(t, "testdata/slow-relays-are-released-after-an-election.toml")
}

func TestASlowRelayThatIsReleasedAmidFailuresStopsReclosingInTime(t *testing.T) {
	requireHoldsOnManySeeds(t, "testdata/slow-relay-is-released-after-a-cut.toml")
	requireHoldsOnManySeeds(t, "testdata/slow-relay-is-released-in-an-election.toml")
}

func TestSlowRelaysThatAreVisitedBesideACutLeaderStopReclosingInTime(t *testing.T) {
	requireHoldsOnManySeeds(t, "testdata/slow-relays-are-visited-beside-a-cut-leader.toml")
}

// The release has the relay read, and its side step does not wait for that answer.
func TestASlowRelayThatIsReleasedAfterARestartStopsReclosingInTime(t *testing.T) {
	requireHolds(t, "testdata/slow-relay-is-released-after-a-restart.toml")
}

// W is 5 s, so the relays have until 9 s after their last moves.
func TestAFastTripThatFollowsASlowMoveStopsReclosingOnceThatIsWaitedOut(t *testing.T) {
	requireHolds(t, "testdata/fast-trip-follows-a-slow-move.toml")
}

func TestVisitsThatChangeNothingHoldUpNoFastTripAfterAnElection(t *testing.T) {
	requireHolds(t, "testdata/idle-visits-beside-an-election.toml")
}
