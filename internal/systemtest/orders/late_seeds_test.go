package orders_test

import (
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
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// lateDay has one operator order modes, hold the first feeder and override its holds, while the network holds up any node's
// messages and delivers them much later. It knows only what the operator was told, and holds the devices against that.
type lateDay struct {
	*rig.TwoAPIs
	random *rand.Rand
	// deliveries has one for each time that messages were held up, and heals one for each cut.
	deliveries, heals []func()
	// stalled has the APIs whose messages have been held up since all were last delivered.
	stalled [2]bool
	// crews are the ids of the holds that may stand. held says that one is confirmed.
	crews []string
	held  bool

	mu sync.Mutex
	// The head may not reclose while crewed is set. No relay may while plainFast is, or until standsUntil.
	crewed, plainFast bool
	standsUntil       time.Time
}

// `go test ./internal/systemtest/orders -run ADayOfLateWords -orders.seeds 1000` holds up the messages of any node amid
// orders, holds and overrides, on a feeder that has a mode of the utility's own.
func TestADayOfLateWords(t *testing.T) {
	t.Parallel()
	for i := range sweeptest.Size(*orderSeeds, 1) {
		seed := uint64(*firstOrderSeed + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				d := &lateDay{TwoAPIs: rig.RunningTwo(t, w, rig.WithOwnMode), random: rand.New(rand.NewPCG(seed, 1))}
				d.play()
			})
		})
	}
}

func (d *lateDay) play() {
	var watcher sync.WaitGroup
	done := make(chan struct{})
	watcher.Go(func() { d.watch(done) })
	defer watcher.Wait()
	defer close(done)
	deeds := d.habits()
	for end := time.Now().Add(2 * halfADay); time.Now().Before(end) && !d.T.Failed(); {
		rig.Pick(d.random, deeds...)()
		time.Sleep(rig.Pick(d.random, 0, time.Millisecond, 700*time.Millisecond, 3*time.Second))
	}
	d.mendAll()
	time.Sleep(2 * shortOrder)
	d.release()
	require.Empty(d.T, d.crews)
	time.Sleep(3 * time.Second) // an order that waited for the crews ends after its last call
	require.Empty(d.T, d.order(1, plan.Normal, "").Code, "nothing is left to keep the feeder from normal")
}

func (d *lateDay) watch(done <-chan struct{}) {
	for safe := true; safe; {
		select {
		case <-done:
			return
		case <-time.After(2 * time.Millisecond):
		}
		d.tell(func() {
			ordered := d.plainFast || time.Now().Before(d.standsUntil)
			safe = !ordered || assert.Empty(d.T, d.ReclosersBut(-1), "reclosing at %v", time.Now())
			safe = safe && (!d.crewed || assert.True(d.T, d.HeadTripsOnce(), "reclosing at %v, under a hold", time.Now()))
		})
	}
}

func (d *lateDay) tell(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// call may be made beside another.
func (d *lateDay) call(api int, method, path, body string) rig.Answer {
	given := time.Now()
	key := fmt.Sprint(api, given.UnixNano())
	a := clientOf(d.TwoAPIs, api).Call(method, path, body, "Epochrelay-Order", key)
	d.T.Logf("%s to %s API %d: %s %s %s: %.300s", given.Format(time.StampMilli), time.Now().Format("05.000"), api, method, path, body, a.Body)
	return a
}

func (d *lateDay) order(api int, mode, query string) rig.Answer {
	d.tell(func() {
		d.plainFast = d.plainFast && mode == plan.FastTrip
		d.crewed = d.crewed && query == ""
	})
	a := d.call(api, "PUT", d.Zone+"/mode?wait=4s"+query, fmt.Sprintf(`{"mode": %q}`, mode))
	if a.Code == "" && mode != plan.Normal { // it voids every earlier override
		d.tell(func() { d.plainFast, d.crewed = mode == plan.FastTrip, d.held })
	}
	return a
}

// stand gives a standing order for fast trip, under a new id.
func (d *lateDay) stand(api int, span time.Duration) {
	until := time.Now().Add(span).Truncate(time.Second)
	path := fmt.Sprintf("/v1/orders/day-%d-%d?wait=3s", api, time.Now().UnixMicro())
	a := d.call(api, "PUT", path, fmt.Sprintf(`{"mode": "fast-trip", "until": %q}`, until.Format(time.RFC3339)))
	// Other feeders keep it for the first, whose nodes are warned unless the API's messages are held up.
	kept := strings.Contains(string(a.Body), "stands until") && !d.stalled[api] && time.Now().Before(d.standsUntil)
	if (a.Code == "" || kept) && until.After(d.standsUntil) {
		d.tell(func() { d.standsUntil = until })
	}
	if a.Code == "" { // no earlier order for normal may follow it
		shown := rig.Decoded[describe.Zone](clientOf(d.TwoAPIs, api), "GET", d.Zone, "")
		d.tell(func() { d.plainFast = d.plainFast || (shown.PlainOrder == plan.FastTrip && d.TripsFast()) })
	}
}

func (d *lateDay) newCrew() (path string) {
	d.crews = append(d.crews, fmt.Sprint("crew-", len(d.crews), "-", time.Now().UnixMicro()))
	return d.Zone + "/hold?id=" + d.crews[len(d.crews)-1]
}

func (d *lateDay) hold(api int) {
	a := d.call(api, "PUT", d.newCrew()+"&wait=3s", "")
	if a.Code == "" {
		confirmed := strings.Contains(string(a.Body), `"unconfirmed":[]`)
		d.tell(func() { d.held, d.crewed = true, d.crewed || (confirmed && d.HeadTripsOnce()) })
	}
}

func (d *lateDay) release() {
	d.tell(func() { d.held, d.crewed = false, false })
	d.crews = slices.DeleteFunc(d.crews, func(crew string) bool {
		return d.call(d.random.IntN(2), "DELETE", d.Zone+"/hold?wait=3s&id="+crew, "").Code == ""
	})
}

// holdUp keeps a node's messages for some seconds, from an instant within a span.
func (d *lateDay) holdUp(id node.ID, within time.Duration) {
	from, lasts := time.Duration(d.random.Int64N(int64(within))), rig.Pick(d.random, 2*time.Second, 5*time.Second, time.Hour)
	d.T.Log(time.Now().Format(time.StampMilli), "holding up", id, "in", from, "for", lasts)
	if id.Role() == node.RoleOperator {
		d.stalled[id.Index()] = true
	}
	d.deliveries = append(d.deliveries, d.Network.HoldUpLater(id, from, lasts))
}

func (d *lateDay) deliver() {
	d.T.Log(time.Now().Format(time.StampMilli), "delivering")
	for _, deliver := range d.deliveries {
		deliver()
	}
	d.deliveries, d.stalled = nil, [2]bool{}
}

func (d *lateDay) sever(api int) {
	d.T.Log(time.Now().Format(time.StampMilli), "severing API", api)
	d.heals = append(d.heals, d.Sever(d.Network, node.Operator(api), d.Agents()...))
}

func (d *lateDay) mendAll() {
	d.deliver()
	for _, heal := range d.heals {
		heal()
	}
	d.heals = nil
	time.Sleep(3 * time.Second)
}

// requireReached requires that an order for fast trip was logged, or turned down by the zone itself.
func (d *lateDay) requireReached(a rig.Answer) {
	assert.NotContains(d.T, []reply.Code{reply.Superseded, reply.NotCertified}, a.Code, "a fast trip is skipped, with no later order: %s", a.Body)
}
