package api_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// twoAPIs is a running cluster whose own requests go to the second.
type twoAPIs struct {
	*cluster
	network *network
	urls    [2]string
}

func addSecondAPI(_ *plan.Plan, inv *inventory.Inventory) {
	address, _, _ := net.SplitHostPort(inv.APIs[0].Listen)
	inv.APIs[0].Listen = address + ":6470"
	inv.APIs = append(inv.APIs, &inventory.API{Machine: "depot", Listen: address + ":6471"})
}

func withSecondAPI(w host.World) *network {
	n := newNetwork(w)
	n.secondAPI = true
	return n
}

func runningTwo(t *testing.T, w host.World, utility func() (*grid.Grid, *plan.Plan)) *twoAPIs {
	n := withSecondAPI(w)
	return bothAPIs(deployedOn(t, n, utility, nil).run(), n)
}

func bothAPIs(running *cluster, n *network) *twoAPIs {
	c := &twoAPIs{cluster: running, network: n}
	c.network.spoil(time.Millisecond, 2*time.Millisecond, 0)
	for i := range c.urls {
		c.urls[i] = c.nodes[node.Operator(i)].API.URL()
	}
	c.url = c.urls[1]
	time.Sleep(time.Second)
	return c
}

func (c *twoAPIs) client(urls ...string) *api.Client {
	client, err := api.NewClient(strings.Join(urls, ","), c.tokens[api.Operate], "")
	require.NoError(c.t, err)
	return client
}

// order is a request, whose body may be nil.
type order struct {
	method, path string
	body         any
}

func (o order) through(client *api.Client) control.Code {
	answer, err := client.Do(context.Background(), o.method, o.path, o.body)
	if err == nil {
		err = answer.Close()
	}
	if refusal, ok := errors.AsType[*control.Refusal](err); ok {
		return refusal.Code
	} else if err != nil {
		return control.Code(err.Error())
	}
	return ""
}

func (o order) meanwhile(client *api.Client) <-chan control.Code {
	code := make(chan control.Code, 1)
	go func() { code <- o.through(client) }()
	return code
}

func (c *twoAPIs) mode(name string) order {
	return order{"PUT", c.zone + "/mode?wait=20s", map[string]string{"mode": name}}
}

func (c *twoAPIs) status(output float64) order {
	return order{"PUT", c.site + "/status?wait=20s", map[string]any{"connected": true, "output": output}}
}

func (c *twoAPIs) output() float64 {
	return decoded[control.Standing](c.cluster, "GET", c.site, "").Output
}

func (c *twoAPIs) shown() control.Zone { return decoded[control.Zone](c.cluster, "GET", c.zone, "") }

func (c *twoAPIs) reboot(id node.ID) {
	c.stops[id]()
	c.start(id)
}

func TestAClientMayGoFromOneAPIToTheOtherAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		clients := []*api.Client{c.client(c.urls[0]), c.client(c.urls[1])}
		for i := range 8 {
			mode, share := []string{plan.FastTrip, plan.Normal}[i%2], float64(i+1)/10
			require.Empty(t, c.mode(mode).through(clients[i%2]))
			require.Empty(t, c.status(share).through(clients[i%2]))
			require.Equal(t, mode, *c.shown().Mode)
			require.InDelta(t, share, c.output(), 0)
			time.Sleep(time.Duration(i/4) * time.Minute) // and with an old ticket
		}
	})
}

// The first API is cut off from the nodes while it has an order, and the opposite is then given at the second.
//
// An order that was given up at one API never undoes one that was given since at another, whatever their clocks say. Two that
// are given within 2 s, while both clients wait, may take effect in either order. One that has waited longer gets `superseded`
// if another API's may have come meanwhile.
//
//reference:requests The sequence of orders
func TestAnOrderThatWaitsAtOneAPIUndoesNoLaterOneAtAnother(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		first, second := c.client(c.urls[0]), c.client(c.urls[1])
		cross := func(earlier, later order, between func()) {
			heal := c.network.cut(node.Operator(0))
			code := earlier.meanwhile(first)
			time.Sleep(3 * time.Second)
			require.Empty(t, later.through(second))
			between()
			time.Sleep(time.Second)
			heal()
			require.Equal(t, control.Superseded, <-code, earlier.path)
		}
		election := func() { c.reboot(c.leader()) }

		cross(c.mode(plan.Normal), c.mode(plan.FastTrip), election)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())

		hold := order{"PUT", c.zone + "/hold?id=job&by=ann", nil}
		require.Empty(t, hold.through(first))
		cross(order{"DELETE", c.zone + "/hold?by=ann&wait=20s", nil}, hold, election)
		require.True(t, *c.shown().Held, "the hold stood already, and its crew was told so")

		cross(c.status(0.2), c.status(0.9), func() {})
		require.InDelta(t, 0.9, c.output(), 0)
		cross(c.status(0.2), c.status(0.8), func() { c.reboot(node.Site(0)) })
		require.False(t, decoded[control.Standing](c.cluster, "GET", c.site, "").Known)
	})
}

// opposites has an earlier and a later body, by path.
func (c *twoAPIs) opposites() map[string][2]string {
	return map[string][2]string{c.zone + "/mode": {normal, fastTrip}, c.site + "/status": {output(0.2), output(0.9)}}
}

func (c *twoAPIs) requireTheLaterOnes() {
	require.Equal(c.t, c.inMode(plan.FastTrip), c.groups())
	require.InDelta(c.t, 0.9, c.output(), 0)
}

// An order that is repeated with the same `Epochrelay-Order` takes effect once. A zone knows its last 32 orders of each kind by
// that text, and a site's node its last 256 until it restarts.
//
//reference:requests The sequence of orders
func TestAnOrderThatIsRepeatedAtAnotherAPITakesEffectOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		for path, bodies := range c.opposites() {
			c.url = c.urls[0]
			require.Empty(t, c.call("PUT", path, bodies[0], "Epochrelay-Order", "first").code)
			c.must("PUT", path, bodies[1])
			c.url = c.urls[1]
			require.Equal(t, control.Superseded, c.call("PUT", path, bodies[0], "Epochrelay-Order", "first").code)
		}
		c.requireTheLaterOnes()
		for _, c.url = range c.urls {
			require.Empty(t, c.call("PUT", c.zone+"/hold", "", "Epochrelay-Order", "first").code)
		}
		require.Equal(t, 1, c.shown().Holds)
	})
}

func TestAFeederTakesOneTransferAtATimeFromTwoAPIs(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		paths := []string{there, back}
		const rounds = 15
		var took time.Duration
		for range rounds {
			var both sync.WaitGroup
			codes, asked := make([]control.Code, 2), time.Now()
			for i, path := range paths {
				both.Go(func() { codes[i] = order{"PUT", path + longWait, nil}.through(c.client(c.urls[i])) })
			}
			both.Wait()
			took += time.Since(asked)
			require.ElementsMatch(t, []control.Code{"", control.TransferConflict}, codes)
			require.False(t, decoded[control.Standing](c.cluster, "GET", paths[1-slices.Index(codes, "")], "").Connected)
			c.must("DELETE", paths[slices.Index(codes, "")], "")
			time.Sleep(time.Second)
		}
		require.Less(t, took/rounds, 300*time.Millisecond, "they do not go on overtaking each other")
	})
}

func TestAPassThatAnotherAPIHasLoggedIsNoSignOfAnOldLog(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		relay := node.Relay(0, 1)
		path := "/v1/relays/" + url.PathEscape(c.nodes[relay].Node.Config.Name)
		c.must("DELETE", path+"/pass", "")
		time.Sleep(time.Second)
		heal := c.network.cut(node.Operator(0))
		c.commission(relay)
		c.reboot(c.leader())
		time.Sleep(2 * time.Second)
		heal()
		time.Sleep(2 * time.Second)
		require.False(t, *c.shown().Held)
		require.Contains(t, string(c.must("GET", path, "")), fmt.Sprintf("%016x", c.nodes[relay].Node.Config.Pass()))
	})
}

func (c *twoAPIs) silenceTheFirst() {
	c.stops[node.Operator(0)]()
	mute, err := c.world.Listen("tcp", strings.TrimPrefix(c.urls[0], "http://"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = mute.Close() })
}

// `ctl` uses the first of its APIs. It goes to another at once if the connection is refused, within a second if the API is
// silent, and within 2 s if that hears no zone. `ctl events` ends then, and must be started again.
//
//reference:requests The sequence of orders
func TestAClientGoesOnWithinTwoSecondsOfLosingItsAPI(t *testing.T) {
	for name, lose := range map[string]func(*twoAPIs){
		"stopped":                func(c *twoAPIs) { c.stops[node.Operator(0)]() },
		"cut off from the zones": func(c *twoAPIs) { c.network.cut(node.Operator(0)) },
		"silent":                 (*twoAPIs).silenceTheFirst,
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := runningTwo(t, w, withModes)
				old := c.client(c.urls[:]...)
				require.Empty(t, c.status(0.5).through(old))
				lose(c)
				for i, client := range []*api.Client{old, c.client(c.urls[:]...)} {
					mode, given := []string{plan.FastTrip, plan.Normal}[i], time.Now()
					require.Empty(t, c.mode(mode).through(client))
					t.Log(time.Since(given))
					require.Less(t, time.Since(given), 2*time.Second)
					require.Equal(t, mode, *c.shown().Mode)
				}
			})
		})
	}
}

// Each step is checked at every API, and from step 2 each must have had its folder. If one is down, name it with `--unheard`,
// and keep it stopped until it has the newest folder.
//
//reference:rollout What each step checks
func TestARolloutBindsEveryAPIAndIsCheckedAtEach(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := &amender{scratch: t.TempDir()}
		a.cluster = deployedOn(t, w, withModes, func(p *plan.Plan, used *inventory.Inventory) {
			addSecondAPI(p, used)
			a.inv = used
		}).run()
		a.dir = filepath.Dir(filepath.Dir(a.folder))
		second := node.Operator(1)
		urls := []string{a.nodes[operator].API.URL(), a.nodes[second].API.URL()}
		g, _ := withModes()
		tie := slices.IndexFunc(a.plan.Sites, func(s plan.Site) bool { return s.Name == a.switchOf(plan.Restoration) })
		a.beginByHand(g, func(p *plan.Plan) { changeSite(t, p, tie, func(s *plan.Site) { s.Refused = "no settings cover it" }) })
		a.url = urls[0]
		require.Contains(t, a.next(2, "--wait", "10s"), "the API o1 does not answer")
		a.url = strings.Join(urls, ",")
		progress := filepath.Join(a.deployment.Folder("depot"), "rollout.progress")
		uncopied, err := os.ReadFile(progress)
		require.NoError(t, err)
		a.next(0, "--wait", "30s")
		for _, a.url = range urls {
			require.Equal(t, control.ModeRefused, a.call("PUT", "/v1/mode", fastTrip).code)
		}

		a.restart(node.Site(tie))
		a.url = strings.Join(urls, ",")
		require.NoError(t, os.WriteFile(progress, uncopied, 0o600))
		require.Contains(t, a.next(2, "--wait", "30s"), "the API o1 does not know that a step has been taken")
		a.stop(second)
		require.Contains(t, a.next(0, "--unheard", "o1"), "o1")
	})
}

// A zone's log remembers the topic and the epoch of each API's orders. An order says which of those epochs its API had seen at
// an instant when the client still wanted it. If the zone refuses it, the API may prove that its client still waits, and send
// it again.
//
//reference:protocol Orders from several APIs
func TestAnOrderThatTheNetworkHeldUndoesNoLaterOneAtAnotherAPI(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		for path, bodies := range c.opposites() {
			c.url = c.urls[0]
			old := c.ticket()
			time.Sleep(3 * time.Second)
			c.url = c.urls[1]
			c.must("PUT", path, bodies[1])
			c.url = c.urls[0]
			require.Equal(t, control.Late, c.call("PUT", path, bodies[0], "Epochrelay-Ticket", old).code)
		}
		c.requireTheLaterOnes()
	})
}

// With several APIs, a request that has waited over 2 s for a site's node to restart must be given again. At switchgear,
// it may still call off a move that has not begun, whichever API ordered that.
//
//reference:requests The sequence of orders
func TestWithTwoAPIsAWithdrawalFromBeforeARestartStillCallsOffALoggedOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) { holdUpWithdrawal(t, withSecondAPI(w)) })
}

// A site's node has no log. It compares the instant at which the client still wanted a request with the time of the other API's
// last request, or of its own start.
//
//reference:protocol Orders from several APIs
func TestWithTwoAPIsAnOrderFromBeforeARestartMovesNoSwitchgear(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, withSecondAPI(w), plan.Restoration, gateway.Modbus)
		old := g.ticket()
		g.stops[g.id]()
		time.Sleep(time.Second)
		g.start(g.id)
		time.Sleep(5 * time.Second)
		require.Equal(t, control.Late, g.call("PUT", g.path, "", "Epochrelay-Ticket", old, "Epochrelay-Given", "6000").code)
		g.made()
		g.must("PUT", g.path+longWait, "")
		g.made("open", "away")
	})
}
