package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func testRolloutHistory(t *testing.T, b *bench) {
	require.NoError(t, b.play(t.Context(), "rollout", "sim", "rollout.toml"))
	good, err := judge(filepath.Join(b.dir, "rollout"))
	require.NoError(t, err)
	require.Empty(t, good.Failed())
	for blunder, check := range blunders {
		require.Positive(t, good.Score(check).Made)
		require.NoError(t, b.catchBlunder(t.Context(), blunder))
	}
}
