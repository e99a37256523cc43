package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestADeclinedTransferDoesNotSayThatAReleasedFeederIsHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.switchesAreHome()
		tie := "/v1/transfers/" + c.switchOf(plan.Restoration)
		c.must("PUT", c.zone+"/hold?id=crew", "")
		require.Equal(t, control.TransferDeclined, c.call("PUT", tie, "").code)
		require.Contains(t, string(c.must("GET", tie, "")), "is held")
		c.must("DELETE", c.zone+"/hold?id=crew", "")
		time.Sleep(5 * time.Second)
		require.NotContains(t, string(c.must("GET", tie, "")), "is held", "its reason is stale")
	})
}
