package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// awkward is a Modbus relay that takes only function 16, and drops the requests of a connection's first second.
type awkward struct {
	group   byte
	lag     time.Duration
	answers chan device.Answer
}

func (a *awkward) Answered(_ node.Time, answer device.Answer) { a.answers <- answer }
func (*awkward) Changed(node.Time)                            {}

func (a *awkward) serve(conn net.Conn) {
	for opened := time.Now(); ; {
		head := make([]byte, 7)
		if _, err := io.ReadFull(conn, head); err != nil {
			return
		}
		pdu := make([]byte, head[5]-1)
		if _, err := io.ReadFull(conn, pdu); err != nil || time.Since(opened) < time.Second {
			continue
		}
		reply := []byte{pdu[0] | 0x80, 1}
		switch pdu[0] {
		case 2:
			reply = []byte{2, 1, 0}
		case 4:
			reply = []byte{4, 2, 0, a.group}
		case 16:
			a.group, reply = pdu[7], pdu[:5]
		}
		time.Sleep(a.lag)
		head[5] = byte(1 + len(reply))
		_, _ = conn.Write(append(head, reply...)) // the next read sees a closed connection
	}
}

// If a Modbus device does not know function 6, the next write has function 16.
func TestARelayThatIsDeafAtFirstAndTakesOnlyFunction16IsMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, began := &awkward{group: 3, lag: time.Millisecond, answers: make(chan device.Answer, 1)}, time.Now()
		var running sync.WaitGroup
		now := func() node.Time { return time.Since(began) }
		driver, err := NewRelayDriver(Host{
			Now: now, Post: func(input func(node.Time)) { input(now()) }, Log: slog.New(slog.DiscardHandler),
			Dial: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				running.Go(func() { relay.serve(far) })
				return near, nil
			},
		}, Device{Protocol: Modbus, Address: "relay:502", Select: "holding:0", Active: "input:0", Pickup: []string{"discrete:0"}, Direct: true})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer running.Wait()
		defer cancel()
		running.Go(func() { driver.Run(ctx, relay) })
		time.Sleep(10 * time.Second)
		for _, want := range []device.Outcome{device.Refused, device.Done} {
			driver.Do(device.Command{Op: device.Select, Group: 2, By: node.Never})
			answer := <-relay.answers
			require.Equal(t, want, answer.Outcome)
			require.NotNil(t, answer.Reading)
			if want == device.Done {
				require.Equal(t, now()-2*relay.lag, answer.AcceptedAt, "its reading took two more requests")
			} else {
				require.Zero(t, answer.AcceptedAt)
			}
		}
	})
}

func TestAnotherHealthyPointVoidsAPass(t *testing.T) {
	require.NotEqual(t, Device{Healthy: "input:3"}.Identity(), Device{Healthy: "input:4"}.Identity())
}
