package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const liftedUnasked = "taking the relay back has lifted the hold"

func TestTakingARelayBackLiftsNoHoldBeforeTheLeaderHearsOfTheVisit(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		relay, _ := c.FirstMover()
		c.Must("PUT", holdOf(c, relay)+"&id=job-41", "")
		c.Without(relay)
		c.SetAtPanel(relay, c.Defaults()[relay.Index()]+1)
		require.True(t, c.PutBack(relay).Held, liftedUnasked)
	})
}

func TestTakingARelayBackLiftsNoHoldAfterALostLog(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		relay, _ := c.FirstMover()
		c.Must("PUT", holdOf(c, relay)+"&id=job-41", "")
		c.SetAtPanel(relay, c.Defaults()[relay.Index()]+1)
		c.AwaitTheirs(relay)
		require.True(t, c.PutBack(relay).Held)
		c.SetAtPanel(relay, c.Defaults()[relay.Index()])
		time.Sleep(3 * time.Second)
		require.True(t, c.PutBack(relay).Held)
		c.LoseLog(0)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		time.Sleep(5 * time.Second)
		require.True(t, c.PutBack(relay).Held, liftedUnasked)
	})
}
