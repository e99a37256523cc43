package search

import "testing"

func TestAReturnFromPeoplesFastTripBesideABypassIsNotBlamedOnTheZone(t *testing.T) {
	requireHolds(t, "testdata/people-choose-a-fast-trip-beside-a-bypass.toml")
}

func TestReclosingIsNotTimedWhileTheModeIsUnknown(t *testing.T) {
	requireHolds(t, "testdata/fast-trip-is-ordered-while-the-mode-is-unknown.toml")
}

func TestSwitchesThatHoldsCauseAreNotBlamedOnASlowLink(t *testing.T) {
	requireHolds(t, "testdata/holds-beside-a-slow-link.toml")
}

func TestAStepToAnIslandThatHasJustEndedBreaksNoHold(t *testing.T) {
	requireHolds(t, "testdata/a-step-to-an-island-lands-after-it.toml")
}
