package orders_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var (
	orderSeeds     = flag.Int("orders.seeds", 12, "how many random days of orders, repeats and failures at two APIs to play")
	firstOrderSeed = flag.Int("orders.seed", 0, "the first of those")
)

// orderDay has clients give, cancel and repeat orders for fast trip, while the network and the nodes fail.
// It knows only what they were told, and holds the first feeder's devices against that.
type orderDay struct {
	*rig.TwoAPIs
	random *rand.Rand
	// mends has what ends each failure that stands, and disturbed counts all but those of the first feeder.
	mends     [failures]func()
	disturbed int
	// tried are the APIs that a client chooses from.
	tried []int
	// done are the requests that were confirmed.
	done []dayRequest
	// everCancelled has the ids that their owner has tried to cancel.
	everCancelled [2]bool
	restoredAt    time.Time

	mu   sync.Mutex
	told [2]toldOfID
	// held says that a confirmed hold stands, which nobody has tried to override. crewed says that it has met a fast trip.
	held, crewed bool
	// crews are the ids of the holds that may stand.
	crews []string
	// waived says that a waiver may stand, and tied that a tie may be asked for. Only a rollout allows the first.
	waived, tied, rollout bool
}

// The failures that last.
const (
	firstLeaderless = iota
	secondLeaderless
	eastCutOff
	westCutOff
	centresParted
	wrongClock
	failures
)

const (
	// shortOrder is how long an order with an end lasts.
	shortOrder = 12 * time.Second
	halfADay   = 45 * time.Second
)

// toldOfID is what clients can count on for one id.
type toldOfID struct {
	// The feeder may not reclose until a time, or while the hold stands if that came before.
	until   time.Time
	outlast bool
	// keptAt is set, to disturbed, if only the other feeder had the order.
	keptAt *int
	// cancelled says that the last word was a confirmed cancelling.
	cancelled bool
	// cancelledInVain says that one has failed since the order was last confirmed.
	cancelledInVain bool
}

func (t toldOfID) guards() bool { return t.outlast || time.Now().Before(t.until) }

type dayRequest struct {
	method, path, body string
	given              time.Time
}

func (d *orderDay) tell(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *orderDay) guarded() bool {
	return d.crewed || d.ordered()
}

func (d *orderDay) ordered() bool {
	return !d.waived && slices.ContainsFunc(d.told[:], toldOfID.guards)
}

func (d *orderDay) watch() (stop func()) {
	var watcher sync.WaitGroup
	done := make(chan struct{})
	watcher.Go(func() {
		for safe := true; safe; {
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
			}
			d.tell(func() { safe = !d.guarded() || assert.Empty(d.T, d.ReclosersBut(-1), "reclosing at %v", time.Now()) })
		}
	})
	return sync.OnceFunc(func() { close(done); watcher.Wait() })
}

func (d *orderDay) try(r dayRequest) rig.Answer {
	api, wait := rig.Pick(d.random, d.tried...), rig.Pick(d.random, "300ms", "3s", "3s")
	d.URL = d.Urls[api]
	a := d.Call(r.method, r.path+"&wait="+wait, r.body, "Epochrelay-Order", fmt.Sprint(r.given.UnixNano()), "Epochrelay-Given", fmt.Sprint(-time.Since(r.given).Milliseconds()))
	d.T.Logf("%s API %d: %s %s %s of %s: %.300s", time.Now().Format(time.StampMilli), api, r.method, r.path, r.body, r.given.Format(time.StampMilli), a.Body)
	return a
}

// send makes a new request, and may repeat it if it times out.
func (d *orderDay) send(method, path, body string) rig.Answer {
	r := dayRequest{method, path, body, time.Now()}
	a := d.try(r)
	for a.Status == 504 && d.random.IntN(2) == 0 {
		a = d.try(r)
	}
	if a.Code == "" {
		d.done = append(d.done, r)
	}
	return a
}

func pathOfDay(id int) string { return fmt.Sprintf("/v1/orders/day-%d?by=Ada", id) }

func (d *orderDay) give(id int) {
	body, until := rig.FastTrip, time.Now().Add(time.Hour)
	if d.random.IntN(4) < 3*id {
		until = time.Now().Add(shortOrder).Truncate(time.Second)
		body = fmt.Sprintf(`{"mode": "fast-trip", "until": %q}`, until.Format(time.RFC3339))
	}
	a := d.send("PUT", pathOfDay(id), body)
	d.tell(func() {
		told := &d.told[id]
		told.cancelled = false
		kept := d.mends[firstLeaderless] != nil && d.ordered() && strings.Contains(string(a.Body), "stands until")
		if a.Code == "" {
			// One with an end does not stand for an endless one of that id, which may still wait at the other API.
			inVain := told.cancelledInVain && body != rig.FastTrip
			*told, d.crewed = toldOfID{until: until, outlast: d.held, cancelledInVain: inVain}, d.held
		} else if kept && until.After(told.until) {
			*told = toldOfID{until: until, keptAt: new(d.disturbed)}
		}
	})
}

// forgetTheKept drops the orders that an API which ends another may not have heard of.
func (d *orderDay) forgetTheKept() {
	troubled := slices.ContainsFunc(d.mends[secondLeaderless:wrongClock], func(mend func()) bool { return mend != nil })
	for id, told := range d.told {
		if told.keptAt != nil && (troubled || *told.keptAt != d.disturbed) {
			d.told[id] = toldOfID{}
		}
	}
}

func (d *orderDay) cancel(id int) { d.cancelWith(id, "") }

func (d *orderDay) cancelWith(id int, query string) {
	d.everCancelled[id] = true
	d.tell(func() { d.told[id] = toldOfID{}; d.forgetTheKept() })
	a := d.send("DELETE", pathOfDay(id)+query, "")
	d.tell(func() { d.told[id].cancelled, d.told[id].cancelledInVain = a.Code == "", a.Code != "" })
}

func (d *orderDay) hold() {
	crew := fmt.Sprint("crew-", time.Now().UnixMicro())
	d.crews = append(d.crews, crew)
	if d.send("PUT", d.Zone+"/hold?id="+crew, "").Code != "" {
		return
	}
	d.tell(func() {
		d.held = true
		for id, told := range d.told {
			stands := told.keptAt == nil && time.Now().Before(told.until)
			d.told[id].outlast, d.crewed = told.outlast || stands, d.crewed || (stands && !d.waived)
		}
	})
}

// override has a supervisor cancel an order despite the holds.
func (d *orderDay) override(id int) {
	d.tell(func() {
		d.held, d.crewed = false, false
		d.told[1-id].outlast = false // it may have ended on time, beside this one
	})
	d.cancelWith(id, "&despite_holds=true")
}

func (d *orderDay) release() {
	d.tell(func() {
		d.held, d.crewed = false, false
		d.told[0].outlast, d.told[1].outlast = false, false
		d.forgetTheKept()
	})
	d.crews = slices.DeleteFunc(d.crews, func(crew string) bool { return d.send("DELETE", d.Zone+"/hold?id="+crew, "").Code == "" })
}

func (d *orderDay) toggle(failure int) {
	mend := &d.mends[failure]
	d.T.Log(time.Now().Format(time.StampMilli), "failure", failure, "begins:", *mend == nil)
	d.disturbed += min(failure, 1)
	switch {
	case *mend != nil:
		(*mend)()
		*mend = nil
	case failure <= secondLeaderless:
		*mend = d.Without(node.Agent(failure, 0), node.Agent(failure, 1))
	case failure == wrongClock:
		id := rig.Pick(d.random, node.Operator(0), node.Operator(1), node.Agent(0, 2))
		d.Network.Ahead.Store(id, rig.Pick(d.random, time.Hour, -time.Hour))
		*mend = func() { d.Network.Ahead.Delete(id) }
	case failure == centresParted:
		d.Sever(d.Network, node.Operator(0), node.Agents(d.Plan.Zones[1])...)
		*mend = d.Sever(d.Network, node.Operator(1), d.Agents()...)
	default:
		*mend = d.Network.Cut(node.Operator(failure - eastCutOff))
	}
}

func (d *orderDay) mendAll() {
	for failure, mend := range d.mends {
		if mend != nil {
			d.toggle(failure)
		}
	}
}

// requireTold looks for each confirmed order, since the other one could hide its loss from the watch on the relays.
func (d *orderDay) requireTold() {
	if slices.ContainsFunc(d.mends[:wrongClock], func(mend func()) bool { return mend != nil }) {
		return
	}
	d.URL = d.Urls[0]
	list := rig.Decoded[standing.StandingOrders](d.Cluster, "GET", "/v1/orders", "")
	orders := list.Orders
	for id, told := range d.told {
		if len(list.Unheard) == 0 && told.keptAt == nil && told.guards() {
			// Past its end, only the order with the last end waits for a crew. Or that has been cancelled, and the holds keep its mode.
			standsFor := func(o standing.StandingOrder) bool {
				takesOver := o.Until.IsZero() || o.Until.After(told.until) || d.awaitsACrew(o)
				return o.ID == fmt.Sprint("day-", id) || (o.Mode == plan.FastTrip && takesOver && !time.Now().Before(told.until))
			}
			require.True(d.T, slices.ContainsFunc(orders, standsFor), "day-%d is lost: %+v", id, orders)
		}
	}
}

// requireRest has every failure healed, and every end time long past.
func (d *orderDay) requireRest() {
	for _, d.URL = range d.Urls {
		var listed []string
		for _, order := range d.StandingOrders() {
			listed = append(listed, order.Zones...)
			if order.Until.IsZero() && !d.awaitsACrew(order) {
				told := d.told[order.ID[len(order.ID)-1]-'0']
				alarmed := told.cancelledInVain && order.State == describe.OrderOverdue && strings.Contains(order.Unmet[0].Why, "its cancelling failed")
				require.True(d.T, alarmed || order.State == describe.OrderMet, "%+v", order)
				require.False(d.T, told.cancelled, "%s stands though it was cancelled", order.ID)
				continue
			}
			require.Contains(d.T, order.Unmet[0].Why, "the feeder is held")
		}
		for _, zone := range d.Plan.Zones {
			require.Equal(d.T, slices.Contains(listed, zone.Name), d.IsIn(zone.Name, plan.FastTrip), zone.Name)
		}
	}
}

// awaitsACrew reports whether an order is listed only because it has ended under a hold.
func (d *orderDay) awaitsACrew(order standing.StandingOrder) bool {
	return len(d.crews) > 0 && order.State == describe.OrderOverdue && strings.HasPrefix(order.Unmet[0].Why, "it has ended, but the feeder is held")
}

// play has half a day, which ends at rest. With no rollout, a restore of its start may follow.
func (d *orderDay) play() {
	var restore func(func(node.ID) bool)
	if !d.rollout && d.random.IntN(3) == 0 {
		restore = d.Archive()
	}
	deeds, stop := d.habits(), d.watch()
	defer stop()
	for end := time.Now().Add(halfADay); time.Now().Before(end); {
		rig.Pick(d.random, deeds...)()
		d.pause()
		d.requireTold()
	}
	d.mendAll()
	d.tidy()
	time.Sleep(20 * time.Second)
	d.requireTold()
	d.requireRest()
	if stop(); restore != nil {
		d.restoreFirst(restore)
	}
}

// `go test ./internal/systemtest/orders -run ADayOfOrders -orders.seeds 1000` has clients give, cancel and repeat orders at two APIs,
// amid holds, ties, waivers and restores, while links, leaders, clocks and APIs fail.
func TestADayOfOrders(t *testing.T) {
	t.Parallel()
	for i := range sweeptest.Size(*orderSeeds, 1) {
		seed := uint64(*firstOrderSeed + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playADay(t, seed) })
	}
}

func TestACancelledOrderStaysSoWhenACutOffAPIReturns(t *testing.T) {
	playADay(t, 4303940)
}

func playADay(t *testing.T, seed uint64) {
	t.Helper()
	rig.InBubble(t, func(t *testing.T, w host.World) {
		d := &orderDay{random: rand.New(rand.NewPCG(seed, 0)), rollout: seed%4 == 3, tried: []int{0, 1}}
		if d.rollout {
			d.TwoAPIs = fromAWaiver(t, w).TwoAPIs
			d.Must("DELETE", rig.RedFlag, "")
		} else {
			d.TwoAPIs = rig.RunningTwo(t, w, rig.WithModes)
			d.SwitchesAreHome()
		}
		d.play()
		d.play()
	})
}
