package orders_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// protectionDay is a day of orders in which the first feeder can be fed through a tie that its plan refuses.
// It holds every answer about that feeder's protection against the devices and the tie.
type protectionDay struct {
	*orderDay
	// now is the truth but for the groups, and past has it as it was sampled. The day's lock guards them.
	now  truth
	past []truth
}

type truth struct {
	at     time.Time
	groups []plan.Group
	// tied says that the tie is closed, and that both zones have saved that.
	tied             bool
	supplierRecloses bool
	// ordered says that some zone has long saved an order for the feeder, which nobody has tried to cancel.
	ordered bool
}

func (d *protectionDay) sample() {
	d.tell(func() {
		supplier := &d.Plan.Zones[1].Relays[0]
		d.now.at, d.now.groups = time.Now(), d.Groups()
		d.now.supplierRecloses = supplier.Settings(d.Relays[node.Relay(1, 0)].Group()).Recloses()
		d.past = append(d.past, d.now)
	})
}

func (d *protectionDay) watchTruth() (stop func()) {
	var watcher sync.WaitGroup
	done := make(chan struct{})
	watcher.Go(func() {
		for {
			d.sample()
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	return sync.OnceFunc(func() { close(done); watcher.Wait() })
}

// between lists the truths of a span.
func (d *protectionDay) between(from, to time.Time) (truths []truth) {
	d.tell(func() {
		first, _ := slices.BinarySearchFunc(d.past, from, func(t truth, at time.Time) int { return t.at.Compare(at) })
		for i := first; i < len(d.past) && !d.past[i].at.After(to); i++ {
			truths = append(truths, d.past[i])
		}
	})
	return truths
}

func (d *protectionDay) protects(t truth) bool {
	return !t.tied && slices.Equal(t.groups, d.InMode(plan.FastTrip))
}

// lists reports whether some lines have every section that truly recloses.
func (d *protectionDay) lists(lines *describe.Unprotected, t truth) bool {
	var sections []describe.Section
	if lines != nil {
		sections = lines.Sections
	}
	if t.tied {
		hides := func(s describe.Section) bool { return !s.Slow || (t.supplierRecloses && !s.Recloses) }
		opened := func(s describe.Section) bool { return s.Relay == d.Plan.Zones[0].Relays[0].Name }
		return len(sections) > 0 && !slices.ContainsFunc(sections, hides) && !slices.ContainsFunc(sections, opened)
	}
	for r, group := range t.groups {
		relay := &d.Plan.Zones[0].Relays[r]
		listed := slices.ContainsFunc(sections, func(s describe.Section) bool { return s.Relay == relay.Name && s.Recloses })
		if !relay.OnTie && relay.Settings(group).Recloses() && !listed && !d.mayBeTied(lines) {
			return false
		}
	}
	return true
}

// mayBeTied reports whether some lines are listed as fed through the tie, whose report or withdrawal may be on its way, and all as reclosing.
func (d *protectionDay) mayBeTied(lines *describe.Unprotected) bool {
	return lines != nil && strings.Contains(lines.Why, "F1-to-F2") && !slices.ContainsFunc(lines.Sections, func(s describe.Section) bool { return !s.Recloses })
}

// requireShown wants a live answer to have been true at some moment while it was asked for.
func (d *protectionDay) requireShown() {
	d.URL = rig.Pick(d.random, d.Urls[:]...)
	asked := time.Now()
	d.sample()
	answer := d.Call("GET", d.Zone+"?wait=300ms", "")
	d.sample()
	var zone describe.Zone
	require.NoError(d.T, json.Unmarshal(answer.Body, &zone))
	if zone.State != picture.Live || zone.Mode == nil {
		return
	}
	truths := d.between(asked, time.Now())
	require.True(d.T, *zone.Mode != plan.FastTrip || slices.ContainsFunc(truths, d.protects), "it is wrongly shown as protected: %+v", truths[0])
	listsAll := func(t truth) bool { return d.lists(zone.Unprotected, t) }
	require.True(d.T, *zone.OrderedMode != plan.FastTrip || slices.ContainsFunc(truths, listsAll), "lines are left out: %+v, with %+v", zone.Unprotected, truths[0])
}

// requireRecorded has every failure healed.
func (d *protectionDay) requireRecorded(from, to time.Time) {
	for _, p := range d.History(from, to)[0] {
		for _, t := range d.between(p.From, p.To.Add(-time.Nanosecond)) {
			require.True(d.T, p.Achieved != plan.FastTrip || d.protects(t), "the history wrongly has fast trip: %+v, with %+v", p, t)
			require.True(d.T, !t.ordered || p.Ordered == plan.FastTrip || p.Ordered == record.ModeUnknown, "the history hides an order: %+v", p)
		}
	}
}

func (d *protectionDay) watchFor(span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(span / 5) {
		d.requireShown()
	}
}

func (d *protectionDay) order() {
	a := d.send("PUT", pathOfDay(0), rig.Pick(d.random, rig.FastTrip, d.FirstOnly()))
	if a.Code == "" || slices.ContainsFunc(a.Refusal().Zones, func(z reply.Ordered) bool { return z.Epoch > 0 }) {
		d.watchFor(1100 * time.Millisecond) // the log dates it to its second
		d.tell(func() { d.now.ordered = !d.everCancelled[0] })
	}
}

// end keeps the order from counting until the failures have been mended, since its cancelling may wait at an API.
func (d *protectionDay) end() {
	d.tell(func() {
		d.now.ordered, d.everCancelled[0] = false, true
		for i := len(d.past) - 1; i >= 0 && time.Since(d.past[i].at) <= time.Second; i-- {
			d.past[i].ordered = false // its cancelling is dated to its second too
		}
	})
	if d.send("DELETE", pathOfDay(0), "").Code == "" && !slices.ContainsFunc(d.mends[:], func(mend func()) bool { return mend != nil }) {
		d.everCancelled[0] = false
	}
}

func (d *protectionDay) switchTheTie() {
	if !d.now.tied && d.send("PUT", rig.There+"?already=true", "").Code == "" {
		d.tell(func() { d.now.tied = true })
		return
	}
	d.tell(func() { d.now.tied = false })
	d.mendAll() // so that no report is left on its way
	d.URL = d.Urls[0]
	d.Must("DELETE", rig.There+rig.LongWait, "")
}

// turnRound orders fast trip again just as the head has gone back, and before its node has said so.
func (d *protectionDay) turnRound() {
	var cutter sync.WaitGroup
	heal := func() {}
	cutter.Go(func() {
		for end := time.Now().Add(time.Second); d.HeadTripsOnce() && time.Now().Before(end); {
			time.Sleep(100 * time.Microsecond)
		}
		heal = d.Network.Cut(node.Relay(0, 0))
	})
	d.URL = d.Urls[0]
	d.tell(func() { d.now.ordered = false })
	d.Call("PUT", d.Zone+"/mode?wait=30ms", rig.Normal)
	cutter.Wait()
	d.Call("PUT", d.Zone+"/mode?wait=30ms", rig.FastTrip)
	d.watchFor(200 * time.Millisecond)
	heal()
}

// missTheOrder has no API reach the feeder while it is given, and perhaps until it is cancelled.
func (d *protectionDay) missTheOrder() {
	d.mendAll()
	d.end()
	d.Sever(d.Network, node.Operator(0), d.Agents()...)
	heal := d.Sever(d.Network, node.Operator(1), d.Agents()...)
	time.Sleep(2 * time.Second)
	d.order()
	d.watchFor(3 * time.Second)
	if d.random.IntN(2) == 0 {
		d.end()
	}
	heal()
	time.Sleep(3 * time.Second)
}

// plainly has a deed start from a fast trip with no id, and ends that.
func (d *protectionDay) plainly(deed func()) {
	d.mendAll()
	d.end()
	d.URL = d.Urls[0]
	d.Call("PUT", d.Zone+"/mode?wait=5s", rig.FastTrip)
	deed()
	d.Call("PUT", d.Zone+"/mode?wait=5s", rig.Normal)
}

// `go test ./internal/systemtest/orders -run ADayOfProtection -orders.seeds 1000` holds the mode, the unprotected lines and the history
// against the devices and a tie, amid orders, holds and failures.
func TestADayOfProtection(t *testing.T) {
	t.Parallel()
	for i := range sweeptest.Size(*orderSeeds, 1) {
		seed := uint64(*firstOrderSeed + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) { playProtection(t, w, seed) })
		})
	}
}

func playProtection(t *testing.T, w host.World, seed uint64) {
	links := rig.NewNetwork(w)
	running := rig.DeployedOn(t, links, rig.WithModes, func(p *plan.Plan, inv *inventory.Inventory) {
		rig.AddSecondAPI(p, inv)
		rig.RefusingTheTie(t)(p, inv)
	}).Run()
	d := &protectionDay{orderDay: &orderDay{TwoAPIs: rig.BothAPIs(running, links), random: rand.New(rand.NewPCG(seed, 1)), tried: []int{0, 1}}}
	d.SwitchesAreHome()
	stop, began := d.watchTruth(), time.Now()
	defer stop()
	deeds := []func(){
		d.order, d.order, d.order, d.end, d.switchTheTie, d.switchTheTie, d.missTheOrder, d.hold, d.release, d.release, d.mendAll,
		func() { d.plainly(d.turnRound) }, func() { d.toggle(d.random.IntN(wrongClock)) },
	}
	for time.Since(began) < halfADay {
		rig.Pick(d.random, deeds...)()
		d.watchFor(rig.Pick(d.random, 50*time.Millisecond, time.Second))
	}
	ended := time.Now()
	d.mendAll()
	stop()
	time.Sleep(15 * time.Second)
	d.URL = d.Urls[0]
	d.requireRecorded(began, ended)
}
