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

// The rest are faults of the checker. journal/the-last-sweeps-failures.md has a patch for them.

func TestAReturnFromPeoplesFastTripBesideABypassIsNotBlamedOnTheZone(t *testing.T) {
	bugtest.Open(t, "was bypassed")
	requireHolds(t, "testdata/open/people-choose-a-fast-trip-beside-a-bypass.toml")
}

func TestReclosingIsNotTimedWhileTheModeIsUnknown(t *testing.T) {
	bugtest.Open(t, "still reclosed")
	requireHolds(t, "testdata/open/fast-trip-is-ordered-while-the-mode-is-unknown.toml")
}

func TestSwitchesThatHoldsCauseAreNotBlamedOnASlowLink(t *testing.T) {
	bugtest.Open(t, "for nothing but a slow link")
	requireHolds(t, "testdata/open/holds-beside-a-slow-link.toml")
}
