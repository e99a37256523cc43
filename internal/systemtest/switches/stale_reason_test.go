package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestADeclinedTransferDoesNotSayThatAReleasedFeederIsHeld(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.SwitchesAreHome()
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Must("PUT", c.Zone+"/hold?id=crew", "")
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", tie, "").Code)
		require.Contains(t, string(c.Must("GET", tie, "")), "is held")
		c.Must("DELETE", c.Zone+"/hold?id=crew", "")
		time.Sleep(5 * time.Second)
		require.NotContains(t, string(c.Must("GET", tie, "")), "is held", "its reason is stale")
	})
}
