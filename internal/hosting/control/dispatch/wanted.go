package dispatch

import (
	"context"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Wanted tells whether an order may still go to a node. An order can wait long for readings or for its turn, and meanwhile
// its client may have given it up, and given the opposite. One for several zones is asked about each.
type Wanted interface {
	// Prove reports whether the order is still meant, though later ones have been sent. It may wait for the client.
	Prove(zone string) bool
	// Admit counts the order as sent, unless a later one has been since the last proof. It never waits.
	Admit(zone string) bool
}

// unrivalled is the Wanted of an order that no client can give up.
type unrivalled struct{}

func (unrivalled) Prove(string) bool { return true }

func (unrivalled) Admit(string) bool { return true }

type wantedKey struct{}

// WithWanted gives an order its Wanted.
func WithWanted(ctx context.Context, w Wanted) context.Context {
	return context.WithValue(ctx, wantedKey{}, w)
}

// AlwaysWanted lets an order be sent whatever its client has given since.
func AlwaysWanted(ctx context.Context) context.Context { return WithWanted(ctx, unrivalled{}) }

func wantedOf(ctx context.Context) Wanted {
	if w, ok := ctx.Value(wantedKey{}).(Wanted); ok {
		return w
	}
	return unrivalled{}
}

// StillWanted is asked just before an order draws its number.
func StillWanted(ctx context.Context) bool { return StillWantedIn(ctx, "") }

// StillWantedIn is StillWanted for one of an order's zones.
func StillWantedIn(ctx context.Context, zone string) bool {
	for w := wantedOf(ctx); w.Prove(zone); {
		if w.Admit(zone) {
			return true
		}
	}
	return false
}

// Unwanted is the refusal of an order that a later one has overtaken.
func Unwanted(name string) error {
	return reply.Refuse(reply.Superseded, "a later order about %s has overtaken this one, which was not sent; repeat it if it is still meant", name)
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

// StatusOf is what an order to a site is about.
type StatusOf int

// TheMode is what an order for a mode is about.
type TheMode struct{}

// HoldsOf is what one person's order about a hold on something is about.
type HoldsOf struct {
	By string
	On wire.Hold
}

// Placing is what every hold says. No order keeps one from being sent.
type Placing struct{}

// Arrive is for an order that has just come. Each waits for readings of its own, so one is no
// longer wanted once a later one that says otherwise has been sent.
func (d *Client) Arrive(ctx context.Context, about, says any) context.Context {
	a := &d.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.count++
	if a.sent == nil {
		a.sent = map[subject]arrival{}
	}
	return WithWanted(ctx, &arrived{wantedOf(ctx), a, about, arrival{a.count, says}})
}

// arrived is the Wanted of such an order.
type arrived struct {
	client Wanted
	all    *arrivals
	about  any
	arrival
}

// contradicted needs the lock of all.
func (a *arrived) contradicted(zone string) bool {
	last := a.all.sent[subject{a.about, zone}]
	return last.number > a.number && a.says != last.says && a.says != Placing{}
}

func (a *arrived) Prove(zone string) bool {
	a.all.mu.Lock()
	contradicted := a.contradicted(zone)
	a.all.mu.Unlock()
	return !contradicted && a.client.Prove(zone)
}

func (a *arrived) Admit(zone string) bool {
	a.all.mu.Lock()
	defer a.all.mu.Unlock()
	if a.contradicted(zone) || !a.client.Admit(zone) {
		return false
	}
	if key := (subject{a.about, zone}); a.all.sent[key].number < a.number {
		a.all.sent[key] = a.arrival
	}
	return true
}
