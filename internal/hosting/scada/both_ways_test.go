package scada

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// slowToTrip is an API that takes a time over fast trip, and lists the modes that it has logged.
type slowToTrip struct {
	*scripted
	takes  time.Duration
	mutex  sync.Mutex
	logged []string
}

func (s *slowToTrip) Do(ctx context.Context, _, _ string, body any) (io.ReadCloser, error) {
	order := body.(api.Mode)
	if order.Mode == plan.FastTrip {
		select {
		case <-ctx.Done():
		case <-time.After(s.takes):
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logged = append(s.logged, order.Mode)
	return nil, &reply.Refusal{Code: reply.NotFinished, Zones: []reply.Ordered{{Zone: order.Zones[0], Outcome: "unfinished", Epoch: 7}}}
}

func TestADeadZoneKeepsNoOtherFromItsLatchOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, s := opened(t, feeder("A", 0, plan.Normal, plan.Normal), feeder("B", 1, plan.FastTrip, plan.FastTrip))
		o.api = &slowToTrip{scripted: s, takes: time.Hour}
		require.Equal(t, []dnp3.Status{dnp3.DownstreamFail, 0}, o.operate(t.Context(), "master", []dnp3.Latch{{On: true}, {Index: 1}}))
	})
}

func TestTheOrdersOfAFeederThatIsLatchedBothWaysDoNotRace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, s := opened(t, feeder("A", 0, plan.Normal, plan.Normal))
		slow := &slowToTrip{scripted: s, takes: time.Second}
		o.api = slow
		o.operate(t.Context(), "master", []dnp3.Latch{{On: true}, {}})
		require.Equal(t, []string{plan.FastTrip, plan.Normal}, slow.logged)
	})
}
