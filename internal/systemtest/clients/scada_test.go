package clients_test

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/scada"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestSCADAGoesStaleOnlyWithTheLastAPI(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		c.Tokens[api.Operate] = c.Hire("scada", users.Reader).Tokens[api.Operate]
		var losses rig.LineCount
		outstation, err := scada.Open(t.Context(), c.Client(c.Urls[:]...), plan.FastTrip, slog.New(slog.NewTextHandler(&losses, &slog.HandlerOptions{Level: slog.LevelError})))
		require.NoError(t, err)
		listener, err := w.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go outstation.Serve(t.Context(), listener, new(scada.Door))
		for i := range c.Urls {
			c.Stops[node.Operator(i)]()
			time.Sleep(4 * time.Second)
			require.EqualValues(t, i, losses.Load())
		}
	})
}

func TestAControlThatIsTakenSucceedsThoughItsFeederFallsShort(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, rig.OnlyStopsReclosing)
		latch := rig.FirstLatch(t, w, c.ScadaClient(c.URL))
		for range 2 { // the second finds that the relays have moved
			require.NoError(t, latch(rig.LatchOn))
			c.AwaitGroups(c.InMode(plan.NoReclose))
			time.Sleep(time.Second)
		}
	})
}

// losing is an API whose next answer to an order is lost, after something else has happened.
type losing struct {
	*api.Client
	meanwhile chan func()
}

func (l losing) Do(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	answer, err := l.Client.Do(ctx, method, path, body)
	select {
	case happen := <-l.meanwhile:
		if err == nil {
			_ = answer.Close()
		}
		happen()
		return nil, io.ErrUnexpectedEOF
	default:
		return answer, err
	}
}

// A control is an order with no id, by the token's user, with the master's address as its reason. It takes effect once, even if
// the outstation has to repeat it at another API.
func TestAControlWhoseAnswerIsLostUndoesNoLaterOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		client := losing{c.ScadaClient(c.Urls[:]...), make(chan func(), 1)}
		latch := rig.FirstLatch(t, w, client)
		for _, url := range c.Urls {
			code := make(chan reply.Code, 1)
			client.meanwhile <- func() { code <- c.Mode(plan.FastTrip).Through(c.Client(url)) }
			status := latch(rig.LatchOff)
			require.Empty(t, <-code)
			time.Sleep(5 * time.Second)
			require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
			require.Equal(t, dnp3.Inhibited, status)

			require.NoError(t, latch(rig.LatchOff), "a new control is no repeat")
			c.Await("normal", func() bool { return *c.Shown().Mode == plan.Normal })
		}
	})
}

// A master sends one control at a time, so any wait is paid for each feeder.
func TestAControlIsAnsweredWithoutWaitingForTheRelays(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		latch := rig.FirstLatch(t, w, c.ScadaClient(c.URL))
		c.Turn(node.Relay(0, 0), "writes ignored")
		began := time.Now()
		require.NoError(t, latch(rig.LatchOn))
		require.Less(t, time.Since(began), 25*time.Millisecond)
		require.Equal(t, plan.FastTrip, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").OrderedMode)
	})
}
