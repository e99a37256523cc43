package orders_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// dozing is a machine whose boot-time clock gains what Go's leaves out, as it does in a suspension.
type dozing struct {
	*bubble.World
	slept *atomic.Int64
}

func (d dozing) Now() time.Duration           { return d.World.Now() + time.Duration(d.slept.Load()) }
func (d dozing) NewLoop() (*host.Loop, error) { return host.NewLoopOn(d), nil }

func TestAnAgeCountsASuspensionOfTheAPIsMachine(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, machine := rig.Running(t, w), dozing{w.(*bubble.World), new(atomic.Int64)}
		c.World = machine
		c.Restart(rig.Operator)
		c.Leader()
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		machine.slept.Store(int64(time.Hour))
		time.Sleep(50 * time.Millisecond)
		z := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.NotEqual(t, picture.Live, z.State)
		require.GreaterOrEqual(t, z.AgeS, 3600.0, "the suspension is left out")
	})
}

func TestATicketExpiresInASuspensionOfTheAPIsMachine(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, machine := rig.Running(t, w), dozing{w.(*bubble.World), new(atomic.Int64)}
		c.World = machine
		c.Restart(rig.Operator)
		c.Leader()
		old := c.Ticket()
		time.Sleep(time.Millisecond)
		machine.slept.Store(int64(time.Hour))
		c.Must("DELETE", c.Zone+"/hold"+rig.LongWait, "")
		require.Equal(t, reply.Code("late"), c.Call("PUT", c.Zone+"/hold", "", "Epochrelay-Ticket", old).Code)
	})
}
