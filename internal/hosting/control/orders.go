package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// orderedAtOnce bounds the zones that one order is waiting for, while all goes well.
	orderedAtOnce = hurriedPerSlot
	// turnLength is how long one of them may keep another waiting.
	turnLength = 100 * time.Millisecond
	// bulkPause is about what a zone takes to certify an order. Where many have one, asking sooner only brings more views to read.
	bulkPause = 15 * time.Millisecond
	// namedAtMost bounds the names in one text.
	namedAtMost = 20
)

// inTurns does count things side by side, but not all at once.
func inTurns(count int, do func(i int)) {
	var doing sync.WaitGroup
	places := make(chan struct{}, orderedAtOnce)
	for i := range count {
		places <- struct{}{}
		free := sync.OnceFunc(func() { <-places })
		time.AfterFunc(turnLength, free)
		doing.Go(func() {
			defer free()
			do(i)
		})
	}
	doing.Wait()
}

// give runs a request once the zone has no other order, and reports whether it was done.
func (d *Client) give(ctx context.Context, z *zone, build func(now node.Time) *operator.Request) bool {
	select {
	case z.ordering <- struct{}{}:
		defer func() { <-z.ordering }()
	case <-ctx.Done():
		return false
	}
	return d.await(ctx, build)
}

// order returns the view of an epoch in which a zone has dealt with an order. The zone is asked for that until it has.
func (d *Client) order(ctx context.Context, z *zone, order wire.Ask) (*wire.View, error) {
	return d.orderAtPace(ctx, z, order, 0)
}

func (d *Client) orderAtPace(ctx context.Context, z *zone, order wire.Ask, pause time.Duration) (view *wire.View, err error) {
	if !d.give(ctx, z, func(now node.Time) *operator.Request {
		order.Given = now
		d.asReading(z, &order, true) // so that each order has its event
		request := d.operator.Order(z.ids, order, func(v *wire.View) {
			d.mu.Lock()
			defer d.mu.Unlock()
			view, z.orderDue = v, time.Time{}
		})
		if request.Pause = pause; z.view != nil && !z.stale {
			request.Likely = z.ids[z.view.Certificate.Leader]
		}
		return request
	}) {
		return nil, Refuse(NotCertified, "%s has not certified the order; it may yet, so repeat it or its opposite", z.plan.Name)
	}
	return view, nil
}

// Passing is a pass, or its removal, that has been certified.
type Passing struct {
	Pass   string  `json:"pass,omitempty"`
	Epochs []Epoch `json:"epochs"`
}

func passText(digest uint64) string {
	if digest == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", digest)
}

// Pass logs a relay's commissioning pass, or with 0 removes it.
func (d *Client) Pass(ctx context.Context, relay node.ID, digest uint64) (Passing, error) {
	z := d.zones[relay.Zone()]
	if planned := &z.plan.Relays[relay.Index()]; planned.IsFuse() {
		return Passing{}, Refuse(NotGoverned, "%s is a fuse", planned.Name)
	}
	view, err := d.order(ctx, z, wire.Ask{Passes: []wire.Pass{{Relay: relay.Index(), Digest: digest}}})
	if err != nil {
		return Passing{}, err
	}
	return Passing{passText(digest), []Epoch{{z.plan.Name, view.Certificate.Epoch}}}, nil
}

// Begun lists zones that have a log and a leader.
type Begun struct {
	Zones []BegunZone `json:"zones"`
}

// BegunZone is one of them.
type BegunZone struct {
	Epoch
	// Begun is false if it already had a log.
	Begun bool `json:"begun"`
	Held  bool `json:"held"`
}

// Begin starts the logs of those of the chosen zones, or of all, that have none. Each is confirmed to
// be in the mode of that name if it has one, and otherwise in normal, with no relays bypassed but those given.
func (d *Client) Begin(ctx context.Context, chosen []int, mode string, bypassed ...node.ID) (Begun, error) {
	zones, mode := d.zones, cmp.Or(mode, plan.Normal)
	lacks := func(z *zone) bool {
		_, found := z.plan.ModeNamed(mode)
		return !found
	}
	if chosen != nil {
		zones = nil
	}
	for _, index := range chosen {
		if zones = append(zones, d.zones[index]); lacks(d.zones[index]) {
			return Begun{}, Refuse(NoSuchMode, "%s has no mode %q", d.zones[index].plan.Name, mode)
		}
	}
	if !slices.ContainsFunc(zones, func(z *zone) bool { return !lacks(z) }) {
		return Begun{}, Refuse(NoSuchMode, "no feeder has a mode %q", mode)
	}
	out, err := d.outOf(zones, bypassed)
	if err != nil {
		return Begun{}, err
	}
	result, errs := Begun{make([]BegunZone, len(zones))}, make([]error, len(zones))
	inTurns(len(zones), func(i int) { result.Zones[i], errs[i] = d.begin(ctx, zones[i], mode, out[zones[i]]) })
	var late []string
	for i, zone := range result.Zones {
		if errs[i] != nil {
			return Begun{}, errs[i]
		} else if zone.Epoch.Epoch == 0 {
			late = append(late, zone.Zone)
		}
	}
	if len(late) > 0 {
		return Begun{}, Refuse(NotBegun, "no leader has answered for %s; to be begun, a zone needs every one of its agents", listed(late, ", "))
	}
	return result, nil
}

func (d *Client) begin(ctx context.Context, z *zone, mode string, out node.ID) (result BegunZone, refusal error) {
	result.Zone = z.plan.Name
	defer d.refresh(ctx, z) // so that it has its event
	d.give(ctx, z, func(now node.Time) *operator.Request {
		order := operator.Beginning{Agents: z.ids, Origin: time.Now().Add(-now), Out: out}
		order.Mode, _ = z.plan.ModeNamed(mode)
		if last := z.view; last != nil {
			order.Known, order.Holds = max(last.Term, last.Certificate.Epoch), last.Notes
			order.Doubted = cmp.Or(last.Modes.Out, last.Modes.Doubted)
		}
		return d.operator.Begin(order, func(b operator.Begun, err error) {
			switch {
			case err != nil:
				refusal = Refuse(ClockBehind, "%s is not begun: %v", z.plan.Name, err)
			case out != 0 && b.View.Modes.Out != out:
				refusal = Refuse(BypassRefused, "%s has a log already, in which %s is not out: declare it out, or reinstate it", z.plan.Name, z.plan.Relays[out.Index()].Name)
			default:
				result.Epoch.Epoch, result.Begun = b.View.Certificate.Epoch, b.Now
				result.Held = slices.Contains(b.View.Holds, wire.Hold{Subject: wire.WholeZone})
			}
		})
	})
	return result, refusal
}
