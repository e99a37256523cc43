package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

// TCP still delivers a request that its client has given up, perhaps after the opposite order. So an order
// that another about the same thing may have overtaken goes on only if its client is shown to be waiting.

const (
	// ticketHeader is in every answer, and says when that was given. An order that has it was sent later.
	ticketHeader = "Epochrelay-Ticket"
	// ticketLife is far less than any client that sends tickets waits.
	ticketLife = 2 * time.Second
	// handshakeLife is the longest that Linux lets a connection take to open.
	handshakeLife = 2 * time.Minute
	// subjects is how many things are told apart. Two that share a place only cost each other a round trip.
	subjects = 1 << 14
)

// late is the code of an order that was not carried out, and can be given again.
const late control.Code = "late"

// gate knows when each thing last had an order. Its times count from started.
type gate struct {
	boot    string
	started time.Time
	seed    maphash.Seed
	ordered [subjects]atomic.Int64
}

func newGate() *gate {
	return &gate{boot: rand.Text(), started: time.Now().Add(-handshakeLife - time.Second), seed: maphash.MakeSeed()}
}

func (g *gate) now() int64 { return int64(time.Since(g.started)) }

// caller is a connection.
type caller struct {
	// socket is nil in memory.
	socket syscall.RawConn
	// quiet is a time before which its next request was not sent.
	quiet atomic.Int64
}

type callerKey struct{}

// meet is the server's ConnContext.
func (g *gate) meet(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	c := new(caller)
	if socket, ok := conn.(syscall.Conn); ok {
		c.socket, _ = socket.SyscallConn() // it fails only for a nil connection
	}
	c.quiet.Store(g.now() - int64(handshakeLife))
	return context.WithValue(ctx, callerKey{}, c)
}

// issue gives every answer a ticket.
func (g *gate) issue(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(ticketHeader, fmt.Sprint(g.boot, ".", g.now()))
		next.ServeHTTP(w, r)
		// The answer is still in its buffer.
		if c, ok := r.Context().Value(callerKey{}).(*caller); ok {
			c.quiet.Store(g.now())
		}
	})
}

// passage is one order's way through the gate.
type passage struct {
	*gate
	w http.ResponseWriter
	r *http.Request
	// about has what it orders: by zone for a mode, and otherwise one thing under no name.
	about map[string]*subject
	// checking is for an order that goes to several zones at once.
	checking sync.Mutex
}

// subject is one thing that is ordered. seen is the last order about it that this one is known not to precede.
type subject struct {
	last *atomic.Int64
	seen int64
}

// open takes the zones whose mode an order sets, if it does.
func (g *gate) open(w http.ResponseWriter, r *http.Request, zones ...string) *passage {
	p := &passage{gate: g, w: w, r: r, about: map[string]*subject{}}
	of := func(kind, name string) *subject {
		return &subject{last: &g.ordered[maphash.String(g.seed, kind+" "+name)%subjects]}
	}
	for _, zone := range zones {
		p.about[zone] = of("mode", zone)
	}
	if len(zones) == 0 { // a permit is a status
		p.about[""] = of(strings.Replace(path.Base(r.Pattern), "permit", "status", 1), r.PathValue("name"))
	}
	return p
}

// pass lets an order go on, unless it could undo one that was given after its client gave it up.
func (p *passage) pass() error {
	var last int64
	for _, s := range p.about {
		last = max(last, s.last.Load())
	}
	if err := p.check(last); err != nil {
		return err
	}
	seen := p.now()
	for _, s := range p.about {
		seen = max(seen, s.last.Load()+1)
	}
	for _, s := range p.about {
		s.seen = seen
		s.last.Store(seen)
	}
	return nil
}

// wanted is pass again, for an order that has yet to go to its node.
func (p *passage) wanted(zone string) bool {
	p.checking.Lock()
	defer p.checking.Unlock()
	s := cmp.Or(p.about[zone], p.about[""])
	if s == nil {
		return true
	}
	last := s.last.Load()
	if last != s.seen && p.check(last) == nil {
		for _, other := range p.about { // its client has been shown to wait since then
			other.seen = max(other.seen, min(last, other.last.Load()))
		}
	}
	return last <= s.seen
}

func (p *passage) check(last int64) error {
	r := p.r
	if ticket := r.Header.Get(ticketHeader); ticket != "" {
		boot, text, _ := strings.Cut(ticket, ".")
		issued, err := strconv.ParseInt(text, 10, 64)
		if err != nil || boot != p.boot || last > issued && p.now()-issued > int64(ticketLife) {
			return control.Refuse(late, "the ticket has expired, so nothing was done; give the order again with this answer's")
		}
	}
	if c, ok := r.Context().Value(callerKey{}).(*caller); r.Context().Err() != nil || ok && !c.waits(p.w, r, last > c.quiet.Load()) {
		return control.Refuse(late, "the connection has closed, or does not answer, so nothing was done")
	}
	return nil
}

// waits reports whether the connection is open. To prove it, an interim answer is sent: an open
// socket acknowledges that, and a closed one resets the connection.
func (c *caller) waits(w http.ResponseWriter, r *http.Request, prove bool) bool {
	if c.socket == nil {
		return true
	}
	open, before := c.state()
	if !open || !prove || !r.ProtoAtLeast(1, 1) {
		return open
	}
	w.WriteHeader(http.StatusContinue)
	ctx, cancel := context.WithTimeout(r.Context(), defaultWait)
	defer cancel()
	for pause := 100 * time.Microsecond; ctx.Err() == nil; pause = min(2*pause, 10*time.Millisecond) {
		if open, now := c.state(); !open || now.Bytes_acked > before.Bytes_acked && now.Unacked == 0 {
			return open && ctx.Err() == nil
		}
		time.Sleep(pause)
	}
	return false
}

func (c *caller) state() (open bool, info *unix.TCPInfo) {
	var err error
	closed := c.socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	return closed == nil && err == nil && info.State == unix.BPF_TCP_ESTABLISHED, info
}
