package orders_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// head sends a request as a script does, and returns the status and the headers of its answer.
func head(c *rig.Cluster, method, path, ticket string) (int, http.Header) {
	request, err := http.NewRequestWithContext(c.T.Context(), method, c.URL+path, nil)
	require.NoError(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.Tokens[api.Operate])
	request.Header.Set("Epochrelay-Ticket", ticket)
	response, err := c.HTTP.Do(request)
	require.NoError(c.T, err)
	require.NoError(c.T, response.Body.Close())
	return response.StatusCode, response.Header
}

func TestAScriptRepeatsItsOrderWithTheTicketOfTheRefusal(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		for _, bad := range []string{"", "another-boot.1", c.Ticket() + "000"} {
			status, header := head(c, "PUT", c.Zone+"/hold?id=job", bad)
			require.Equal(t, http.StatusConflict, status)
			require.False(t, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held)
			status, _ = head(c, "DELETE", c.Zone+"/hold?id=job", header.Get("Epochrelay-Ticket"))
			require.Equal(t, http.StatusOK, status)
		}
	})
}

// darkDesk is a client that is overtaken while it waits for its turn, and whose link then fails.
type darkDesk struct{ overtaken bool }

func (d *darkDesk) Admit(string) bool {
	d.overtaken = true
	return false
}

func (d *darkDesk) Prove(string) bool {
	if d.overtaken {
		time.Sleep(5 * time.Second)
	}
	return !d.overtaken
}

func TestAClientOnADeadLinkHoldsUpNoOtherOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		var desks sync.WaitGroup
		defer desks.Wait()
		for range 3 {
			desks.Go(func() {
				_, _ = c.Operator.API.Client.HoldZone(dispatch.WithWanted(context.Background(), new(darkDesk)), 0, control.HoldOrder{})
			})
		}
		time.Sleep(100 * time.Millisecond)
		require.Len(t, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold?wait=1s&by=Ada", "").Holds, 1)
	})
}

func TestAStreamAsksProxiesToPassItOnAtOnce(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		_, header := head(rig.Running(t, w), "GET", "/v1/events/stream", "")
		require.Equal(t, "no", header.Get("X-Accel-Buffering"))
	})
}
