package bubble

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// buffered is how many writes may wait for their reader, and how many connections for Accept.
const buffered = 256

type listener struct {
	world   *World
	address netip.AddrPort
	conns   chan net.Conn
}

// Listen implements host.World.
func (w *World) Listen(_, address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if at.Port() == 0 {
		w.lastPort++
		at = netip.AddrPortFrom(at.Addr(), w.lastPort)
	}
	if w.listeners[at] != nil {
		return nil, fmt.Errorf("listen on %s: %w", at, syscall.EADDRINUSE)
	}
	w.listeners[at] = &listener{world: w, address: at, conns: make(chan net.Conn, buffered)}
	return w.listeners[at], nil
}

// Dial implements host.World.
func (w *World) Dial(_ context.Context, _, address string) (net.Conn, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	l := w.listeners[at]
	if l == nil || len(l.conns) == buffered {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	nearIn, farOut := net.Pipe()
	farIn, nearOut := net.Pipe()
	l.conns <- newStream(farIn, farOut)
	return newStream(nearIn, nearOut), nil
}

func (l *listener) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.world.mutex.Lock()
	defer l.world.mutex.Unlock()
	if l.world.listeners[l.address] == l {
		delete(l.world.listeners, l.address)
		close(l.conns)
		for conn := range l.conns {
			_ = conn.Close()
		}
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

// stream is one end of a connection. As in TCP, and unlike in a bare pipe, a write does not wait for its reader.
type stream struct {
	net.Conn // the way in
	out      chan []byte
	closed   chan struct{}
	closing  sync.Once
	writeBy  atomic.Pointer[time.Time]
}

func newStream(in, out net.Conn) *stream {
	s := &stream{Conn: in, out: make(chan []byte, buffered), closed: make(chan struct{})}
	go func() {
		defer func() { _ = out.Close() }()
		for {
			select {
			case data := <-s.out:
				time.Sleep(latency)
				_, _ = out.Write(data) // lost if the other end has closed
			case <-s.closed:
				if len(s.out) == 0 {
					return
				}
			}
		}
	}()
	return s
}

func (s *stream) Write(data []byte) (int, error) {
	if by := s.writeBy.Load(); by != nil && !by.IsZero() && time.Now().After(*by) {
		return 0, os.ErrDeadlineExceeded
	}
	select {
	case <-s.closed:
	default:
		select {
		case s.out <- bytes.Clone(data):
			return len(data), nil
		case <-s.closed:
		}
	}
	return 0, net.ErrClosed
}

func (s *stream) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

func (s *stream) SetDeadline(at time.Time) error {
	return errors.Join(s.SetReadDeadline(at), s.SetWriteDeadline(at))
}

func (s *stream) SetReadDeadline(at time.Time) error {
	_ = s.Conn.SetReadDeadline(at) // it fails once either end has closed, which Read tells
	return nil
}

func (s *stream) SetWriteDeadline(at time.Time) error {
	s.writeBy.Store(&at)
	return nil
}
