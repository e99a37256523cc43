package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestAnAnswerShowsAPersonThoughReportsAreLostAndSelectionsShowEarly(t *testing.T) {
	bugtest.Open(t, "Stale: a leader took")
	requireHolds(t, "testdata/open/person-behind-lost-reports.toml")
}

func TestAPersonsReturnToTheGroupThatANewNodeFoundIsNotUndone(t *testing.T) {
	bugtest.Open(t, "where a person had left it, without a release")
	requireHolds(t, "testdata/open/second-choice-after-a-lost-folder.toml")
}

func TestASideStepBesideAPersonsLeaseIsInItsTurn(t *testing.T) {
	bugtest.Open(t, "before its turn")
	requireHolds(t, "testdata/open/side-step-beside-a-persons-lease.toml")
}

func TestRelaysThatAreAllReleasedBesideABypassKeepTheirOrder(t *testing.T) {
	bugtest.Open(t, "Unproven: F1.R3")
	requireHolds(t, "testdata/open/releases-beside-a-bypass.toml")
}

func TestAReleasedRelayStopsReclosingBesideSilentOnes(t *testing.T) {
	bugtest.Open(t, "still reclosed")
	requireHolds(t, "testdata/open/released-recloser-beside-silent-relays.toml")
}
