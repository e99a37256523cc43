package search

import "testing"

// Normal was ordered under the tags. A relay has the epoch that lets the mode go before its leader does.
func TestARelayMayLeaveAKeptModeAheadOfItsLeader(t *testing.T) {
	requireHolds(t, "testdata/tags-end-on-a-lossy-link.toml")
}
