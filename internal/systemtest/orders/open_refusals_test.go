package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAWithdrawalByHandCanBeRepeatedAcrossARestartOfItsNode(t *testing.T) {
	const symptom = "its own first try has superseded it"
	bugtest.Open(t, symptom)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		c.Must("PUT", "/v1/transfers/"+name+rig.LongWait, "")
		time.Sleep(3 * time.Second)
		withdraw := c.Repeatable("DELETE", "/v1/transfers/"+name+rig.LongWait)
		require.Empty(t, withdraw())
		time.Sleep(3 * time.Second)
		c.Without(c.NodeOfSwitch(name))()
		time.Sleep(time.Second)
		require.NotEqual(t, reply.Superseded, withdraw(), symptom)
	})
}
