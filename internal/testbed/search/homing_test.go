package search

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two zones' first agents are cut off from the field, and make way. A third zone of their process then finds its own to be sound.
func TestAZoneDoesNotGoBackToAnAgentThatMadeWayOnANeighboursFinding(t *testing.T) {
	text, err := os.ReadFile("testdata/home-on-a-neighbours-finding.toml")
	require.NoError(t, err)
	r, err := new(Search).Try(t.Context(), string(text))
	require.NoError(t, err)
	require.NoError(t, r.Broken())
	require.Equal(t, 4, r.Activity.Elections, "each leader makes way once, and only the third zone goes home")
}
