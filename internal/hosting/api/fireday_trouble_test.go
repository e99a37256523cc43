package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func fireDayMode(zone *plan.Zone) *plan.Mode {
	number, _ := zone.ModeNamed(plan.FireDayName("F2-to-F1"))
	return &zone.Modes[number-1]
}

func TestARelayThatKeepsSwitchgearAtHomeOnAFireDayIsNamed(t *testing.T) {
	for _, spared := range []bool{true, false} {
		t.Run(fmt.Sprint("spared=", spared), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				profile := emulate.SwitchProfile(gateway.Modbus)
				profile.SwitchMS = 200
				gear := emulate.NewSwitchBench(profile.WriteBound(), false, func(string, bool) {})
				t.Cleanup(gear.Close)
				port, err := gear.ServeIn(w, profile.Protocol, "127.0.0.1:0", "")
				require.NoError(t, err)
				var silent int
				c := deployedOn(t, w, withModes, func(p *plan.Plan, inv *inventory.Inventory) {
					fed := *p.Zones[1]
					fed.Modes, p.Zones = slices.Clone(fed.Modes), []*plan.Zone{p.Zones[0], &fed}
					silent = fireDayMode(&fed).Moves[0].Relay
					if !spared {
						fireDayMode(&fed).Spares = nil
						require.NoError(t, p.Seal())
					}
					inv.Profiles["switchgear"] = profile
					inv.Devices = append(inv.Devices, inventory.Device{Node: "F2-to-F1", Profile: "switchgear", Address: port.Address()})
				}).run()
				c.call("DELETE", takenInFire, "")
				c.must("PUT", redFlag, fastTrip)
				defer c.watchReclosing()()
				c.without(node.Relay(1, silent))
				time.Sleep(10 * time.Second)
				require.Equal(t, control.NotPermitted, c.call("PUT", givenInFire, "").code)

				name, waits := c.plan.Zones[1].Relays[silent].Name, decoded[control.Zone](c, "GET", "/v1/zones/F2", "").Change.WaitsFor
				require.Len(t, waits, 1)
				require.Equal(t, []any{name, spared}, []any{waits[0].Name, waits[0].MayBypass})
				bypass := "/v1/relays/" + name + "/bypass" + longWait
				if !spared {
					require.Equal(t, control.BypassRefused, c.call("PUT", bypass, "").code)
					return
				}
				c.must("PUT", bypass, "")
				require.True(t, decoded[control.Standing](c, "PUT", givenInFire, "").Permitted)
			})
		})
	}
}

// `begin --mode` may name a tie or an island. A feeder that serves a tie from fast trip still returns to fast trip afterwards.
//
//reference:operations Beginning a zone
func TestBeginningAZoneWithItsTiesNameEndsNoFastTrip(t *testing.T) {
	for _, order := range []string{"/v1/mode" + longWait, redFlag} {
		t.Run(order, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				c.switchesAreHome()
				c.must("PUT", order, fastTrip)
				c.must("PUT", givenInFire, "")
				c.loseLog(0, operator)
				c.must("PUT", "/v1/begin"+longWait, `{"all": true, "mode": "F2-to-F1"}`)
				c.must("DELETE", givenInFire, "")
				time.Sleep(5 * time.Second)
				require.True(t, c.tripsFast())
				if order == redFlag {
					c.must("DELETE", redFlag, "")
					require.True(t, c.onLadders())
				}
			})
		})
	}
}

func TestNobodyIsToldToSetGroupsThatRecloseUnderATieOnAFireDay(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		c.must("PUT", redFlag, fastTrip)
		c.must("PUT", givenInFire, "")
		head, name := node.Relay(0, 0), plan.FireDayName("F2-to-F1")
		c.setAtPanel(head, c.defaults()[0])
		c.loseLog(0)
		refusal := c.turnedDown("PUT", "/v1/begin"+longWait, `{"all": true}`)
		require.Contains(t, refusal.Message, fmt.Sprintf("For %s, set %s to group %d at the panel", name, c.nameOf(head), c.inMode(name)[0]))
	})
}
