package clients_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const firstAbnormal = 8192

// watching is an API that counts the readings in which the first feeder is not live.
type watching struct {
	*api.Client
	stale *atomic.Int64
}

func (w watching) Get(ctx context.Context, path string, into any) error {
	err := w.Client.Get(ctx, path, into)
	if u, is := into.(*api.Utility); is && err == nil && u.Zones[0].State != picture.Live {
		w.stale.Add(1)
	}
	return err
}

func TestSCADAReadsAndOrdersASoundFeederOnSlowLinks(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.RunningSideSteps(t, links)
		client := watching{c.ScadaClient(c.URL), new(atomic.Int64)}
		links.Spoil(300*time.Millisecond, 301*time.Millisecond, 0)
		time.Sleep(30 * time.Second)
		latch := rig.FirstLatch(t, w, client)
		time.Sleep(10 * time.Second)
		require.Zero(t, client.stale.Load())
		require.NoError(t, latch(rig.LatchOn))
		c.Await("the fast trip", c.TripsFast)
		hurried := rig.Decoded[describe.Zone](c, "GET", c.Zone+"?wait=900ms", "")
		require.Contains(t, hurried.Attention[0].Text, "its leader answers")
	})
}

// stalling is an API whose first order is refused as busy, and whose next one is answered with a timeout and lands before the one after.
type stalling struct {
	*api.Client
	busy, stalls bool
	late         func()
}

func (s *stalling) Do(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	switch {
	case s.busy:
		s.busy = false
		return nil, reply.Refuse("busy", "")
	case s.stalls:
		s.stalls = false
		s.late = func() {
			if answer, err := s.Client.Do(context.Background(), method, path, body); err == nil {
				_ = answer.Close()
			}
		}
		return nil, reply.Refuse(reply.NotCertified, "")
	}
	s.land()
	return s.Client.Do(ctx, method, path, body)
}

func (s *stalling) land() {
	if s.late != nil {
		s.late()
	}
	s.late = nil
}

func TestAConfirmedControlOfAbnormalOutlastsAnEarlierOneThatTimedOut(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningSideSteps(t, w)
		client := &stalling{Client: c.ScadaClient(c.URL), busy: true}
		latch := rig.LatchOf(t, w, client, firstAbnormal)
		for _, codes := range [][2]byte{{rig.LatchOn, rig.LatchOff}, {rig.LatchOff, rig.LatchOn}} {
			last, opposite := codes[0], codes[1]
			require.NoError(t, latch(last))
			client.stalls = true
			require.Equal(t, dnp3.DownstreamFail, latch(opposite))
			require.NoError(t, latch(last))
			client.land()
			require.Equal(t, last == rig.LatchOn, len(rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Abnormal) > 0)
		}
	})
}

// overtaken is an API at which something else happens just before the first release.
type overtaken struct {
	*api.Client
	meanwhile func()
}

func (o *overtaken) Do(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	if method == "DELETE" && o.meanwhile != nil {
		o.meanwhile()
		o.meanwhile = nil
	}
	return o.Client.Do(ctx, method, path, body)
}

// Two latches that each released the other's declaration would leave none.
func TestALatchOnOfAbnormalLeavesALaterDeclarationStanding(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningSideSteps(t, w)
		client := &overtaken{Client: c.ScadaClient(c.URL)}
		latch := rig.LatchOf(t, w, client, firstAbnormal)
		require.NoError(t, latch(rig.LatchOn))
		client.meanwhile = func() {
			answer, err := client.Client.Do(t.Context(), "PUT", "/v1/abnormal?id=scada-later", api.Feeders{Zones: []string{c.Plan.Zones[0].Name}})
			if err == nil {
				_ = answer.Close()
			}
		}
		require.NoError(t, latch(rig.LatchOn))
		declared := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Abnormal
		require.Len(t, declared, 2)
		require.Equal(t, "scada-later", declared[1].ID)
	})
}
