package dispatch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A zone or a site refuses an order if another API's may have been taken since its client was last known to want it.
// If that one came first, or at about the same time, the client is asked again, and the order is sent with the new date.

const (
	// crossing is how long after an order was given this API may hear of another's, and still let it follow that.
	crossing = 2 * time.Second
	// LongestBackOff leaves room for several tries in that time.
	LongestBackOff = crossing / 4
	// keptSightings bounds a zone's. An order that is older than all of them is dated to before any.
	keptSightings = 64
)

// Caller is the client of an order.
type Caller interface {
	// Waited is the last instant, on the node's clock, at which it is known not to have given the order up.
	Waited() node.Time
	// Renew tries to bring that up to an instant, and reports whether it could. It may wait for the client.
	Renew(upto node.Time) bool
}

// Origin is where an order comes from.
type Origin struct {
	Caller
	// Key, unless it is 0, is the same at every API that the client tries.
	Key uint64
	// Ticket is when its ticket was issued, or 0 in the client's own orders.
	Ticket node.Time
	// Born is when the order first reached any API.
	Born node.Time
	// Undated says that its client has not said when it first gave the order.
	Undated bool
	// First is when an order with a Key was first given, if it may have been tried before.
	First *node.Time
}

type originKey struct{}

// WithOrigin gives an order its Origin.
func WithOrigin(ctx context.Context, o Origin) context.Context {
	return context.WithValue(ctx, originKey{}, o)
}

// itself is the Caller of the client's own orders, which it wants for as long as it sends them.
type itself func() node.Time

func (now itself) Waited() node.Time { return max(1, now()) }

func (itself) Renew(node.Time) bool { return true }

// OriginOf is an order's Origin. One that has none is the client's own.
func (d *Client) OriginOf(ctx context.Context) Origin {
	if o, ok := ctx.Value(originKey{}).(Origin); ok {
		return o
	}
	return Origin{Caller: itself(d.node.Now), Born: d.node.Now()}
}

// AsFirstGiven counts a repeat as born with its first try, though its client has not dated it.
func (o Origin) AsFirstGiven() Origin {
	if o.First != nil {
		o.Born = *o.First
	}
	return o
}

// CrossedBy is the last instant at which another order counts as given at the same time. A repeat that
// comes later than that crosses none, since their clients have long had their answers.
func (o Origin) CrossedBy() node.Time {
	if o.First != nil && o.Waited() > o.Born+crossing {
		return o.Born
	}
	return o.Born + crossing
}

// Follow lets an order follow another API's, which was taken by an instant, or says why it may not. Its client must have waited upto another.
func (o Origin) Follow(name string, rivalBy, upto node.Time) error {
	switch {
	case rivalBy > o.CrossedBy():
		return reply.Refuse(reply.Superseded, "%s may have had a later order through another API, and has turned this one down; give it anew if it is still meant", name)
	case !o.Renew(upto):
		return reply.Refuse(reply.Late, "%s may have had an order through another API since the ticket, and has turned this one down; repeat it with this answer's ticket", name)
	}
	return nil
}

// ByTicket is for an order that could undo protection. A proxy's socket answers for a client that has gone, so only a new ticket shows that it waits.
func (o Origin) ByTicket() Origin {
	if o.Ticket != 0 {
		o.Caller = ticketed(o.Ticket)
	}
	return o
}

type ticketed node.Time

func (at ticketed) Waited() node.Time { return node.Time(at) }

func (at ticketed) Renew(upto node.Time) bool { return node.Time(at) >= upto }

// sighting says that a log had got to an epoch, or to the deed of that number, by a time.
type sighting struct {
	epoch uint64
	by    node.Time
}

// sightings are a zone's, oldest first.
type sightings []sighting

func (s *sightings) note(now node.Time, epoch uint64) {
	if epoch > s.seenBy(now) {
		*s = append((*s)[max(0, len(*s)-keptSightings+1):], sighting{epoch, now})
	}
}

// seenBy is the last epoch that had been sighted by an instant.
func (s *sightings) seenBy(at node.Time) uint64 {
	for _, each := range slices.Backward(*s) {
		if each.by <= at {
			return each.epoch
		}
	}
	return 0
}

// firstOf is when an epoch, or a later one, was first sighted, or 0.
func (s *sightings) firstOf(epoch uint64) node.Time {
	for _, each := range *s {
		if each.epoch >= epoch {
			return each.by
		}
	}
	return 0
}

type givenKey struct{}

// WithGiven says when an order was given, on the node's clock.
func WithGiven(ctx context.Context, at node.Time) context.Context {
	return context.WithValue(ctx, givenKey{}, at)
}

// given is the earliest that an order may have been given, however long it has waited since.
func (d *Client) given(ctx context.Context) node.Time {
	if at, dated := ctx.Value(givenKey{}).(node.Time); dated {
		return at
	}
	return max(1, d.node.Now()) // it is the client's own
}

// KeyOf is a request's own key, or else a new one.
func (d *Client) KeyOf(ctx context.Context) uint64 {
	return cmp.Or(d.OriginOf(ctx).Key, rand.Uint64()|1) //nolint:gosec // it is no secret
}

// AgeOf is how long ago a request with a key was first given, at any API. One with none is no repeat.
func (d *Client) AgeOf(ctx context.Context) time.Duration {
	origin := d.OriginOf(ctx)
	if origin.Key == 0 {
		return 0
	}
	return d.node.Now() - origin.AsFirstGiven().Born
}

// FirstGiven is given, for an order whose key may show it to be a repeat.
func (d *Client) FirstGiven(ctx context.Context) node.Time {
	if first := d.OriginOf(ctx).First; first != nil {
		return min(*first, d.given(ctx))
	}
	return d.given(ctx)
}
