package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestARelayThatIsAstrayIsCountedAsOne(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, head := running(t, w), node.Relay(0, 0)
		c.awaitHead(true)
		c.turn(head, fmt.Sprint("panel ", c.defaults()[0]))
		time.Sleep(time.Second)
		c.turn(head, "local off")
		time.Sleep(2 * time.Second)
		c.restart(head)
		time.Sleep(4 * time.Second)
		zone := decoded[control.Zone](c, "GET", c.zone, "")
		require.True(t, zone.Relays[0].Astray)
		require.Equal(t, 1, zone.Astray, "relays_astray")
		require.True(t, c.alarmed("until it is released"))
		require.False(t, c.alarmed("in local control"))
	})
}

// The time-current curves show a relay and its backup on their present groups, and only in normal. The marked faults are solved
// with sites at their caps, peak load and ties open.
//
//reference:operations The console
func TestFaultsAreSolvedOnlyForGroupsThatTheRelaysHave(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		require.Equal(t, control.ModeRefused, c.call("GET", c.zone+"/faults", "").code, "it answers for other groups")
		c.must("PUT", c.zone+"/mode"+longWait, normal)
		require.Equal(t, "Now", decoded[object](c, "GET", c.zone+"/faults"+longWait, "")["name"])
		c.stops[node.Relay(0, 0)]()
		time.Sleep(10 * time.Second)
		require.Contains(t, decoded[object](c, "GET", c.zone+"/faults", "")["name"], "Assumed")
	})
}

// If a relay's node did not see a move happen, its time is reckoned, and the event has `doubt`.
//
//reference:requests Events
func TestWhatARelayDidUnheardIsDatedWithDoubt(t *testing.T) {
	for _, cut := range []node.ID{operator, node.Relay(0, 3)} {
		t.Run(cut.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				n := newNetwork(w)
				c := running(t, n)
				time.Sleep(5 * time.Second)
				heal := n.cut(cut)
				c.turn(node.Relay(0, 3), "panel 1")
				time.Sleep(8 * time.Second)
				heal()
				c.await("the event", func() bool { return len(c.events("local")) > 0 })
				require.NotEmpty(t, c.events("local")[0].Doubt, "its time is given as sure")
			})
		})
	}
}
