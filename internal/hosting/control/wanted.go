package control

import (
	"context"
	"sync"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

type wantedKey struct{}

// WithWanted gives an order a way to tell whether it may still go to a node. An order can wait long for readings
// first, and meanwhile its client may have given it up, and given the opposite. One for several zones is asked about each.
func WithWanted(ctx context.Context, wanted func(zone string) bool) context.Context {
	return context.WithValue(ctx, wantedKey{}, wanted)
}

// wanted is asked just before an order draws its number.
func wanted(ctx context.Context) bool { return wantedIn(ctx, "") }

func wantedIn(ctx context.Context, zone string) bool {
	ask, ok := ctx.Value(wantedKey{}).(func(string) bool)
	return !ok || ask(zone)
}

func unwanted(name string) error {
	return Refuse(Superseded, "a later order about %s has overtaken this one, which was not sent; repeat it if it is still meant", name)
}

// arrivals has the last to arrive of the orders that have gone to each subject.
type arrivals struct {
	mu    sync.Mutex
	count uint64
	sent  map[subject]arrival
}

// subject is what an order sets, and in which zone if it goes to agents.
type subject struct {
	about any
	zone  string
}

type arrival struct {
	number uint64
	says   any
}

// These are what an order can be about.
type (
	statusOf int
	theMode  struct{}
	holdsOf  struct {
		by string
		on wire.Hold
	}
)

// placing is what every hold says. No order keeps one from being sent.
type placing struct{}

// arrive is for an order that has just come. Each waits for readings of its own, so one is no
// longer wanted once a later one that says otherwise has been sent.
func (a *arrivals) arrive(ctx context.Context, about, says any) context.Context {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.count++; a.sent == nil {
		a.sent = map[subject]arrival{}
	}
	own := arrival{a.count, says}
	return WithWanted(ctx, func(zone string) bool {
		if !wantedIn(ctx, zone) {
			return false
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if last := a.sent[subject{about, zone}]; last.number > own.number {
			return says == last.says || says == placing{}
		}
		a.sent[subject{about, zone}] = own
		return true
	})
}
