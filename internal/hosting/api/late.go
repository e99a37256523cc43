package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"maps"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

// TCP still delivers a request that its client has given up, perhaps after the opposite order. So an order
// that another about the same thing may have overtaken goes on only if its client is shown to be waiting.

const (
	// ticketHeader is in every answer, and says when that was given. An order that has it was sent later.
	ticketHeader = "Epochrelay-Ticket"
	// givenHeader says how many milliseconds after that answer came an order was first given, or with a minus before.
	givenHeader = "Epochrelay-Given"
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
	mu      sync.Mutex
	ordered [subjects]subject
}

func newGate() *gate {
	return &gate{boot: rand.Text(), started: time.Now().Add(-handshakeLife - time.Second)}
}

func (g *gate) now() int64 { return int64(time.Since(g.started)) }

type callerKey struct{}

// meet is the ConnContext of a server that listens for callers.
func (g *gate) meet(ctx context.Context, conn net.Conn) context.Context {
	c := conn.(*caller)
	c.quiet.Store(g.now() - int64(handshakeLife))
	return context.WithValue(ctx, callerKey{}, c)
}

// ticket is for an answer that is about to be sent. One from the start of its wait would age the next order.
func (g *gate) ticket() string { return fmt.Sprint(g.boot, ".", g.now()) }

// watch notes when each caller was last answered.
func (g *gate) watch(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
	// No order that arrived by shown was given after this one was given up.
	shown int64
}

// subject is one thing that is ordered. It has the arrival of the last order about it, and of the last that passed.
type subject struct{ arrived, passed int64 }

// open takes the zones whose mode an order sets, if it does.
func (g *gate) open(r *http.Request, zones ...string) *passage {
	p := &passage{gate: g, r: r, about: map[string]*subject{}}
	of := func(kind, name string) *subject {
		return &g.ordered[crc32.ChecksumIEEE([]byte(kind+" "+name))%subjects]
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
	last, err := p.arrive()
	if err == nil {
		err = p.checkClient(last)
	}
	arrived, all := p.shown, slices.Collect(maps.Values(p.about))
	if err == nil {
		err = p.outlast(all...) // a proof takes time, and shows only that its client waited as it began
	}
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range all {
		s.passed = max(s.passed, arrived)
	}
	return nil
}

// arrive returns when the last order about the same things did. One that its ticket refuses does not count, or its repeat would be refused too.
func (p *passage) arrive() (last int64, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.about {
		last = max(last, s.arrived)
	}
	if err := p.checkTicket(last); err != nil {
		return 0, err
	}
	p.shown = max(p.now(), last+1)
	for _, s := range p.about {
		s.arrived = p.shown
	}
	return last, nil
}

// outlast shows that the client has waited since the arrival of each order about some things that has passed.
func (p *passage) outlast(things ...*subject) error {
	for {
		var last int64
		p.mu.Lock()
		for _, s := range things {
			last = max(last, s.passed)
		}
		p.mu.Unlock()
		if last <= p.shown {
			return nil
		}
		began := max(last, p.now()-1) // one may yet arrive in this instant
		if err := p.checkTicket(last); err != nil {
			return err
		}
		if err := p.checkClient(last); err != nil {
			return err
		}
		p.shown = began
	}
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
	return s == nil || p.outlast(s) == nil
}

// issued is when the order's ticket was, if it is one of this gate's.
func (p *passage) issued() (at int64, ours bool) {
	boot, text, _ := strings.Cut(p.r.Header.Get(ticketHeader), ".")
	at, err := strconv.ParseInt(text, 10, 64)
	return at, err == nil && boot == p.boot
}

func (p *passage) checkTicket(last int64) error {
	if issued, ours := p.issued(); p.r.Header.Get(ticketHeader) != "" && (!ours || last > issued && p.now()-issued > int64(ticketLife)) {
		return control.Refuse(late, "the ticket has expired, so nothing was done; give the order again with this answer's")
	}
	return nil
}

// dated tells a context how long ago its order may have been given, if its client says.
func (p *passage) dated(ctx context.Context) (context.Context, error) {
	text := p.r.Header.Get(givenHeader)
	if text == "" {
		return ctx, nil
	}
	ms, err := strconv.ParseInt(text, 10, 40)
	if err != nil {
		return ctx, control.Refuse(badRequest, "the header %s is %q, which is not a whole number of milliseconds", givenHeader, text)
	}
	if issued, ours := p.issued(); ours {
		ctx = control.WithGiven(ctx, p.started.Add(time.Duration(issued)).Add(time.Duration(ms)*time.Millisecond))
	}
	return ctx, nil
}

func (p *passage) checkClient(last int64) error {
	ctx := p.r.Context()
	if c, ok := ctx.Value(callerKey{}).(*caller); p.answered || ctx.Err() != nil || ok && !c.waits(ctx, last > c.quiet.Load()) {
		return control.Refuse(late, "the connection has closed, or does not answer, so nothing was done")
	}
	return nil
}
