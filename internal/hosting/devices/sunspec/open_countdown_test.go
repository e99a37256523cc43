package sunspec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestALimitWhoseCountdownReadsZeroIsNotTakenForTheOwners(t *testing.T) {
	bugtest.Open(t, "its own limit passes for the owner's")
	v, before, err := read(device(0, measured, capacity, block(704, 65, nil)))
	require.NoError(t, err)
	require.False(t, before.Owned)
	after, err := v.Restrict(0.25, 9*time.Second)
	require.False(t, err == nil && after.Owned, "its own limit passes for the owner's")
}
