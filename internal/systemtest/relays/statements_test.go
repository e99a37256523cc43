package relays_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestARelayThatIsAstrayIsCountedAsOne(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, head := rig.Running(t, w), node.Relay(0, 0)
		c.AwaitHead(true)
		c.Turn(head, fmt.Sprint("panel ", c.Defaults()[0]))
		time.Sleep(time.Second)
		c.Turn(head, "local off")
		time.Sleep(2 * time.Second)
		c.Restart(head)
		time.Sleep(4 * time.Second)
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.True(t, zone.Relays[0].Astray)
		require.Equal(t, 1, zone.Astray, "relays_astray")
		require.True(t, c.Alarmed("until it is released"))
		require.False(t, c.Alarmed("in local control"))
	})
}

// The time-current curves show a relay and its backup on their present groups, and only in normal. The marked faults are solved
// with sites at their caps, peak load and ties open.
func TestFaultsAreSolvedOnlyForGroupsThatTheRelaysHave(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		require.Equal(t, reply.ModeRefused, c.Call("GET", c.Zone+"/faults", "").Code, "it answers for other groups")
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
		require.Equal(t, "Now", rig.Decoded[rig.Object](c, "GET", c.Zone+"/faults"+rig.LongWait, "")["name"])
		c.Stops[node.Relay(0, 0)]()
		time.Sleep(10 * time.Second)
		require.Contains(t, rig.Decoded[rig.Object](c, "GET", c.Zone+"/faults", "")["name"], "Assumed")
	})
}

// If a relay's node did not see a move happen, its time is reckoned, and the event has `doubt`.
func TestWhatARelayDidUnheardIsDatedWithDoubt(t *testing.T) {
	for _, cut := range []node.ID{rig.Operator, node.Relay(0, 3)} {
		t.Run(cut.String(), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				n := rig.NewNetwork(w)
				c := rig.Running(t, n)
				time.Sleep(5 * time.Second)
				heal := n.Cut(cut)
				c.Turn(node.Relay(0, 3), "panel 1")
				time.Sleep(8 * time.Second)
				heal()
				c.Await("the event", func() bool { return len(c.Events("local")) > 0 })
				require.NotEmpty(t, c.Events("local")[0].Doubt, "its time is given as sure")
			})
		})
	}
}
