package service

import (
	"io"
	"net"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// witness is an idle connection to a relay. One that outlasts an outage shows that the far end has not restarted.
// A nil witness shows nothing.
type witness struct {
	conn  *net.TCPConn
	ended chan struct{}
	// endedAt and orderly are set before that is closed.
	began, endedAt node.Time
	orderly        bool
}

// A far end that has restarted resets the first probe, and one that is silent fails them all within probedWithin.
const probeInterval, probes, probedWithin = time.Second, 3, 5 * time.Second

// A relay that ends a witness within toleratedFor has no room for it. Another must connect within renewedWithin, between two pulses.
const toleratedFor, renewedWithin = 2 * time.Second, 200 * time.Millisecond

func newWitness(address string, within time.Duration) *witness {
	conn, err := (&net.Dialer{Timeout: within, KeepAlive: -1}).Dial("tcp", address)
	if err != nil {
		return nil
	}
	w := &witness{conn: conn.(*net.TCPConn), ended: make(chan struct{}), began: host.Now()}
	go func() {
		defer close(w.ended)
		_, err := io.Copy(io.Discard, conn)
		w.endedAt, w.orderly = host.Now(), err == nil
	}()
	return w
}

func (w *witness) open() bool {
	select {
	case <-w.ended:
		return false
	default:
		return true
	}
}

// renewed replaces one that the relay has closed for being idle.
func (w *witness) renewed(within time.Duration) *witness {
	if w == nil || w.open() || w.endedAt-w.began < toleratedFor {
		return w
	}
	w.close()
	return newWitness(w.conn.RemoteAddr().String(), within)
}

// outlived reports whether the far end still knew the connection after an outage had begun: it answers probes, or has
// closed it in order since. It probes only now, since the outage would have ended it.
func (w *witness) outlived(outage node.Time) bool {
	if w == nil {
		return false
	}
	if w.open() && w.conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeInterval, Interval: probeInterval, Count: probes}) != nil {
		return false
	}
	select {
	case <-w.ended:
		return w.orderly && w.endedAt > outage
	case <-time.After(probedWithin):
		return w.conn.SetKeepAlive(false) == nil
	}
}

// close reports whether it was still open.
func (w *witness) close() (open bool) {
	if w == nil {
		return false
	}
	open = w.open()
	_ = w.conn.Close() // nothing was sent on it
	return open
}
