package gateway

import (
	"context"
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// line says whether a relay is to be connected. One with a standby may take only one connection, so the node that does not serve it hangs up.
type line struct {
	mutex sync.Mutex
	down  bool
	// raised is signalled as it comes up, and end ends the call that is under way.
	raised chan struct{}
	end    context.CancelFunc
}

func (l *line) raise() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.down {
		l.down = false
		signal(l.raised, struct{}{})
	}
}

// call returns a context that lasts until the next hang-up, or nil if the line is down.
func (l *line) call(ctx context.Context) context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.down {
		return nil
	}
	ctx, l.end = context.WithCancel(ctx)
	return ctx
}

func (l *line) isDown() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.down
}

// HangUp resets the connection, and nothing is dialled until the next Do. It does not block. A command that is under way still gets its answer.
func (r *RelayDriver) HangUp() {
	r.line.mutex.Lock()
	defer r.line.mutex.Unlock()
	r.line.down = true
	if r.line.end != nil {
		r.line.end()
	}
	signal(r.line.raised, struct{}{}) // a command may be waiting for a call that will not be made
}

// RedialUntil implements device.Line.
func (r *RelayDriver) RedialUntil(last node.Time) { r.lastRedial.Store(&last) }

// holdsOff reports whether the node has forbidden a redial for now.
//
// A node that has a standby does not dial again while it has heard no leader for 2 s, since that one may have taken over.
//
//reference:devices Connections
func (d *dialer) holdsOff() bool {
	last := d.lastRedial.Load()
	return last != nil && d.now() > *last
}

// keepLine makes one call after another, until the context ends.
func (r *RelayDriver) keepLine(ctx context.Context) {
	for ctx.Err() == nil {
		if call := r.line.call(ctx); call != nil {
			r.repeat(call, func(conn connection) error { return r.serve(call, conn) }, r.lost)
			r.filter.Lose()
			r.working = false
			continue
		}
		// Do raises the line first, so a command that is there while it is down came before the hang-up.
		if len(r.commands) > 0 && r.line.isDown() {
			r.lost()
		}
		select {
		case <-ctx.Done():
		case <-r.line.raised:
		}
	}
}
