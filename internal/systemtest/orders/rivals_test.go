package orders_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// slowDisks runs a feeder whose followers take some time over each write.
func slowDisks(t *testing.T, w host.World, took time.Duration) *rig.Cluster {
	c := rig.Running(t, w)
	boxes := c.Boxes(nil)
	c.AwaitGroups(c.Fastest())
	for _, b := range boxes {
		if b.ID != c.Leader() {
			b.Slow.Store(int64(took))
			t.Cleanup(func() {
				b.Slow.Store(0)
				time.Sleep(2 * took)
			})
		}
	}
	return c
}

// insist repeats a request until it is confirmed, and reports whether it was.
func insist(c *rig.Cluster, path, body string) bool {
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if c.Call("PUT", path, body).Status == http.StatusOK {
			return true
		}
	}
	return false
}

func output(share float64) string { return fmt.Sprintf(`{"connected": true, "output": %g}`, share) }

func TestRivalReportsForASiteAreEachConfirmed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := slowDisks(t, w, 80*time.Millisecond)
		var rivals sync.WaitGroup
		var confirmed atomic.Int64
		start := time.Now()
		for _, share := range []float64{0.2, 0.6} {
			rivals.Go(func() { confirmed.Add(int64(rig.One(insist(c, c.Site+"/status?wait=700ms", output(share))))) })
		}
		rivals.Wait()
		require.EqualValues(t, 2, confirmed.Load())
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestOfABurstOfReportsTheFirstAndTheLastAreSaved(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := slowDisks(t, w, 80*time.Millisecond)
		var burst sync.WaitGroup
		codes := make([]reply.Code, 4)
		for i := range codes {
			burst.Go(func() { codes[i] = c.Call("PUT", c.Site+"/status", output(float64(i+1)/8)).Code })
			time.Sleep(5 * time.Millisecond)
		}
		burst.Wait()
		require.Equal(t, []reply.Code{"", reply.Superseded, reply.Superseded, ""}, codes)
		require.InDelta(t, 0.5, rig.Decoded[sites.Standing](c, "GET", c.Site, "").Output, 0)
	})
}

func TestRepeatsOfAnOrderThatOutlastsItsWaitAreConfirmedInTheEnd(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := slowDisks(t, w, 700*time.Millisecond)
		require.True(t, insist(c, c.Site+"/status?wait=500ms", output(0.2)), "a status")
		require.True(t, insist(c, c.Zone+"/hold?wait=500ms&by=crew&id=job", ""), "a hold")
		require.Len(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").HoldList, 1)
	})
}

func TestAnOrderThatWaitedForAReadingDoesNotUndoALaterOne(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		ticket := c.Ticket()
		other := slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == "F2-to-F1" })
		thaw := c.Freeze(node.Site(other))
		var givenUp sync.WaitGroup
		givenUp.Go(func() { // through a tunnel, which keeps its connection open
			c.Call("PUT", "/v1/transfers/F1-to-F2?wait=10s&by=Ada", "", "Epochrelay-Ticket", ticket)
		})
		time.Sleep(2500 * time.Millisecond)
		c.Must("DELETE", "/v1/transfers/F1-to-F2", "")
		thaw()
		givenUp.Wait()
		require.False(t, rig.Decoded[sites.Standing](c, "GET", "/v1/transfers/F1-to-F2", "").Connected)
		require.Empty(t, c.Events("ordered"), "it was never sent")
	})
}

func TestARestartOfASitesNodeRevivesNoRequestThatWasOvertaken(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		id := rig.Decoded[sites.Standing](c, "GET", c.Site, "").Node
		for relay := range c.Relays {
			c.Turn(relay, "pickup on") // so that the permit waits
		}
		older := make(chan reply.Code)
		go func() { older <- c.Call("PUT", c.Site+"/permit?wait=10s", output(1)).Code }()
		time.Sleep(1500 * time.Millisecond)
		c.Must("PUT", c.Site+"/status", `{"connected": false}`)
		c.Restart(id)
		code := <-older
		require.False(t, rig.Decoded[sites.Standing](c, "GET", c.Site, "").Connected, "the older request is in force")
		require.Equal(t, reply.Superseded, code)
	})
}

// A node that has no status answers as if it were disconnected.
func TestADisconnectionThatWasOvertakenIsToldSoThoughItsNodeRestarts(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		id := rig.Decoded[sites.Standing](c, "GET", c.Site, "").Node
		c.Stops[id]()
		older := make(chan reply.Code)
		go func() { older <- c.Call("PUT", c.Site+"/status?wait=10s", `{"connected": false}`).Code }()
		time.Sleep(3 * time.Second)
		c.Call("PUT", c.Site+"/status?wait=1s", output(1))
		c.Start(id)
		require.Equal(t, reply.Superseded, <-older)
	})
}
