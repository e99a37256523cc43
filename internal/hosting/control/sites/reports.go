package sites

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// longestTurn bounds how long a status that is not being saved holds up the next.
const longestTurn = 2 * time.Second

// report is one status for a site. Requests that give the same one before it is saved share it, so
// a repeat does not start the wait again.
type report struct {
	status plan.Status
	number uint64
	began  time.Time
	// closed is set once it is saved, or can no longer be.
	closed atomic.Bool
	// over ends once it is saved, a request has stopped waiting for it, or it has lost its place.
	over context.Context
	end  context.CancelFunc
}

// reports keeps rivals from overtaking each other for ever. Each site has one on its way, and of those
// that have come since, only the newest waits.
type reports struct {
	sync.Mutex
	current, next map[int]*report
}

// join returns a request's report, and the one ahead of it, if any. begun says that the report has been sent already.
func (q *reports) join(site int, status plan.Status, number func() uint64) (own, ahead *report, begun bool) {
	q.Lock()
	defer q.Unlock()
	switch current, next := q.current[site], q.next[site]; {
	case next != nil && next.status == status:
		return next, current, false
	case next != nil:
		next.end()
	case current != nil && current.status == status && !current.closed.Load():
		return current, nil, true
	}
	own = &report{status: status, number: number()}
	own.over, own.end = context.WithCancel(context.Background())
	q.next[site] = own
	return own, q.current[site], false
}

// begin reports whether a report is still the newest that may go to its site.
func (q *reports) begin(site int, r *report) bool {
	q.Lock()
	defer q.Unlock()
	if q.next[site] == r {
		q.current[site], q.next[site], r.began = r, nil, time.Now()
	}
	return q.current[site] == r
}

// report gives a site a status in its turn, until its standing is enough or time is up.
func (d *Client) report(ctx context.Context, site int, status plan.Status, enough func(Standing) bool) (Standing, error) {
	return d.untilInTurn(ctx, site, func(ctx context.Context) (Standing, error) { return d.reportOnce(ctx, site, status, enough) })
}

func (d *Client) reportOnce(ctx context.Context, site int, status plan.Status, enough func(Standing) bool) (Standing, error) {
	if !dispatch.StillWanted(ctx) {
		return Standing{}, dispatch.Unwanted(d.plan.Sites[site].Name)
	}
	own, ahead, begun := d.reports.join(site, status, d.watcher.Next)
	if ahead != nil {
		wait := longestTurn - time.Since(ahead.began)
		if deadline, ok := ctx.Deadline(); ok {
			wait = min(wait, time.Until(deadline)/2)
		}
		select {
		case <-ahead.over.Done():
		case <-own.over.Done():
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	if !d.reports.begin(site, own) {
		return Standing{}, reply.Refuse(reply.Superseded, "a later request has given %s another status", d.plan.Sites[site].Name)
	}
	defer own.end()
	s, err := d.tell(ctx, site, wire.Tell{Number: own.number, Status: &status}, func(s Standing) bool {
		if s.Saved {
			own.closed.Store(true)
			own.end()
		}
		return enough(s)
	})
	_, overtaken := errors.AsType[overtakenError](err)
	if overtaken || reply.CodeOf(err) == reply.Superseded {
		own.closed.Store(true)
	}
	if begun && reply.CodeOf(err) == reply.Superseded { // perhaps through another API, before this request began
		own.end()
		return d.reportOnce(ctx, site, status, enough)
	}
	return s, err
}
