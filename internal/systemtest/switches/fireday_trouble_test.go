package switches_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func fireDayMode(zone *plan.Zone) *plan.Mode {
	number, _ := zone.ModeNamed(plan.FireDayName("F2-to-F1"))
	return &zone.Modes[number-1]
}

func TestARelayThatKeepsSwitchgearAtHomeOnAFireDayIsNamed(t *testing.T) {
	for _, spared := range []bool{true, false} {
		t.Run(fmt.Sprint("spared=", spared), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				profile := emulate.SwitchProfile(gateway.Modbus)
				profile.SwitchMS = 200
				gear := emulate.NewSwitchBench(profile.WriteBound(), false, func(string, bool) {})
				t.Cleanup(gear.Close)
				port, err := gear.ServeIn(w, profile.Protocol, "127.0.0.1:0", "")
				require.NoError(t, err)
				var silent int
				c := rig.DeployedOn(t, w, rig.WithModes, func(p *plan.Plan, inv *inventory.Inventory) {
					fed := *p.Zones[1]
					fed.Modes, p.Zones = slices.Clone(fed.Modes), []*plan.Zone{p.Zones[0], &fed}
					silent = fireDayMode(&fed).Moves[0].Relay
					if !spared {
						fireDayMode(&fed).Spares = nil
						require.NoError(t, p.Seal())
					}
					inv.Profiles["switchgear"] = profile
					inv.Devices = append(inv.Devices, inventory.Device{Node: "F2-to-F1", Profile: "switchgear", Address: port.Address()})
				}).Run()
				c.Call("DELETE", takenInFire, "")
				c.Must("PUT", rig.RedFlag, rig.FastTrip)
				defer c.WatchReclosing()()
				c.Without(node.Relay(1, silent))
				time.Sleep(10 * time.Second)
				require.Equal(t, reply.NotPermitted, c.Call("PUT", givenInFire, "").Code)

				name, waits := c.Plan.Zones[1].Relays[silent].Name, rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Change.WaitsFor
				require.Len(t, waits, 1)
				require.Equal(t, []any{name, spared}, []any{waits[0].Name, waits[0].MayBypass})
				bypass := "/v1/relays/" + name + "/bypass" + rig.LongWait
				if !spared {
					require.Equal(t, reply.BypassRefused, c.Call("PUT", bypass, "").Code)
					return
				}
				c.Must("PUT", bypass, "")
				require.True(t, rig.Decoded[sites.Standing](c, "PUT", givenInFire, "").Permitted)
			})
		})
	}
}

// `begin --mode` may name a tie or an island. A feeder that serves a tie from fast trip still returns to fast trip afterwards.
func TestBeginningAZoneWithItsTiesNameEndsNoFastTrip(t *testing.T) {
	for _, order := range []string{"/v1/mode" + rig.LongWait, rig.RedFlag} {
		t.Run(order, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.SwitchesAreHome()
				c.Must("PUT", order, rig.FastTrip)
				c.Must("PUT", givenInFire, "")
				c.LoseLog(0, rig.Operator)
				c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "F2-to-F1"}`)
				c.Must("DELETE", givenInFire, "")
				time.Sleep(5 * time.Second)
				require.True(t, c.TripsFast())
				if order == rig.RedFlag {
					c.Must("DELETE", rig.RedFlag+"&despite_holds=true", "")
					require.True(t, c.OnLadders())
				}
			})
		})
	}
}

func TestNobodyIsToldToSetGroupsThatRecloseUnderATieOnAFireDay(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Must("PUT", givenInFire, "")
		head, name := node.Relay(0, 0), plan.FireDayName("F2-to-F1")
		c.SetAtPanel(head, c.Defaults()[0])
		c.LoseLog(0)
		refusal := c.TurnedDown("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		require.Contains(t, refusal.Message, fmt.Sprintf("For %s, set %s to group %d at the panel", name, c.NameOf(head), c.InMode(name)[0]))
	})
}
