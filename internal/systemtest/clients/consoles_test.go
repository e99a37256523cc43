package clients_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAReadingThatIsSharedHasAllThatWasConfirmedBeforeIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		n.Spoil(5*time.Millisecond, 20*time.Millisecond, 0)
		const path = "/v1/utility?wait=1s"
		var consoles sync.WaitGroup
		defer consoles.Wait()
		until := time.Now().Add(time.Second)
		for i := range 10 {
			consoles.Go(func() {
				for time.Sleep(time.Duration(i) * 3 * time.Millisecond); time.Now().Before(until); {
					assert.Equal(t, 200, c.Call("GET", path, "").Status)
				}
			})
		}
		for holds := 1; time.Now().Before(until); holds++ {
			c.Must("PUT", fmt.Sprint(c.Site, "/hold?id=job-", holds), "")
			shown := rig.Decoded[api.Utility](c, "GET", path, "")
			require.Equal(t, picture.Live, shown.Zones[0].State)
			require.Equal(t, holds, shown.Zones[0].Holds)
		}
	})
}
