package relays_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

var withNoLeases = rig.Planned("../testdata/plain.toml")

// plainInFastTrip has relays that are never leased, and the head on DNP3.
func plainInFastTrip(t *testing.T, w host.World, adapt func(*gateway.Device)) *rig.Cluster {
	_, p := withNoLeases()
	id, bench := node.Relay(0, 0), emulate.NewBench(emulate.SpecFor(relay.SpecOf(p.Zones[0], 0)), slog.New(slog.DiscardHandler))
	t.Cleanup(bench.Close)
	c := rig.DeployedOn(t, w, withNoLeases, func(_ *plan.Plan, inv *inventory.Inventory) {
		port, err := bench.ServeIn(w, gateway.DNP3, "127.0.0.1:0", "")
		require.NoError(t, err)
		d := port.Device()
		adapt(&d)
		inv.Profiles["head"], inv.Devices[0] = d, inventory.Device{Node: id.String(), Profile: "head", Address: d.Address}
	})
	c.Relays[id] = bench
	for id := range c.Files {
		c.Start(id)
	}
	c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	time.Sleep(time.Minute) // behind a front end, a new node waits for held writes to land and to show
	c.Must("PUT", rig.RedFlag, c.FirstOnly())
	time.Sleep(10 * time.Second)
	require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	return c
}

func recordedAt(c *rig.Cluster, at time.Time) query.Stay {
	return rig.Decoded[query.Stay](c, "GET", c.Relay+"/record?at="+at.UTC().Format(time.RFC3339Nano), "")
}

func headOf(c *rig.Cluster) describe.Relay { return rig.Decoded[describe.Relay](c, "GET", c.Relay, "") }

func TestEveryAnswerGivesAQuietRelaysTrueAge(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := plainInFastTrip(t, w, func(d *gateway.Device) { d.IntegrityS = 50 })
		for *headOf(c).AgeS < 30 {
			time.Sleep(time.Second)
		}
		require.Equal(t, plan.FastTrip, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode)
		require.GreaterOrEqual(t, c.StandingOrders()[0].MeteredAgeS, 30.0)
		unread := time.Now().Add(-15 * time.Second)
		require.Contains(t, recordedAt(c, unread).Doubt, "the record last has it on that group at")
		time.Sleep(30 * time.Second)
		require.Empty(t, recordedAt(c, unread).Doubt)

		c.Turn(node.Relay(0, 0), "lag 1h")
		died := time.Now()
		time.Sleep(node.MeteredSilence)
		dead := headOf(c)
		require.True(t, dead.Silent && dead.Stale && dead.Metered)
		require.Greater(t, *dead.AgeS, time.Since(died).Seconds())
		require.Equal(t, describe.OrderUnmet, c.StandingOrders()[0].State)
		require.Equal(t, "unknown", recordedAt(c, died).Mode)
	})
}

func TestTheRecordDoesNotVouchForAQuietRelayThatWasAwayBetweenTwoPolls(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, head := plainInFastTrip(t, w, func(d *gateway.Device) { d.IntegrityS = 50 }), node.Relay(0, 0)
		time.Sleep(2 * time.Minute)
		for age := 0.0; age < 10 || age > 15; age = *headOf(c).AgeS {
			time.Sleep(time.Second)
		}
		fast := c.Groups()[0]
		c.Turn(head, "lag 4s") // so its events all come after the visit
		c.Turn(head, "panel 1")
		time.Sleep(time.Second)
		away := time.Now()
		time.Sleep(time.Second)
		c.Turn(head, fmt.Sprint("panel ", fast))
		c.Turn(head, "local off")
		c.Turn(head, "lag 0s")
		time.Sleep(2 * time.Minute)
		require.NotEmpty(t, recordedAt(c, away).Doubt)
	})
}

func TestAHoldConfirmsAQuietRelayOnlyByANewReading(t *testing.T) {
	for knobs, unconfirmed := range map[string]int{"lag 1s": 0, "lag 100ms, reports off, panel 1, local off": 1, "lag 1h": 1} {
		t.Run(knobs, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := plainInFastTrip(t, w, func(d *gateway.Device) { d.IntegrityS = 50 })
				for knob := range strings.SplitSeq(knobs, ", ") {
					c.Turn(node.Relay(0, 0), knob)
				}
				held := rig.Decoded[control.Holding](c, "PUT", c.Relay+"/hold?wait=30s", "")
				require.Len(t, held.Unconfirmed, unconfirmed)
			})
		})
	}
}

func TestAFrontEndsOwnerVouchesForReadingsOfSomeAge(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := plainInFastTrip(t, w, func(d *gateway.Device) { d.Direct, d.FreshWithinS = false, 20 })
		require.Equal(t, plan.FastTrip, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode)
		time.Sleep(time.Minute)
		head := headOf(c)
		require.False(t, head.Stale)
		require.InDelta(t, 22.5, *head.AgeS, 2.5)
		require.NotEmpty(t, recordedAt(c, time.Now().Add(-15*time.Second)).Doubt)
		require.Empty(t, recordedAt(c, time.Now().Add(-40*time.Second)).Doubt)

		c.Turn(node.Relay(0, 0), "quality lost")
		time.Sleep(5 * time.Second)
		require.Equal(t, describe.OrderUnmet, c.StandingOrders()[0].State)
	})
}

func TestAFrontEndsOwnerShortensNoWaitForAWrite(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := plainInFastTrip(t, w, func(d *gateway.Device) { d.Direct, d.FreshWithinS = false, 1 })
		c.Turn(node.Relay(0, 0), "writes ignored")
		c.Call("DELETE", strings.Replace(rig.RedFlag, "wait=30s", "wait=1s", 1), "")
		time.Sleep(25 * time.Second)
		require.True(t, headOf(c).Stale, "its move may yet land")
	})
}

// A front end may hold a write for 30 s, and then show the move as late as its owner has said.
func TestANewNodeWaitsUntilAFrontEndHasShownAnyMove(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, head := plainInFastTrip(t, w, func(d *gateway.Device) { d.Direct, d.FreshWithinS = false, 20 }), node.Relay(0, 0)
		c.Turn(head, "overrun 48s")
		c.Call("DELETE", strings.Replace(rig.RedFlag, "wait=30s", "wait=1s", 1), "")
		c.StopAndForget([]node.ID{head})
		c.Start(head)
		c.Turn(head, "slow 0s")
		c.Call("PUT", "/v1/orders/again?wait=1s", c.FirstOnly())
		time.Sleep(43 * time.Second)
		require.NotEqual(t, plan.FastTrip, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode, "its head's move may yet show")
	})
}

// The node that restarts remembers the move, and does not repeat it. Only the owner's word can show that it was lost.
func TestAWriteThatAFrontEndHasLostIsMadeAgainAfterARestart(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, head := plainInFastTrip(t, w, func(d *gateway.Device) { d.Direct, d.FreshWithinS = false, 20 }), node.Relay(0, 0)
		c.Turn(head, "writes ignored")
		c.Call("DELETE", strings.Replace(rig.RedFlag, "wait=30s", "wait=1s", 1), "")
		time.Sleep(10 * time.Second)
		c.Stops[head]()
		c.Turn(head, "writes sound")
		c.Start(head)
		time.Sleep(49 * time.Second)
		require.True(t, headOf(c).Stale, "its move may yet show")
		time.Sleep(15 * time.Second)
		require.Equal(t, plan.Normal, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode)
	})
}

func TestADeadServersQuietRelayLeavesFastTripWithinAMinuteOnSlowLinks(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		requireDeathShows(plainInFastTrip(t, links, func(d *gateway.Device) { d.IntegrityS = 50 }), links)
	})
}
