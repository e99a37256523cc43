package api_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// flood sends some requests a millisecond apart, and runs during. Some must be refused, and quickly. It returns how many came before the first of those.
func (c *cluster) flood(count int, method string, path func(i int) string, during func()) (served int) {
	var clients sync.WaitGroup
	codes := make([]control.Code, count)
	for i := range codes {
		clients.Go(func() {
			sent := time.Now()
			codes[i] = c.call(method, path(i), "").code
			assert.True(c.t, codes[i] == "" || time.Since(sent) < 600*time.Millisecond, "a slow %s", codes[i])
		})
		time.Sleep(time.Millisecond)
	}
	during()
	clients.Wait()
	for served < count && codes[served] == "" {
		served++
	}
	require.Less(c.t, served, count)
	require.Subset(c.t, []control.Code{"", "busy"}, codes)
	return served
}

// An order for a mode goes ahead of every hold, pass and bypass that waits for its zone, and is never refused as `busy`. The
// API serves 32 holds and releases at a time. The rest queue, and get `busy` after half a second.
//
//reference:requests Load
func TestAnOrderForAModeGoesAheadOfAFloodOfHolds(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		n.spoil(5*time.Millisecond, 6*time.Millisecond, 0)
		timed := func(mode string) time.Duration {
			given := time.Now()
			c.must("PUT", c.zone+"/mode"+longWait, mode)
			return time.Since(given)
		}
		calm := timed(fastTrip)
		timed(normal)
		served := c.flood(200, "DELETE", func(i int) string { return fmt.Sprint(c.zone, "/hold", longWait, "&by=crew-", i) }, func() {
			require.Less(t, timed(fastTrip), 2*calm)
			require.Equal(t, c.inMode(plan.FastTrip), c.groups())
		})
		require.GreaterOrEqual(t, served, 64, "places go by arrival")
	})
}

// The API serves 8 exports, histories or lists of over 250 events at a time. All streams and exports together get at most
// 50,000 events or periods a second, so that orders never wait for them.
//
//reference:requests Load
func TestAFloodOfExportsIsPacedAndLeavesRoomForAShortList(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		for range 5000 {
			c.operator.API.Client.Note(0, "refused", "one of many")
		}
		paths := []string{"/v1/events?limit=20000", "/v1/events.csv?around=" + time.Now().UTC().Format(time.RFC3339)}
		served := c.flood(40, "GET", func(i int) string { return paths[min(i%8, 1)] }, func() {
			require.Len(t, decoded[control.Page](c, "GET", "/v1/events", "").Events, 100)
		})
		require.Equal(t, 8, served)
	})
}
