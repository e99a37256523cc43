package relays_test

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func outcomesOf(zones []reply.Ordered) (outcomes []string) {
	for _, z := range zones {
		outcomes = append(outcomes, z.Outcome)
	}
	return outcomes
}

func TestAModeIsNotFinishedWhileAPersonHasLeftARelayOffIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		head := c.Plan.Zones[0].Relays[0]
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		for _, knob := range []string{fmt.Sprint("panel ", head.Default()), "local off"} {
			c.Turn(node.Relay(0, 0), knob)
			time.Sleep(time.Second)
			failure := c.Call("PUT", c.Zone+"/mode?wait=1s", rig.FastTrip).Refusal()
			require.Equal(t, reply.NotFinished, failure.Code, knob)
			require.Contains(t, failure.Message, head.Name)
		}
		c.Must("DELETE", c.Relay+"/hold"+rig.LongWait+"&by=Ada", "")
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		require.True(t, slices.ContainsFunc(c.Events("ordered"), func(e *picture.Event) bool { return e.Relay == head.Name && e.By == "Ada" }))
	})
}

func TestAFeederThatIsCutOffHidesNothingOfTheOthers(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.DeployedOn(t, n, rig.FourFeeders, nil).Run()
		n.Cut(node.Agents(c.Plan.Zones[2])...)
		failure := c.Call("PUT", "/v1/mode", rig.FastTrip).Refusal()
		require.Equal(t, []string{"finished", "finished", "not_certified", "finished"}, outcomesOf(failure.Zones))
		require.Equal(t, "3 of 4 feeders are in fast-trip. F3: it has not certified the order, but may yet", failure.Message)
	})
}

func TestALaterOrderSupersedesOneInFeedersThatHadFinishedToo(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, _ := c.FirstMover()
		c.Stops[id]()
		first := make(chan rig.Answer)
		go func() { first <- c.Call("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip) }()
		c.Await("the other feeder", func() bool { return *rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Mode == plan.FastTrip })
		time.Sleep(time.Second) // in which the first order sees that too
		c.Call("PUT", "/v1/mode?wait=1s&by=Bo", rig.Normal)
		failure := (<-first).Refusal()
		require.Equal(t, []any{reply.Superseded, []string{"superseded", "superseded"}}, []any{failure.Code, outcomesOf(failure.Zones)})
		require.Contains(t, failure.Message, "F2: normal has been ordered since, by Bo")
	})
}

func TestAnAmbiguousBodyOrdersNothing(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		for _, order := range [][2]string{
			{"/v1/mode", `{"mode": "fast-trip", "zones": null}`},
			{"/v1/mode", `{"mode": "fast-trip", "Zones": null}`},
			{"/v1/mode", `{"mode": "normal", "zones": ["F2"], "mode": "fast-trip"}`},
			{"/v1/mode", `{"mode": "normal", "zones": ["F2"], "M\u006fde": "fast-trip"}`},
			{"/v1/mode", `{"mode": "fast-trip", "zones": ["F2"], "zoneſ": ["F2"]}`},
			{"/v1/begin", `{"zones": null}`},
			{"/v1/begin", `{"all": false, "all": true}`},
			{c.Site + "/status", `{"connected": true, "output": 0, "output": 1}`},
			{c.Relay + "/pass", `{"digest": "0000000000000001", "digest": "0000000000000002"}`},
		} {
			require.Equal(t, http.StatusBadRequest, c.Call("PUT", order[0], order[1]).Status, order[1])
		}
		require.Empty(t, c.Events("ordered"))
	})
}

func TestARefusedOrderForAModeLeavesNoTrace(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Must("PUT", tie+rig.LongWait, "")
		for _, mode := range []string{rig.FastTrip, rig.Normal} {
			require.Equal(t, reply.ModeRefused, c.Call("PUT", c.Zone+"/mode?by=Ada", mode).Code)
		}
		require.Nil(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").ModeOrder)
		require.Empty(t, c.Events("ordered"))
	})
}

func TestATransferIsDeclinedOverARelayInLocalControl(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Turn(node.Relay(1, 0), "panel 1")
		c.Await("the alarm", func() bool { return rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Local == 1 })
		failure := c.Call("PUT", rig.There+rig.LongWait, "").Refusal()
		require.Equal(t, reply.TransferDeclined, failure.Code)
		require.Contains(t, failure.Message, "F2: a relay of the feeder is in local control")
		require.False(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Connected)
	})
}

// Virtual time cannot see the processor, so this judges the work that streams are given in each moment.
func TestStreamsThatCatchUpTakeTurns(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		const streams, kept = 20, 5000
		c := rig.Running(t, w)
		after := rig.Decoded[picture.Page](c, "GET", "/v1/events", "").Last
		for i := range kept {
			c.Operator.API.Client.Watcher.Note(0, "drill", fmt.Sprint(i))
		}
		var sent atomic.Int64
		var readers sync.WaitGroup
		for range streams {
			readers.Go(func() {
				request, _ := http.NewRequest("GET", fmt.Sprint(c.URL, "/v1/events/stream?after=", after), nil)
				request.Header.Set("Authorization", "Bearer "+c.Tokens[api.Read])
				response, err := c.HTTP.Do(request)
				require.NoError(t, err)
				defer func() { _ = response.Body.Close() }()
				for lines, next := bufio.NewScanner(response.Body), 0; next < kept && lines.Scan(); {
					if strings.HasSuffix(lines.Text(), fmt.Sprintf(`"text":"%d"}`, next)) {
						next++
						sent.Add(1)
					}
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		require.Less(t, sent.Load(), int64(streams*kept/10))
		c.Must("PUT", c.Zone+"/hold", "")
		require.Less(t, sent.Load(), int64(streams*kept), "the order did not wait for them")
		readers.Wait()
		require.EqualValues(t, streams*kept, sent.Load(), "each gets every event, in order")
	})
}
