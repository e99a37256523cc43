package orders_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func holdOf(c *rig.Cluster, relay node.ID) string {
	return "/v1/relays/" + url.PathEscape(c.NameOf(relay)) + "/hold" + rig.LongWait
}

func TestTakingARelayBackLiftsNoHold(t *testing.T) {
	t.Parallel()
	for name, ids := range map[string][]string{"one hold": {"job-41"}, "two": {"job-41", "job-42"}} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				relay, _ := c.FirstMover()
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				for _, id := range ids {
					c.Must("PUT", holdOf(c, relay)+"&id="+id, "")
				}
				c.Call("PUT", c.Zone+"/mode", rig.Normal)
				c.SetAtPanel(relay, c.Defaults()[relay.Index()])
				c.AwaitTheirs(relay)

				answer := c.PutBack(relay)
				require.Equal(t, []any{"done", true}, []any{answer.PutBack, answer.Held})
				require.Contains(t, answer.Message, "give its id")
				c.Without(c.Agents()...)()
				require.Len(t, c.PutBack(relay).Holds, len(ids), "nor does a repeat, under any leader")
				c.Throughout(3*time.Second, "fast trip", c.TripsFast)

				for _, id := range ids {
					c.Must("DELETE", holdOf(c, relay)+"&id="+id, "")
				}
				c.Await("normal", c.OnLadders)
			})
		})
	}
}

func TestAReleaseWithNoIDLiftsAHoldThatCameAfterTheVisit(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		relay, _ := c.FirstMover()
		c.SetAtPanel(relay, c.Defaults()[relay.Index()]+1)
		c.AwaitTheirs(relay)
		require.Equal(t, "done", c.PutBack(relay).PutBack)
		c.Must("PUT", holdOf(c, relay), "")
		require.False(t, rig.Decoded[control.Holding](c, "DELETE", holdOf(c, relay), "").Held)
	})
}

func TestTakingBackAFastTripThatPeopleSetRestoresNoReclosing(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		relays := firstRelays(c)
		for r, group := range c.InMode(plan.FastTrip) {
			if group != c.Defaults()[r] {
				c.SetAtPanel(relays[r], group)
				c.AwaitTheirs(relays[r])
			}
		}
		c.Must("PUT", c.Zone+crewsHold, "")
		c.Call("PUT", "/v1/orders/fire?wait=5s", c.FirstOnly())
		c.Must("PUT", rig.RedFlag, rig.SecondOnly)
		defer c.WatchReclosing()()
		for _, relay := range relays {
			c.Turn(relay, "slow 50ms")
			c.Call("DELETE", holdOf(c, relay), "")
			time.Sleep(2 * time.Second)
		}
		c.Await("the order", func() bool { return len(c.Unmet()) == 0 })
	})
}

func TestAReleaseWithNoIDLiftsNoHoldOnARelayThatCannotBeRead(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		relay, _ := c.FirstMover()
		c.Must("PUT", holdOf(c, relay)+"&id=job-41", "")
		c.Without(relay)
		time.Sleep(5 * time.Second)
		answer := c.PutBack(relay)
		require.True(t, answer.Held, "a person may be there")
		require.Contains(t, answer.Message, "give its id")
		require.False(t, rig.Decoded[control.Holding](c, "DELETE", holdOf(c, relay)+"&id=job-41", "").Held)
	})
}

func TestARelayThatIsTakenBackWaitsForTheCrewsIfItWouldReclose(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		head := node.Relay(0, 0)
		c.Must("PUT", c.Zone+crewsHold, "")
		c.SetAtPanel(head, c.Plan.Zones[0].OneShotStep(c.Plan.Zones[0].ForFastTrip(), 0))
		c.AwaitTheirs(head)
		answer := c.PutBack(head)
		require.Equal(t, "waiting", answer.PutBack)
		require.Contains(t, answer.Message, heldByCy)
		c.Without(c.Agents()...)()
		c.Throughout(10*time.Second, "no reclosing", c.HeadTripsOnce)
		c.Must("DELETE", c.Zone+crewsHold, "")
		c.Await("normal", c.OnLadders)
	})
}
