package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestASelectionLeavesBeforeItsGrantExpires(t *testing.T) {
	p := leasedPuppet(0)
	p.chooseUntil(p.now, p.now+ms, threeGroups.Default, 0, node.CauseGrant)
	require.Equal(t, p.now+ms, p.command.By)
}
