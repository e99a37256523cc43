package sunspec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALimitWhoseCountdownReadsZeroIsNotTakenForTheOwners(t *testing.T) {
	v, before, err := read(device(0, measured, capacity, block(704, 65, nil)))
	require.NoError(t, err)
	require.False(t, before.Owned)
	after, err := v.Restrict(0.25, 9*time.Second)
	require.NoError(t, err)
	require.Equal(t, Restrictions{Limit: 0.25, Lasts: 9 * time.Second}, after.Restrictions)
}
