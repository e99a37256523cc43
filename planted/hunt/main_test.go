package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnotherSeedLeavesTheGridAsItIs(t *testing.T) {
	drawn, err := reseeded("seed = 7\n\n[grid]\nseed = 3\n")
	require.NoError(t, err)
	require.Equal(t, "seed = 9\n\n[grid]\nseed = 3\n", drawn(2))
}
