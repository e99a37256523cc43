package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// hurriedPerSlot keeps a reading of every zone from bringing all the answers at once.
	hurriedPerSlot = 120
	// A question that a reader waits for is repeated after firstRetry, and then ever more slowly.
	firstRetry = 20 * time.Millisecond
	// orderPatience is how long a reader may wait for the answer to an order, before it asks for itself.
	orderPatience = 500 * time.Millisecond
	// staleLook is how long a reading waits for a zone that is already stale.
	staleLook = 100 * time.Millisecond
)

// reading is what makes a zone's picture current. Each reading and each question has a number, in
// the order in which they began. A leader answers a question only once a majority has shown that
// it still led, so its answer has all that was confirmed before any lower number was drawn.
type reading struct {
	// read is the highest number answered, and nextRead the first one drawn after that answer.
	read, nextRead uint64
	// readers are waiting, the last of them for the number wanted. asked is that of the last question that was hurried.
	readers       int
	wanted, asked uint64
	// orderDue is the time by which it is to be sent an order, whose answer will serve its readers too.
	orderDue time.Time
	retryAt  node.Time
	retries  int
	// news is closed at the next answer, or when the zone turns stale or unbegun.
	news chan struct{}
}

func (r *reading) wake() {
	if r.news != nil {
		close(r.news)
	}
	r.news, r.retries = nil, 0
}

// refresh draws a number for a reading, and waits until each zone has answered a later one, is
// stale, or the context ends.
func (d *Client) refresh(ctx context.Context, zones ...*zone) (read uint64) {
	read = d.next()
	glance, cancel := context.WithTimeout(ctx, staleLook)
	defer cancel()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, z := range zones {
		if z.readers, z.wanted = z.readers+1, max(z.wanted, read); z.readers == 1 {
			d.urgent = append(d.urgent, z)
		}
	}
	d.node.Post(nil)
	for _, z := range zones {
		for z.read < read {
			until := ctx
			if z.stale || z.unbegun(time.Now()) {
				until = glance
			}
			if until.Err() != nil {
				break
			}
			if z.news == nil {
				z.news = make(chan struct{})
			}
			news := z.news
			d.mu.Unlock()
			select {
			case <-news:
			case <-until.Done():
			}
			d.mu.Lock()
		}
	}
	for _, z := range zones {
		z.readers--
	}
	d.urgent = slices.DeleteFunc(d.urgent, func(z *zone) bool { return z.readers == 0 })
	return read
}

// lookFirst is refresh before an order, which keeps half of the wait for itself.
func (d *Client) lookFirst(ctx context.Context, zones ...*zone) uint64 {
	if deadline, set := ctx.Deadline(); set {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	return d.refresh(ctx, zones...)
}

// reach waits until a zone's view is of an epoch or a later one, and reports whether it is.
func (d *Client) reach(ctx context.Context, z *zone, epoch uint64) bool {
	for {
		d.mu.Lock()
		reached := z.view != nil && z.view.Certificate.Epoch >= epoch
		d.mu.Unlock()
		if reached || ctx.Err() != nil {
			return reached
		}
		d.refresh(ctx, z)
	}
}

// confirm reports whether a fact about a zone's view holds in a current one. It asks only if it held in the last.
func (d *Client) confirm(ctx context.Context, z *zone, fact func() bool) bool {
	holds := func(read uint64) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return z.view != nil && z.read >= read && fact()
	}
	return holds(0) && holds(d.lookFirst(ctx, z))
}

// hurry asks the zones that readers wait for, without waiting for their turn in the round.
func (d *Client) hurry(now node.Time) {
	wall := time.Now()
	for _, z := range d.urgent {
		if d.budget == 0 {
			return
		}
		retry := z.news != nil && now >= z.retryAt
		if z.read >= z.wanted || z.asked > z.wanted && !retry || wall.Before(z.orderDue) {
			continue
		}
		if z.asked = d.look(now, z, retry, true); retry {
			z.retries = min(z.retries+1, 4)
		}
		z.retryAt = now + firstRetry<<z.retries
		d.budget--
	}
}

// expectOrders spares some zones a question that their order is about to ask anyway.
func (d *Client) expectOrders(zones []*zone) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, z := range zones {
		z.orderDue = time.Now().Add(orderPatience)
	}
}
