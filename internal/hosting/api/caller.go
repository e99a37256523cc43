package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// answerStart is how every answer begins, so it can be sent before the rest is known. An interim
// answer would not do: some clients fail on 100 Continue unless they asked for it, and others on any other.
const answerStart = "HTTP/1."

// caller is a connection that can show whether its client still waits.
type caller struct {
	net.Conn
	// socket is nil in memory.
	socket syscall.RawConn

	// ended is set once the client has stopped sending, which with TLS need not show in the socket.
	ended atomic.Bool

	writing sync.Mutex
	// ahead is how much of the next answer has been sent.
	ahead int
}

type callerKey struct{}

// meet is the ConnContext of a server that listens for callers.
func meet(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, callerKey{}, conn)
}

// callers is a listener of callers, with TLS unless that is nil.
type callers struct {
	net.Listener
	tls *tls.Config
	log *slog.Logger
}

func (l callers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &caller{Conn: conn}
	if socket, ok := conn.(syscall.Conn); ok {
		c.socket, _ = socket.SyscallConn() // it fails only for a nil connection
	}
	if l.tls != nil {
		c.Conn = &secured{Conn: tls.Server(conn, l.tls), log: l.log}
	}
	return c, nil
}

// secured tells of a failed handshake, which net/http does only for a bare TLS connection.
type secured struct {
	*tls.Conn
	log   *slog.Logger
	first sync.Once
}

func (s *secured) Read(text []byte) (int, error) {
	s.first.Do(func() {
		err := s.Handshake()
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis API takes only HTTPS.\n")
		}
		if err != nil {
			s.log.Warn("a TLS handshake failed", "from", s.RemoteAddr().String(), "error", err)
		}
	})
	return s.Conn.Read(text)
}

func (c *caller) isSecured() bool {
	_, ok := c.Conn.(*secured)
	return ok
}

// Write leaves out what has been sent ahead.
func (c *caller) Write(text []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	sent := min(c.ahead, len(text))
	c.ahead -= sent
	n, err := c.Conn.Write(text[sent:])
	return sent + n, err
}

// CloseWrite lets net/http end a connection without cutting its last answer short.
func (c *caller) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// sendAhead sends one more byte of the answer, and reports whether it could.
func (c *caller) sendAhead() bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.ahead == len(answerStart) {
		return false
	}
	c.ahead++
	_, err := io.WriteString(c.Conn, answerStart[c.ahead-1:c.ahead])
	return err == nil
}

// waits reports whether the client still wants its answer. To prove it, a byte is sent: an open socket acknowledges that,
// and a closed one resets the connection. One that has closed only its sending half is served, but proves nothing,
// since that is also how a proxy passes on that its own client has gone.
func (c *caller) waits(ctx context.Context, prove bool) bool {
	if c.socket == nil {
		return true
	}
	if prove {
		return c.sends() && c.reads(ctx) && c.sends()
	}
	return c.sends() || c.reads(ctx)
}

// sends reports whether the client's sending half is open.
func (c *caller) sends() bool {
	return !c.ended.Load() && c.state().State == unix.BPF_TCP_ESTABLISHED
}

// reads sends a byte, and reports whether the client has acknowledged it.
func (c *caller) reads(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, defaultWait)
	defer cancel()
	before := c.state()
	for pause, sent := 100*time.Microsecond, c.sendAhead(); sent && ctx.Err() == nil; pause = min(2*pause, 10*time.Millisecond) {
		now := c.state()
		if now.State != unix.BPF_TCP_ESTABLISHED && now.State != unix.BPF_TCP_CLOSE_WAIT {
			return false
		}
		if now.Bytes_acked > before.Bytes_acked && now.Unacked == 0 {
			return ctx.Err() == nil
		}
		time.Sleep(pause)
	}
	return false
}

// outlastingHalfClose returns a request whose context ends only once its client has gone. net/http ends it as soon as the
// client stops sending, though that may still wait for its answer (RFC 9112, 9.6). answering must be called before any of that is written.
// No byte can then go ahead, so only a failed write shows that the client has gone. An endless answer cannot wait for that.
func outlastingHalfClose(r *http.Request) (_ *http.Request, answering func(endless bool)) {
	c, known := r.Context().Value(callerKey{}).(*caller)
	if !known || c.socket == nil {
		return r, func(bool) {}
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	judge := sync.OnceFunc(func() {
		c.ended.Store(true)
		if !c.reads(ctx) {
			cancel()
		}
	})
	stop := context.AfterFunc(r.Context(), judge)
	return r.WithContext(ctx), func(endless bool) {
		switch open := stop() && c.sends(); {
		case !open:
			judge()
		case endless:
			context.AfterFunc(r.Context(), cancel)
		}
	}
}

// state is empty once this end has been closed.
func (c *caller) state() (info unix.TCPInfo) {
	_ = c.socket.Control(func(fd uintptr) {
		if read, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *read
		}
	})
	return info
}
