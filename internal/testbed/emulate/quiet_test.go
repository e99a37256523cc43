package emulate_test

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// modem is a network that counts its calls and the requests on them, and can be dead.
type modem struct {
	host.World
	dead          atomic.Bool
	calls, writes atomic.Int64
	// wakes is how long a call takes to be answered. TCP sends a packet in each second of that, and gives up after five.
	wakes, packets atomic.Int64
}

func (m *modem) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	m.calls.Add(1)
	if m.dead.Load() {
		return nil, errors.New("no route")
	}
	for wakes, waited := time.Duration(m.wakes.Load()), time.Duration(0); waited < wakes; waited += time.Second {
		if waited >= device.QuietAnswer {
			return nil, os.ErrDeadlineExceeded
		}
		m.packets.Add(1)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Second):
		}
	}
	conn, err := m.World.Dial(ctx, network, address)
	return counted{conn, m}, err
}

type counted struct {
	net.Conn
	modem *modem
}

func (c counted) Write(b []byte) (int, error) {
	c.modem.writes.Add(1)
	return c.Conn.Write(b)
}

// behindAModem gives a quiet relay that has been read, and has nothing more to tell.
func behindAModem(t *testing.T, test func(*testing.T, *wired, *modem)) {
	bubble.Test(t, func(t *testing.T, world *bubble.World) {
		m, bench := &modem{World: world}, newBench(t, time.Hour)
		n := network{m, "127.0.0.1:0"}
		d := n.serve(t, bench, gateway.DNP3, "").Device()
		d.IntegrityS = 50
		w := drive(t, n, bench, d)
		time.Sleep(time.Second)
		require.True(t, w.eventsOfARead().Incomplete, "nothing is known of the time before a connection")
		w.told()
		test(t, w, m)
	})
}

func (w *wired) eventsOfARead() device.Events {
	w.do(device.Read, 0)
	return w.events
}

// told reports whether the driver has passed on a change since it was last asked.
func (w *wired) told() bool {
	time.Sleep(2 * time.Second)
	select {
	case <-w.changes:
		return true
	default:
		return false
	}
}

func TestAQuietRelaysDriverAsksNothingByItself(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		w.turn("quality invalid")
		require.Equal(t, device.BadPoint, w.do(device.Read, 0).Doubt)
		before := m.writes.Load()
		time.Sleep(time.Minute)
		require.Equal(t, before, m.writes.Load())
	})
}

func TestOnlyTheEventsOfItsOwnPointsHaveAQuietRelayRead(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
		w.turn("events 100ms")
		w.do(device.Read, 0)
		require.False(t, w.told())
		w.turn("pickup on")
		w.turn("pickup off")
		w.turn("pickup on")
		require.True(t, w.told())
		require.Zero(t, w.eventsOfARead(), "a fault must leave no gap in the record")
	})
}

func TestAQuietRelayThatLeavesItsGroupAndReturnsIsKnownToHave(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
		for _, line := range []string{"panel 2", "panel 4", "local off"} {
			w.turn(line)
			time.Sleep(time.Second)
		}
		events := device.Events{Groups: device.GroupsOf(2, 4), Last: 4, Visited: true}
		require.Equal(t, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 4}}, w.do(device.Read, 0))
		require.Equal(t, events, w.events)
		require.Zero(t, w.eventsOfARead())
	})
}

func TestADeadModemIsDialledSeldomButAtOnceForACommand(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		m.dead.Store(true)
		w.turn("drop 1s")
		time.Sleep(time.Hour)
		require.InDelta(t, 150, m.calls.Load(), 10)
		w.told()

		for calls := m.calls.Load(); m.calls.Load() == calls; {
			time.Sleep(100 * time.Millisecond)
		}
		m.dead.Store(false)
		require.Nil(t, w.do(device.Read, 0).Reading)
		require.True(t, w.told())
		require.NotNil(t, w.do(device.Read, 0).Reading)
	})
}

// A packet has 60 bytes, so 25 MB a month are 578 in an hour. Takeovers by a standby need about 100 of those.
func TestAModemThatNeverAnswersCostsNoMoreThanALiveOne(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		m.wakes.Store(int64(time.Hour))
		w.turn("drop 1s")
		for end := time.Now().Add(4 * time.Hour); time.Now().Before(end); time.Sleep(50 * time.Second) {
			w.do(device.Read, 0)
		}
		require.Less(t, m.packets.Load()/4, int64(400))
	})
}

func TestAModemThatIsSlowToWakeIsStillReached(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		for _, within := range []time.Duration{6 * time.Minute, 35 * time.Second, 35 * time.Second} {
			m.wakes.Store(int64(time.Hour))
			w.turn("drop 1s")
			time.Sleep(7 * time.Minute)
			w.told()
			m.wakes.Store(int64(4 * time.Second))
			time.Sleep(within)
			require.True(t, w.told())
		}
	})
}

func TestAModemThatReturnsIsReachedInHalfAMinute(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		for range 20 {
			m.dead.Store(true)
			w.turn("drop 1s")
			time.Sleep(10 * time.Minute)
			w.told()
			m.dead.Store(false)
			time.Sleep(29 * time.Second)
			require.True(t, w.told())
		}
	})
}

func TestADriverThatHasHungUpDialsOnlyForItsNextCommand(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		w.turn("lag 1s")
		w.driver.Do(device.Command{Op: device.Read})
		time.Sleep(100 * time.Millisecond)
		w.driver.HangUp()
		require.Nil(t, (<-w.answers).Reading)
		w.turn("lag 0s")
		w.turn("panel 2")
		require.False(t, w.told())
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, m.calls.Load())
		require.Equal(t, &device.Reading{Group: 2, Local: true}, w.do(device.Read, 0).Reading)

		w.driver.HangUp()
		w.driver.Do(device.Command{Op: device.Read})
		w.driver.HangUp()
		<-w.answers
	})
}

func TestALostConnectionIsMadeAgainOnlyWhileItsNodeAllowsThat(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		w.driver.RedialUntil(0)
		require.NotNil(t, w.do(device.Read, 0).Reading, "it keeps the connection that it has")
		w.turn("drop 1s")
		time.Sleep(5 * time.Second)
		require.Nil(t, w.do(device.Read, 0).Reading)
		require.True(t, w.told())
		require.EqualValues(t, 1, m.calls.Load())

		w.driver.RedialUntil(node.Never)
		require.True(t, w.told())
		require.NotNil(t, w.do(device.Read, 0).Reading)
	})
}

func TestARelayThatMustBeSelectedIsNeverOperatedDirectly(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newBench(t, time.Hour)
		host := n.direct()
		host.MustSelect, host.OnDemand, host.Memory = true, true, node.NewMemory(nil, false, nil)
		driver, err := gateway.NewRelayDriver(host, n.serve(t, bench, gateway.DNP3, "").Device())
		require.NoError(t, err)
		w := &wired{Bench: bench, t: t, driver: driver, answers: make(chan device.Answer, 1), changes: make(chan struct{}, 1)}
		go driver.Run(t.Context(), w)
		w.moves(2)
		w.turn("controls direct")
		time.Sleep(time.Second) // for the next connection
		require.Equal(t, device.Answer{Outcome: device.Refused, Reading: &device.Reading{Group: 2}}, w.do(device.Select, 3))
	})
}

func TestAMoveWhoseEventWasHeldBackIsUnseenMeanwhile(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
		w.turn("pickup on")
		require.True(t, w.told())
		w.turn("pickup off")
		require.True(t, w.told())
		w.do(device.Read, 0) // which shows no change, so the next event waits
		w.turn("panel 2")
		<-w.changes
		require.Equal(t, time.Second, w.do(device.Read, 0).Unseen.Round(100*time.Millisecond))
		require.Zero(t, w.do(device.Read, 0).Unseen)

		w.told()
		w.turn("panel 3")
		<-w.changes
		require.Zero(t, w.do(device.Read, 0).Unseen)
	})
}
