package rig

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// WatchReclosing fails the test if any device but a tie's recloses, until it is stopped.
func (c *Cluster) WatchReclosing() (stop func()) {
	var watcher sync.WaitGroup
	done := make(chan struct{})
	watcher.Go(func() {
		for {
			for id, device := range c.Relays {
				relay := &c.Plan.Zones[id.Zone()].Relays[id.Index()]
				assert.True(c.T, relay.OnTie || !relay.Settings(device.Group()).Recloses(), relay.Name)
			}
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	return sync.OnceFunc(func() { close(done); watcher.Wait() })
}

func (c *Cluster) SwitchesAreHome() {
	for _, site := range c.Plan.Sites {
		if site.Transfer {
			c.Call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?already=true", "")
		}
	}
}

func (c *Cluster) Alarmed(text string) bool {
	return slices.ContainsFunc(Decoded[describe.Zone](c, "GET", c.Zone, "").Attention, func(n reply.Notice) bool {
		return n.Severity == "alarm" && strings.Contains(n.Text, text)
	})
}

// RestartedOnAnOrder stops a gateway whose request is logged and unused, and gives a withdrawal that waits for it.
func RestartedOnAnOrder(t *testing.T, w host.World) (g *Geared, withdrawal <-chan reply.Code) {
	g = RunningGeared(t, w, plan.Restoration, gateway.Modbus)
	thaw := g.Freeze(g.MoverOf(g.Plan.Sites[g.ID.Index()].Name))
	require.Equal(t, reply.NotPermitted, g.Call("PUT", g.Path+"?wait=700ms", "").Code)
	g.Stops[g.ID]()
	thaw()
	return g, g.Waiting("DELETE", g.Path+LongWait, "")
}

func HoldUpWithdrawal(t *testing.T, n *Network) {
	g, withdrawal := RestartedOnAnOrder(t, n)
	time.AfterFunc(10*time.Second, g.Sever(n, node.Operator(0), g.ID))
	g.Start(g.ID)
	require.Empty(t, <-withdrawal)
	g.Made()
}

func (c *Cluster) NodeOfSwitch(name string) node.ID {
	return node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == name }))
}

// PartFromItsZone cuts a node off from the first feeder's agents.
func (c *Cluster) PartFromItsZone(n *Network, id node.ID) (heal func()) {
	var heals []func()
	for _, agent := range c.Agents() {
		heals = append(heals, c.Sever(n, agent, id))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func (c *Cluster) HoldComesAndGoes() {
	c.Must("PUT", c.Zone+"/hold?id=crew", "")
	c.Must("DELETE", c.Zone+"/hold?id=crew", "")
}

func (c *Cluster) FastTripComesAndGoes() {
	c.Must("PUT", c.Zone+"/mode"+LongWait, FastTrip)
	c.Must("PUT", c.Zone+"/mode"+LongWait, Normal)
}

// ForgetsOrders has the first feeder's log drop every note that it may.
func (c *Cluster) ForgetsOrders() {
	for i := range ledger.KeptPast + 2 {
		hold := fmt.Sprint(c.Site, "/hold?id=job-", i)
		c.Must("PUT", hold, "")
		c.Must("DELETE", hold, "")
	}
}

// Repeatable returns what tries one request, with its key and its true date.
func (c *Cluster) Repeatable(method, path string) func() reply.Code {
	given := time.Now()
	return func() reply.Code {
		return c.Call(method, path, "", "Epochrelay-Ticket", c.Ticket(), "Epochrelay-Order", given.String(), "Epochrelay-Given", fmt.Sprint(-time.Since(given).Milliseconds())).Code
	}
}

// WithdrawalWaits closes the tie, and withdraws it while a relay keeps it in a position.
func (g *Geared) WithdrawalWaits(at string) (mend func()) {
	g.Must("PUT", g.Path+LongWait, "")
	mover := g.MoverOf(g.Name)
	if at == "away" {
		mend = g.Freeze(mover)
		time.Sleep(5 * time.Second)
	} else {
		g.Cluster.Turn(mover, "pickup on")
		mend = func() { g.Cluster.Turn(mover, "pickup off") }
	}
	require.Equal(g.T, reply.NotPermitted, g.Call("DELETE", g.Path+"?wait=1s", "").Code)
	require.Equal(g.T, at, g.Gear.Position())
	return mend
}
