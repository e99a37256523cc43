package orders_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestOnlyBeginPassesLostLogWhileTheModeIsUnknown(t *testing.T) {
	t.Parallel()
	const begin, beginInNormal = `{"all": true}`, `{"all": true, "mode": "normal"}`
	for name, play := range map[string]struct {
		begins      []string
		order, kept bool
	}{
		"an order":       {[]string{begin}, true, true},
		"the first word": {[]string{beginInNormal}, false, false},
		"a later word":   {[]string{begin, beginInNormal}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				silent, _ := c.FirstMover()
				mend := c.Without(silent)
				c.LoseLog(0, rig.Operator)
				for _, body := range play.begins {
					c.Must("PUT", "/v1/begin"+rig.LongWait, body)
				}
				if play.order {
					c.Hire("ada", users.Operator, "*").Call("PUT", c.Zone+"/mode", rig.Normal)
				}
				c.Without(c.Agents()...)()
				mend()
				time.Sleep(15 * time.Second)
				require.NotEmpty(t, c.HoldsOf(0))
				require.Equal(t, play.kept, c.TripsFast())
				if play.kept {
					c.Must("DELETE", c.Zone+"/hold?wait=30s&id=lost-log", "")
				}
				c.Await("normal", c.OnLadders)
			})
		})
	}
}

func TestAnOverrideThatAProxyHeldOverridesNoLaterHoldOfItsOwnAPI(t *testing.T) {
	everyEnding(t, func(t *testing.T, c *rig.Cluster, e ending) {
		c.Must("PUT", e.give, rig.FastTrip)
		time.Sleep(3 * time.Second)
		ticket, despite := c.Ticket(), e.path+"&despite_holds=true"
		time.Sleep(5 * time.Second)
		c.Must("PUT", c.Zone+crewsHold, "")
		c.Call(e.method, despite, e.body, "Epochrelay-Ticket", ticket)
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
		c.Must(e.method, despite, e.body)
		require.True(t, c.OnLadders())
	})
}

func TestAHoldOnOneRelayIsNotConfirmedWhileTheHeadMayYetReclose(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		fast := c.Groups()[0]
		_, other := c.FirstMover()
		c.Turn(node.Relay(0, 0), "slow 40ms")
		var ending sync.WaitGroup
		defer ending.Wait()
		ending.Go(func() { c.Call("PUT", c.Zone+"/mode", rig.Normal) })
		time.Sleep(20 * time.Millisecond)
		hold := rig.Decoded[control.Holding](c, "PUT", "/v1/relays/"+other+crewsHold, "")
		require.Equal(t, fast, c.Groups()[0], "the head is out of fast trip at the answer")
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			require.True(t, c.Groups()[0] == fast || len(hold.Unconfirmed) > 0, "the head has begun to reclose since")
		}
	})
}
