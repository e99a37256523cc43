package orders_test

import (
	"fmt"
	"net/url"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// This file has what else people do in a day of orders.

const dayWaiver, dayTie = "/v1/orders/waiver?by=Ada", "/v1/transfers/F2-to-F1?by=Ada"

// meddle has another person try to cancel an order.
func (d *orderDay) meddle(id int) {
	a := d.try(dayRequest{"DELETE", fmt.Sprintf("/v1/orders/day-%d?by=Bob", id), "", time.Now()})
	require.True(d.T, d.everCancelled[id] || a.Code != "", "Bob has cancelled Ada's order")
}

func (d *orderDay) waive() {
	if !d.waived {
		d.tell(func() { d.waived = true })
		d.send("PUT", dayWaiver, fmt.Sprintf(`{"mode": "normal", "zones": [%q], "for_rollout": true}`, d.Plan.Zones[0].Name))
	} else if d.send("DELETE", dayWaiver, "").Code == "" {
		d.tell(func() { d.waived = false; d.forgetTheKept() })
	}
}

func (d *orderDay) tie() {
	if d.tied {
		d.tied = d.send("DELETE", dayTie, "").Code != ""
		return
	}
	d.tied = true
	d.send("PUT", dayTie, "")
}

// tidy ends any waiver and tie, once nothing fails.
func (d *orderDay) tidy() {
	for tries := 0; d.waived || d.tied; tries++ {
		require.Less(d.T, tries, 20)
		time.Sleep(5 * time.Second)
		if d.tied {
			d.tie()
			continue
		}
		d.Call("DELETE", dayWaiver+"&wait=30s", "")
		d.tell(func() { d.waived = false })
	}
}

// restoreFirst puts the first feeder's log back, and then clears all orders and holds.
func (d *orderDay) restoreFirst(restore func(func(node.ID) bool)) {
	d.T.Log("restore")
	if d.random.IntN(2) == 0 { // no other log can give this order back
		d.Must("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip)
		d.cancel(0)
		d.cancel(1)
	}
	protected := d.TripsFast()
	restore(func(id node.ID) bool { return id.Role() == node.RoleAgent && id.Zone() == 1 })
	d.TwoAPIs = rig.BothAPIs(d.Cluster, d.Network)
	d.restoredAt = time.Now()
	d.BeginRestored()
	d.Throughout(5*time.Second, "fast trip under lost-log", func() bool { return d.TripsFast() || !protected })
	for id := range d.told {
		for _, order := range d.StandingOrders() {
			d.Call("DELETE", pathOfDay(id)+"&given_at="+order.GivenAt.Format(time.RFC3339), "")
		}
	}
	for _, zone := range d.Plan.Zones {
		path := "/v1/zones/" + url.PathEscape(zone.Name)
		for _, hold := range rig.Decoded[describe.Zone](d.Cluster, "GET", path, "").HoldList {
			d.Must("DELETE", path+"/hold?wait=30s&id="+hold.ID, "")
		}
	}
	d.Must("PUT", "/v1/mode"+rig.LongWait, rig.Normal)
	d.told, d.everCancelled, d.held, d.crewed, d.crews = [2]toldOfID{}, [2]bool{true, true}, false, false, nil
}
