package picture

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// hurriedPerSlot keeps a reading of every zone from bringing all the answers at once.
	hurriedPerSlot = 120
	// mostHurried is the most zones that a survey asks out of their turn.
	mostHurried = 4 * hurriedPerSlot
	// FirstRetry is when a question that a reader waits for is first repeated. Later repeats are ever slower.
	FirstRetry = 20 * time.Millisecond
	// orderPatience is how long a reader may wait for the answer to an order, before it asks for itself.
	orderPatience = 500 * time.Millisecond
	// staleLook is how long a reading waits for a zone that is already stale.
	staleLook = 100 * time.Millisecond
)

// reading is what makes a zone's picture current. Each reading and each question has a number, in
// the order in which they began. A leader answers a question only once a majority has shown that
// it still led, so its answer has all that was confirmed before any lower number was drawn.
type reading struct {
	// Read is the highest number answered, and nextRead the first one drawn after that answer.
	Read, nextRead uint64
	// readers are waiting, the last of them for the number wanted. asked is that of the last question that was hurried.
	readers       int
	wanted, asked uint64
	// orderDue is the time by which it is to be sent an order, whose answer will serve its readers too.
	orderDue time.Time
	// polled is when its leader was last asked in a round, and hurried when out of its turn.
	polled, hurried time.Time
	retryAt         node.Time
	retries         int
	// news is closed at the next answer, or when the zone turns stale or unbegun.
	news chan struct{}
}

func (r *reading) wake() {
	if r.news != nil {
		close(r.news)
	}
	r.news, r.retries = nil, 0
}

// Refresh draws a number for a reading, and waits until each zone has answered a later one, is
// stale, or the context ends.
func (w *Watcher) Refresh(ctx context.Context, zones ...*Zone) (read uint64) {
	read = w.Next()
	w.awaitAnswers(ctx, read, zones)
	return read
}

// Survey is Refresh for every zone in service. Where there are many, the polling reaches them all about as soon as hurried
// questions could. So it carries the reading, and only the last few zones that it misses are asked besides.
func (w *Watcher) Survey(ctx context.Context) (read uint64) {
	read = w.Next()
	if deadline, set := ctx.Deadline(); set && len(w.InService) > mostHurried {
		w.Lock()
		w.surveyed = max(w.surveyed, read)
		w.Unlock()
		awaited := func(z *Zone) bool { return z.Read < read && !z.Stale }
		until := time.Now().Add(time.Until(deadline) / 2)
		for pause := Slots*SlotTime + FirstRetry; ctx.Err() == nil && time.Now().Before(until); pause = LongestPause {
			select {
			case <-time.After(min(pause, time.Until(until))):
			case <-ctx.Done():
			}
			if len(w.ZonesWhere(awaited)) <= mostHurried {
				break
			}
		}
	}
	w.awaitAnswers(ctx, read, w.ZonesWhere(func(z *Zone) bool { return !z.Plan.Retired && z.Read < read }))
	return read
}

// GiveWay is for each step of a loop over all zones that holds the lock. It lets others have that now and then, and returns the time.
func (w *Watcher) GiveWay(step int) time.Time {
	const stepsInOneTurn = 64
	if step%stepsInOneTurn == stepsInOneTurn-1 {
		w.Unlock()
		runtime.Gosched()
		w.Lock()
	}
	return time.Now()
}

func (w *Watcher) awaitAnswers(ctx context.Context, read uint64, zones []*Zone) {
	glance, cancel := context.WithTimeout(ctx, staleLook)
	defer cancel()
	w.Lock()
	defer w.Unlock()
	for _, z := range zones {
		z.readers, z.wanted = z.readers+1, max(z.wanted, read)
		if z.readers == 1 {
			w.urgent = append(w.urgent, z)
		}
	}
	w.Node.PostInBatch(func(node.Time) {}) // its step asks them
	for _, z := range zones {
		for z.Read < read {
			until := ctx
			if z.Stale || z.Unbegun(time.Now()) {
				until = glance
			}
			if until.Err() != nil {
				break
			}
			if z.news == nil {
				z.news = make(chan struct{})
			}
			news := z.news
			w.Unlock()
			select {
			case <-news:
			case <-until.Done():
			}
			w.Lock()
		}
	}
	for _, z := range zones {
		z.readers--
	}
	w.urgent = slices.DeleteFunc(w.urgent, func(z *Zone) bool { return z.readers == 0 })
}

// LookFirst is refresh before an order, which keeps half of the wait for itself.
func (w *Watcher) LookFirst(ctx context.Context, zones ...*Zone) uint64 {
	if deadline, set := ctx.Deadline(); set {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	return w.Refresh(ctx, zones...)
}

// Reach waits until a zone's view is of an epoch or a later one, and reports whether it is.
func (w *Watcher) Reach(ctx context.Context, z *Zone, epoch uint64) bool {
	for {
		w.Lock()
		reached := z.View != nil && z.View.Certificate.Epoch >= epoch
		w.Unlock()
		if reached || ctx.Err() != nil {
			return reached
		}
		w.Refresh(ctx, z)
	}
}

// Confirm reports whether a fact about a zone's view holds in a current one. It asks only if it held in the last.
func (w *Watcher) Confirm(ctx context.Context, z *Zone, fact func() bool) bool {
	holds := func(read uint64) bool {
		w.Lock()
		defer w.Unlock()
		return z.View != nil && z.Read >= read && fact()
	}
	return holds(0) && holds(w.LookFirst(ctx, z))
}

// Hurry asks the zones that readers wait for, without waiting for their turn in the round.
func (w *Watcher) Hurry(now node.Time) {
	wall := time.Now()
	for _, z := range w.urgent {
		if w.budget == 0 {
			return
		}
		retry := z.news != nil && now >= z.retryAt
		if z.Read >= z.wanted || (z.asked > z.wanted && !retry) || wall.Before(z.orderDue) {
			continue
		}
		z.asked = w.look(now, z, retry, true)
		if retry {
			z.retries = min(z.retries+1, 4)
		}
		z.retryAt = now + FirstRetry<<z.retries
		w.budget--
	}
}

// ExpectOrders spares some zones a question that their order is about to ask anyway.
func (w *Watcher) ExpectOrders(zones []*Zone) {
	w.Lock()
	defer w.Unlock()
	for _, z := range zones {
		z.orderDue = time.Now().Add(orderPatience)
	}
}

// OrderAnswered ends the wait that expectOrders began. It needs the lock.
func (r *reading) OrderAnswered() { r.orderDue = time.Time{} }

// LongestPause is the most that passes between two looks at relays that are on their way.
const LongestPause = 100 * time.Millisecond

// ZonesWhere lists the zones that fit. fits is called with the lock held.
func (w *Watcher) ZonesWhere(fits func(*Zone) bool) []*Zone {
	w.Lock()
	defer w.Unlock()
	return slices.DeleteFunc(slices.Clone(w.Zones), func(z *Zone) bool { return !fits(z) })
}

// Unheard names the zones that have not answered a reading. It needs the lock.
func (w *Watcher) Unheard(read uint64) []string {
	names := []string{}
	for _, z := range w.InService {
		if z.State(time.Now(), read) != Live {
			names = append(names, z.Plan.Name)
		}
	}
	return names
}

// AwaitZones reads the zones that judge returns, until it returns none or the context ends. judge is called with the lock held.
func (w *Watcher) AwaitZones(ctx context.Context, judge func() []*Zone) {
	// Zones are watched all the time, so one that has used up the wait hides nothing of the others.
	for pause := time.Duration(0); ; pause = min(2*pause+time.Millisecond, LongestPause) {
		w.Lock()
		open := judge()
		w.Unlock()
		if len(open) == 0 || ctx.Err() != nil {
			return
		}
		if len(open) > mostHurried { // the polling follows them, and more questions would only slow them
			time.Sleep(Slots * SlotTime)
			continue
		}
		time.Sleep(max(pause, time.Duration(len(open)/hurriedPerSlot)*2*SlotTime)) // which leaves other readers their turn
		w.Refresh(ctx, open...)
	}
}

// Hears reports whether a zone's leader has answered lately.
func (w *Watcher) Hears(z *Zone) bool {
	w.Lock()
	defer w.Unlock()
	return z.State(time.Now(), 0) == Live
}

// Watch returns the first of a zone's views that is done, from one that is given, or else the last that was current.
func (w *Watcher) Watch(ctx context.Context, z *Zone, view *wire.View, done func(*wire.View) bool) *wire.View {
	for pause := time.Duration(0); !done(view) && ctx.Err() == nil; pause = min(2*pause+2*time.Millisecond, LongestPause) {
		time.Sleep(pause)
		read := w.Refresh(ctx, z)
		w.Lock()
		if z.Read >= read {
			view = z.View
		}
		w.Unlock()
	}
	return view
}
