package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// connected calls use with both ends of a driver's connection, and returns the device's once ours has ended.
func connected(t *testing.T, use func(ours connection, device *net.TCPConn)) *net.TCPConn {
	listener, err := net.Listen("tcp", hosttest.Subnet(t)+"1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	var device net.Conn
	d := newDialer(Host{Log: slog.New(slog.DiscardHandler)}, Device{Address: listener.Addr().String(), TimeoutMS: 5000})
	require.NoError(t, d.once(context.Background(), func(ours connection) error {
		if device, err = listener.Accept(); err == nil {
			t.Cleanup(func() { _ = device.Close() })
			use(ours, device.(*net.TCPConn))
		}
		return err
	}))
	return device.(*net.TCPConn)
}

func TestAConnectionEndsInAReset(t *testing.T) {
	_, err := connected(t, func(connection, *net.TCPConn) {}).Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

// lose makes a socket drop all that arrives, as a bad cable would, or stop doing so.
func lose(t *testing.T, conn *net.TCPConn, losing bool) {
	raw, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		if losing {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
		} else {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	}))
	require.NoError(t, err)
}

func exchange(ours connection, stall time.Duration) error {
	return ours.write(unacknowledgedFor, func() error {
		time.Sleep(stall)
		if _, err := ours.Write([]byte("write")); err != nil {
			return err
		}
		_, err := io.ReadFull(ours, make([]byte, 1))
		return err
	})
}

// The connection is reset if a write gets no answer, or TCP has not delivered it by the last moment at which it could have left. It
// then cannot arrive later. A device may delay its acknowledgement by 150 ms, or by 750 ms if it was armed.
func TestALostWriteIsNeverSentAgain(t *testing.T) {
	for name, stall := range map[string]time.Duration{"at once": 0, "after a stall": 2 * unacknowledgedFor} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connected(t, func(ours connection, device *net.TCPConn) {
				lose(t, device, true)
				require.NoError(t, ours.SetDeadline(time.Now().Add(10*time.Second)))
				require.ErrorIs(t, exchange(ours, stall), errUnacknowledged)
				lose(t, device, false)
				require.NoError(t, device.SetDeadline(time.Now().Add(time.Second)))
				_, err := device.Read(make([]byte, 1))
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			})
		})
	}
}

func TestAWriteThatArrivedMayBeAnsweredSlowly(t *testing.T) {
	connected(t, func(ours connection, device *net.TCPConn) {
		time.AfterFunc(3*unacknowledgedFor, func() { _, _ = device.Write([]byte{1}) })
		require.NoError(t, exchange(ours, 0))
	})
}

func TestAConfirmationOnItsWayDoesNotEndAWriteThatArrived(t *testing.T) {
	connected(t, func(ours connection, device *net.TCPConn) {
		require.NoError(t, ours.write(unacknowledgedFor, func() error {
			_, err := ours.Write([]byte("write"))
			require.Eventually(t, func() bool { return !ours.unacknowledged() }, time.Minute, time.Millisecond)
			lose(t, device, true)
			_, _ = aside{ours}.Write([]byte("confirm"))
			require.False(t, ours.unacknowledged())
			return err
		}))
	})
}

// A device that has the request, and has yet to acknowledge it, looks just like one that has not had it.
func TestAWriteMayGoUnacknowledgedWhileARepeatCouldDoNoHarm(t *testing.T) {
	for name, c := range map[string]struct {
		device  Device
		selects bool
		left    time.Duration
		waits   bool
	}{
		"it may still leave":           {left: time.Minute, waits: true},
		"the device has a select":      {selects: true, waits: true},
		"the device is armed":          {device: Device{Arm: "coil:1"}, waits: true},
		"nothing would refuse it late": {},
	} {
		t.Run(name, func(t *testing.T) {
			v := visit{RelayDriver: &RelayDriver{dialer: dialer{device: c.device}, host: Host{Now: func() node.Time { return 0 }}, selects: c.selects}}
			const usualDelay, longestDelay = 200 * time.Millisecond, 500 * time.Millisecond
			wait := v.resendWithin(device.Command{Op: device.Pulse, By: c.left})
			require.Equal(t, []bool{c.waits, c.waits}, []bool{wait >= usualDelay, wait > longestDelay})
		})
	}
}

func TestAWriteThatIsAcknowledgedLateIsNotEndedWithinItsWait(t *testing.T) {
	connected(t, func(ours connection, device *net.TCPConn) {
		lose(t, device, true)
		require.NoError(t, ours.write(time.Minute, func() error {
			_, err := ours.Write([]byte("write"))
			time.Sleep(2 * unacknowledgedFor)
			require.True(t, ours.unacknowledged())
			return err
		}))
	})
}

// stubPort arms every write with a select.
type stubPort struct {
	relayPort
	send func() error
}

func (p stubPort) prepare(device.Command) (armed, error) {
	return armed{send: p.send, selected: true}, nil
}

func TestADriverGivesItsWriteThatWait(t *testing.T) {
	connected(t, func(ours connection, theirs *net.TCPConn) {
		lose(t, theirs, true)
		port := stubPort{send: func() error {
			_, err := ours.Write([]byte("write"))
			time.Sleep(2 * unacknowledgedFor)
			return err
		}}
		v := visit{RelayDriver: &RelayDriver{host: Host{Now: func() node.Time { return 0 }}}, conn: ours, dater: dater{port: port}}
		_, err := v.write(device.Command{Op: device.Pulse, By: time.Minute})
		require.NoError(t, err)
	})
}

func (stubPort) takeEvents() device.Events { return device.Events{} }
