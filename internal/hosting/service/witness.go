package service

import (
	"io"
	"net"
	"time"
)

// witness is an idle connection to a relay. One that outlasts an outage shows that the far end has not restarted.
// A nil witness, or one that has ended, shows nothing.
type witness struct {
	conn  *net.TCPConn
	ended chan struct{}
}

// A far end that has restarted resets the first probe, and one that is silent fails them all within probedWithin.
const probeInterval, probes, probedWithin = time.Second, 3, 5 * time.Second

func newWitness(address string) *witness {
	conn, err := (&net.Dialer{Timeout: time.Second, KeepAlive: -1}).Dial("tcp", address)
	if err != nil {
		return nil
	}
	w := &witness{conn: conn.(*net.TCPConn), ended: make(chan struct{})}
	go func() {
		defer close(w.ended)
		_, _ = io.Copy(io.Discard, conn) // any end will do
	}()
	return w
}

// alive probes the connection. It does so only now, since an outage would have ended it.
func (w *witness) alive() bool {
	if w == nil || w.conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeInterval, Interval: probeInterval, Count: probes}) != nil {
		return false
	}
	select {
	case <-w.ended:
		return false
	case <-time.After(probedWithin):
		return w.conn.SetKeepAlive(false) == nil
	}
}

// close reports whether it was still open.
func (w *witness) close() (open bool) {
	if w == nil {
		return false
	}
	select {
	case <-w.ended:
	default:
		open = true
	}
	_ = w.conn.Close() // nothing was sent on it
	return open
}
