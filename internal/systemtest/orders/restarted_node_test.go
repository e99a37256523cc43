package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAWithdrawalByHandThatIsRepeatedAcrossARestartOfItsNodeIsNotCalledSuperseded(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Restoration)
		tie := "/v1/transfers/" + name + rig.LongWait
		c.Must("PUT", tie, "")
		time.Sleep(3 * time.Second)
		withdraw := c.Repeatable("DELETE", tie)
		require.Empty(t, withdraw())
		time.Sleep(3 * time.Second)
		c.Without(c.NodeOfSwitch(name))()
		time.Sleep(time.Second)
		require.Equal(t, reply.TransferDeclined, withdraw(), "nothing has replaced it, but its node cannot know that")
		c.Must("DELETE", tie, "")
	})
}
