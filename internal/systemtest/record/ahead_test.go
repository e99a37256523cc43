package record_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// orderUnheard gives an order whose epoch the relays can certify and the leader cannot, since its followers' signatures do not reach it.
// It returns a moment after a relay has left its group for the old mode.
func orderUnheard(c *rig.Cluster, n *rig.Network, mode string) (moved time.Time, heal func()) {
	leader, before := c.Leader(), c.Groups()
	heal = c.LoseSignatures(n, leader, slices.DeleteFunc(c.Agents(), func(id node.ID) bool { return id == leader })...)
	c.Call("PUT", c.ZonePath(0)+"/mode?wait=10ms", fmt.Sprintf(`{"mode": %q}`, mode))
	c.Await("a move", func() bool { return !slices.Equal(before, c.Groups()) })
	return time.Now().Add(time.Millisecond), heal
}

func TestNoModeIsClaimedOnceARelayHasMovedAheadOfTheCertificate(t *testing.T) {
	for _, modes := range [][2]string{{plan.Normal, plan.FastTrip}, {plan.FastTrip, plan.Normal}} {
		for _, dies := range []bool{false, true} {
			t.Run(fmt.Sprint(modes, " the leader dies: ", dies), func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					n := rig.NewNetwork(w)
					n.Spoil(20*time.Millisecond, 21*time.Millisecond, 0)
					c := rig.DeployedOn(t, n, rig.WithModes, nil).Run()
					c.Must("PUT", c.ZonePath(0)+"/mode?wait=20s", fmt.Sprintf(`{"mode": %q}`, modes[0]))
					before, leader := rig.Amid(), c.Leader()
					moved, heal := orderUnheard(c, n, modes[1])
					time.Sleep(6 * time.Second) // for a mark
					shown := rig.Decoded[describe.Zone](c, "GET", c.ZonePath(0), "")
					if dies {
						c.Stops[leader]()
					}
					heal()
					after := rig.Amid().Add(5 * time.Second)
					require.Equal(t, modes[0], c.PeriodAt(before).Achieved)
					require.Equal(t, modes[1], c.PeriodAt(after).Achieved)
					for _, p := range c.History(moved, after)[0] {
						require.NotEqual(t, modes[0], p.Achieved, "%+v", p)
					}
					for _, at := range []time.Time{moved, moved.Add(5 * time.Second)} {
						require.Equal(t, record.ModeUnknown, c.Recorded(at).Mode)
					}
					require.NotEqual(t, &modes[0], shown.Mode)
				})
			})
		}
	}
}
