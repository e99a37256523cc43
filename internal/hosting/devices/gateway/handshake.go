package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// handshakeAnswers is how many answers' time a handshake gets. It has two round trips, and a small device is slow to sign.
const handshakeAnswers = 8

// computing has a place for each handshake that is using a core. A takeover starts thousands at once. Go would run them all
// before it came back to the nodes' loop, whose answers would then be seconds late.
var computing = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

func handshake(ctx context.Context, conn net.Conn, config *tls.Config, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeAnswers*timeout)
	defer cancel()
	line := &handshaking{Conn: conn, limit: max(timeout, device.QuietAnswer)}
	secured := tls.Client(line, config)
	computing <- struct{}{}
	defer func() { <-computing }()
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("starting TLS: %w", err)
	}
	line.over = true
	return secured, conn.SetReadDeadline(time.Time{})
}

// handshaking is the connection beneath TLS. Until the handshake is over, it gives up its place in computing while it waits for
// the device, and fails a read that brings nothing within a limit.
type handshaking struct {
	net.Conn
	limit time.Duration
	over  bool
}

func (h *handshaking) Read(b []byte) (int, error) {
	if h.over {
		return h.Conn.Read(b)
	}
	if err := h.SetReadDeadline(time.Now().Add(h.limit)); err != nil {
		return 0, err
	}
	return withoutACore(h.Conn.Read, b)
}

func (h *handshaking) Write(b []byte) (int, error) {
	if h.over {
		return h.Conn.Write(b)
	}
	return withoutACore(h.Conn.Write, b)
}

func withoutACore(transfer func([]byte) (int, error), b []byte) (int, error) {
	<-computing
	defer func() { computing <- struct{}{} }()
	return transfer(b)
}
