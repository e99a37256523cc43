package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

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

type callerKey struct{}

// meet is the ConnContext of a server that listens for callers.
func (g *gate) meet(ctx context.Context, conn net.Conn) context.Context {
	c := conn.(*caller)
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
	r *http.Request
	// about has what it orders: by zone for a mode, and otherwise one thing under no name.
	about map[string]*subject
	// checking is for an order that goes to several zones at once.
	checking sync.Mutex
	answered bool
}

// subject is one thing that is ordered. seen is the last order about it that this one is known not to precede.
type subject struct {
	last *atomic.Int64
	seen int64
}

// open takes the zones whose mode an order sets, if it does.
func (g *gate) open(r *http.Request, zones ...string) *passage {
	p := &passage{gate: g, r: r, about: map[string]*subject{}}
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

// close comes before the answer, after which nothing can be sent ahead of it.
func (p *passage) close() {
	p.checking.Lock()
	defer p.checking.Unlock()
	p.answered = true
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
	if c, ok := r.Context().Value(callerKey{}).(*caller); p.answered || r.Context().Err() != nil || ok && !c.waits(r.Context(), last > c.quiet.Load()) {
		return control.Refuse(late, "the connection has closed, or does not answer, so nothing was done")
	}
	return nil
}
