package search

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// Seeds that fail, shrunk. journal/bug-two-slow-seeds.md has what is known of each.

func requireHolds(t *testing.T, name string) {
	text, err := os.ReadFile(filepath.Join("testdata", "open", name))
	require.NoError(t, err)
	r, err := new(Search).Try(t.Context(), string(text))
	require.NoError(t, err)
	require.NoError(t, r.Broken())
}

func TestMovesArePromptBesideAHeldSiteAndAFault(t *testing.T) {
	bugtest.Open(t, "took over 500ms")
	requireHolds(t, "slow-moves-beside-a-held-site.toml")
}

func TestAZoneConvergesAfterManyReleasesAndRestarts(t *testing.T) {
	bugtest.Open(t, "has not been on the right one")
	requireHolds(t, "many-releases-stall.toml")
}
