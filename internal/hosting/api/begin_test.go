package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestAnOrderThatWaitsForAZoneDoesNotHoldUpItsBeginning(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		c.loseLog(0)
		held := make(chan control.Code)
		go func() { held <- c.call("PUT", c.relay+"/hold"+longWait, "").code }()
		time.Sleep(5 * time.Second)
		c.must("PUT", "/v1/begin", `{"all": true}`)
		require.Empty(t, <-held)
	})
}
