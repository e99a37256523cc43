package orders_test

import (
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// This file draws what a day of late words is made of.

const despite = "&despite_holds=true"

func (d *lateDay) anyAPI() int { return d.random.IntN(2) }

func (d *lateDay) anyNode() node.ID {
	return rig.Pick(d.random, node.Operator(d.anyAPI()), rig.Pick(d.random, d.Agents()...), rig.Pick(d.random, firstRelays(d.Cluster)...))
}

func (d *lateDay) anyMode() string {
	return rig.Pick(d.random, plan.Normal, plan.Normal, plan.FastTrip, plan.FastTrip, rig.OwnMode)
}

// habits returns each deed as often as it is likely, as those of a day of orders do.
func (d *lateDay) habits() (deeds []func()) {
	add := func(weight int, deed func()) { deeds = append(deeds, slices.Repeat([]func(){deed}, weight)...) }
	some := func(weight int, deed func()) { add(weight*rig.Pick(d.random, 0, 1, 3), deed) }
	add(6, func() { d.order(d.anyAPI(), d.anyMode(), "") })
	some(2, func() { d.order(d.anyAPI(), d.anyMode(), despite) })
	some(2, func() { d.stand(d.anyAPI(), shortOrder) })
	some(2, func() { d.hold(d.anyAPI()) })
	some(1, d.release)
	some(2, d.twoAtOnce)
	some(2, func() { d.holdUp(d.anyNode(), time.Second) })
	some(1, func() { d.sever(d.anyAPI()) })
	some(1, d.restartAgents)
	add(1, d.deliver)
	add(2, d.mendAll)
	some(2, d.giveUpAnOrder)
	some(1, d.replaceAnOrder)
	some(1, d.orderAmidHolds)
	return deeds
}

func (d *lateDay) restartAgents() {
	d.T.Log(time.Now().Format(time.StampMilli), "restarting the agents")
	d.Without(d.Agents()...)()
}

// twoAtOnce gives two orders in one tick, which may take effect in either sequence.
func (d *lateDay) twoAtOnce() {
	d.tell(func() { d.plainFast = false })
	var clients sync.WaitGroup
	for _, mode := range []string{plan.FastTrip, rig.Pick(d.random, plan.Normal, rig.OwnMode)} {
		api := d.anyAPI()
		clients.Go(func() { d.call(api, "PUT", d.Zone+"/mode?wait=2s", `{"mode": "`+mode+`"}`) })
	}
	clients.Wait()
}

// giveUpAnOrder has an API's messages held up in the middle of an order for normal, which is then taken back at the other.
func (d *lateDay) giveUpAnOrder() {
	api := d.anyAPI()
	d.mendAll()
	d.order(api, plan.FastTrip, "")
	d.hold(api)
	d.Network.Lag.Store(node.Operator(api), 200*time.Millisecond)
	overrides := d.random.IntN(3) > 0
	if overrides {
		d.holdUp(node.Operator(api), 600*time.Millisecond)
		d.order(api, plan.Normal, despite)
	} else {
		d.holdUp(node.Operator(api), time.Millisecond)
		time.Sleep(time.Millisecond)
		d.order(api, plan.Normal, "")
	}
	d.Network.Lag.Delete(node.Operator(api))
	if overrides {
		d.order(1-api, plan.FastTrip, "")
		d.order(1-api, plan.Normal, "")
	} else {
		d.stand(1-api, 2*time.Second)
		d.release()
		time.Sleep(4 * time.Second)
	}
	d.mendAll()
}

// replaceAnOrder has one API's messages held up after an election, and the other cut off as it is given the next order.
func (d *lateDay) replaceAnOrder() {
	api := d.anyAPI()
	d.mendAll()
	d.release()
	d.order(api, plan.Normal, "")
	d.stand(api, shortOrder)
	end := d.standsUntil
	d.restartAgents()
	d.holdUp(node.Operator(api), 2*time.Second)
	time.Sleep(rig.Pick(d.random, 0, 4*time.Second))
	d.sever(1 - api)
	time.Sleep(2 * time.Second)
	d.sever(api)
	d.stand(1-api, 2*shortOrder)
	time.Sleep(time.Until(end) + time.Second)
	d.mendAll()
}

// orderAmidHolds has an order for fast trip wait behind a hold, while another feeder is released.
func (d *lateDay) orderAmidHolds() {
	api := d.anyAPI()
	d.mendAll()
	deliver := d.Network.HoldUp(node.Operator(api))
	var clients sync.WaitGroup
	first, elsewhere := d.newCrew()+"&wait=20s", "/v1/zones/F2/hold?wait=20s&by=Bo&id=elsewhere"
	for _, deed := range []func(){
		func() { d.call(api, "PUT", first, "") },
		func() { d.requireReached(d.call(api, "PUT", d.Zone+"/mode?wait=20s", rig.FastTrip)) },
		func() { d.call(api, "DELETE", elsewhere, "") },
	} {
		clients.Go(deed)
		time.Sleep(rig.Pick(d.random, time.Millisecond, 100*time.Millisecond))
	}
	time.Sleep(rig.Pick(d.random, time.Second, 3*time.Second))
	deliver()
	clients.Wait()
}
