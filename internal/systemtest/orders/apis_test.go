package orders_test

import (
	"fmt"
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
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func status(c *rig.TwoAPIs, output float64) rig.Order {
	return rig.Order{Method: "PUT", Path: c.Site + "/status?wait=20s", Body: map[string]any{"connected": true, "output": output}}
}

func reboot(c *rig.TwoAPIs, id node.ID) {
	c.Stops[id]()
	c.Start(id)
}

func TestAClientMayGoFromOneAPIToTheOtherAtOnce(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		clients := []*api.Client{c.Client(c.Urls[0]), c.Client(c.Urls[1])}
		for i := range 8 {
			mode, share := []string{plan.FastTrip, plan.Normal}[i%2], float64(i+1)/10
			require.Empty(t, c.Mode(mode).Through(clients[i%2]))
			require.Empty(t, status(c, share).Through(clients[i%2]))
			require.Equal(t, mode, *c.Shown().Mode)
			require.InDelta(t, share, c.Output(), 0)
			time.Sleep(time.Duration(i/4) * time.Minute) // and with an old ticket
		}
	})
}

// The first API is cut off from the nodes while it has an order, and the opposite is then given at the second.
//
// An order that was given up at one API never undoes one that was given since at another, whatever their clocks say. Two that
// are given within 2 s, while both clients wait, may take effect in either order. One that has waited longer gets `superseded`
// if another API's may have come meanwhile.
func TestAnOrderThatWaitsAtOneAPIUndoesNoLaterOneAtAnother(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		first, second := c.Client(c.Urls[0]), c.Client(c.Urls[1])
		cross := func(earlier, later rig.Order, between func()) {
			heal := c.Network.Cut(node.Operator(0))
			code := earlier.Meanwhile(first)
			time.Sleep(3 * time.Second)
			require.Empty(t, later.Through(second))
			between()
			time.Sleep(time.Second)
			heal()
			require.Equal(t, reply.Superseded, <-code, earlier.Path)
		}
		election := func() { reboot(c, c.Leader()) }

		cross(c.Mode(plan.Normal), c.Mode(plan.FastTrip), election)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())

		hold := rig.Order{Method: "PUT", Path: c.Zone + "/hold?id=job&by=ann", Body: nil}
		require.Empty(t, hold.Through(first))
		cross(rig.Order{Method: "DELETE", Path: c.Zone + "/hold?by=ann&wait=20s", Body: nil}, hold, election)
		require.True(t, *c.Shown().Held, "the hold stood already, and its crew was told so")

		cross(status(c, 0.2), status(c, 0.9), func() {})
		require.InDelta(t, 0.9, c.Output(), 0)
		cross(status(c, 0.2), status(c, 0.8), func() { reboot(c, node.Site(0)) })
		require.False(t, rig.Decoded[sites.Standing](c.Cluster, "GET", c.Site, "").Known)
	})
}

// opposites has an earlier and a later body, by path.
func opposites(c *rig.TwoAPIs) map[string][2]string {
	return map[string][2]string{c.Zone + "/mode": {rig.Normal, rig.FastTrip}, c.Site + "/status": {output(0.2), output(0.9)}}
}

func requireTheLaterOnes(c *rig.TwoAPIs) {
	require.Equal(c.T, c.InMode(plan.FastTrip), c.Groups())
	require.InDelta(c.T, 0.9, c.Output(), 0)
}

// An order that is repeated with the same `Epochrelay-Order` takes effect once. A zone knows its last 32 orders of each kind by
// that text, and a site's node its last 256 until it restarts.
func TestAnOrderThatIsRepeatedAtAnotherAPITakesEffectOnce(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		for path, bodies := range opposites(c) {
			c.URL = c.Urls[0]
			require.Empty(t, c.Call("PUT", path, bodies[0], "Epochrelay-Order", "first").Code)
			c.Must("PUT", path, bodies[1])
			c.URL = c.Urls[1]
			require.Equal(t, reply.Superseded, c.Call("PUT", path, bodies[0], "Epochrelay-Order", "first").Code)
		}
		requireTheLaterOnes(c)
		for _, c.URL = range c.Urls {
			require.Empty(t, c.Call("PUT", c.Zone+"/hold", "", "Epochrelay-Order", "first").Code)
		}
		require.Equal(t, 1, c.Shown().Holds)
	})
}

func TestAFeederTakesOneTransferAtATimeFromTwoAPIs(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		paths := []string{rig.There, rig.Back}
		const rounds = 15
		var took time.Duration
		for range rounds {
			var both sync.WaitGroup
			codes, asked := make([]reply.Code, 2), time.Now()
			for i, path := range paths {
				both.Go(func() {
					codes[i] = rig.Order{Method: "PUT", Path: path + rig.LongWait, Body: nil}.Through(c.Client(c.Urls[i]))
				})
			}
			both.Wait()
			took += time.Since(asked)
			require.ElementsMatch(t, []reply.Code{"", reply.TransferConflict}, codes)
			require.False(t, rig.Decoded[sites.Standing](c.Cluster, "GET", paths[1-slices.Index(codes, "")], "").Connected)
			c.Must("DELETE", paths[slices.Index(codes, "")], "")
			time.Sleep(time.Second)
		}
		require.Less(t, took/rounds, 300*time.Millisecond, "they do not go on overtaking each other")
	})
}

func TestAPassThatAnotherAPIHasLoggedIsNoSignOfAnOldLog(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		relay := node.Relay(0, 1)
		path := "/v1/relays/" + url.PathEscape(c.Nodes[relay].Node.Config.Name)
		c.Must("DELETE", path+"/pass", "")
		time.Sleep(time.Second)
		heal := c.Network.Cut(node.Operator(0))
		c.Commission(relay)
		reboot(c, c.Leader())
		time.Sleep(2 * time.Second)
		heal()
		time.Sleep(2 * time.Second)
		require.False(t, *c.Shown().Held)
		require.Contains(t, string(c.Must("GET", path, "")), fmt.Sprintf("%016x", c.Nodes[relay].Node.Config.Pass()))
	})
}

// `ctl` uses the first of its APIs. It goes to another at once if the connection is refused, within a second if the API is
// silent, and within 2 s if that hears no zone. `ctl events` ends then, and must be started again.
func TestAClientGoesOnWithinTwoSecondsOfLosingItsAPI(t *testing.T) {
	for name, lose := range map[string]func(*rig.TwoAPIs){
		"stopped":                func(c *rig.TwoAPIs) { c.Stops[node.Operator(0)]() },
		"cut off from the zones": func(c *rig.TwoAPIs) { c.Network.Cut(node.Operator(0)) },
		"silent":                 (*rig.TwoAPIs).SilenceTheFirst,
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningTwo(t, w, rig.WithModes)
				old := c.Client(c.Urls[:]...)
				require.Empty(t, status(c, 0.5).Through(old))
				lose(c)
				for i, client := range []*api.Client{old, c.Client(c.Urls[:]...)} {
					mode, given := []string{plan.FastTrip, plan.Normal}[i], time.Now()
					require.Empty(t, c.Mode(mode).Through(client))
					t.Log(time.Since(given))
					require.Less(t, time.Since(given), 2*time.Second)
					require.Equal(t, mode, *c.Shown().Mode)
				}
			})
		})
	}
}

// Each step is checked at every API, and from step 2 each must have had its folder. If one is down, name it with `--unheard`,
// and keep it stopped until it has the newest folder.
func TestARolloutBindsEveryAPIAndIsCheckedAtEach(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := &rig.Amender{Scratch: t.TempDir()}
		a.Cluster = rig.DeployedOn(t, w, rig.WithModes, func(p *plan.Plan, used *inventory.Inventory) {
			rig.AddSecondAPI(p, used)
			a.Inv = used
		}).Run()
		a.Dir = filepath.Dir(filepath.Dir(a.Folder))
		second := node.Operator(1)
		urls := []string{a.Nodes[rig.Operator].API.URL(), a.Nodes[second].API.URL()}
		g, _ := rig.WithModes()
		tie := slices.IndexFunc(a.Plan.Sites, func(s plan.Site) bool { return s.Name == a.SwitchOf(plan.Restoration) })
		a.BeginByHand(g, func(p *plan.Plan) {
			rig.ChangeSite(t, p, tie, func(s *plan.Site) { s.Refused = "no settings cover it" })
		})
		a.URL = urls[0]
		require.Contains(t, a.Next(2, "--wait", "10s"), "the API o1 does not answer")
		a.URL = strings.Join(urls, ",")
		progress := filepath.Join(a.Deployment.Folder("depot"), "rollout.progress")
		uncopied, err := os.ReadFile(progress)
		require.NoError(t, err)
		a.Next(0, "--wait", "30s")
		for _, a.URL = range urls {
			require.Equal(t, reply.ModeRefused, a.Call("PUT", "/v1/mode", rig.FastTrip).Code)
		}

		a.Restart(node.Site(tie))
		a.URL = strings.Join(urls, ",")
		require.NoError(t, os.WriteFile(progress, uncopied, 0o600))
		require.Contains(t, a.Next(2, "--wait", "30s"), "the API o1 does not know that a step has been taken")
		a.Stop(second)
		require.Contains(t, a.Next(0, "--unheard", "o1"), "o1")
	})
}

// A zone's log remembers the topic and the epoch of each API's orders. An order says which of those epochs its API had seen at
// an instant when the client still wanted it. If the zone refuses it, the API may prove that its client still waits, and send
// it again.
func TestAnOrderThatTheNetworkHeldUndoesNoLaterOneAtAnotherAPI(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		for path, bodies := range opposites(c) {
			c.URL = c.Urls[0]
			old := c.Ticket()
			time.Sleep(3 * time.Second)
			c.URL = c.Urls[1]
			c.Must("PUT", path, bodies[1])
			c.URL = c.Urls[0]
			require.Equal(t, reply.Late, c.Call("PUT", path, bodies[0], "Epochrelay-Ticket", old).Code)
		}
		requireTheLaterOnes(c)
	})
}

// With several APIs, a request that has waited over 2 s for a site's node to restart must be given again. At switchgear,
// it may still call off a move that has not begun, whichever API ordered that.
func TestWithTwoAPIsAWithdrawalFromBeforeARestartStillCallsOffALoggedOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) { rig.HoldUpWithdrawal(t, rig.WithSecondAPI(w)) })
}

// A site's node has no log. It compares the instant at which the client still wanted a request with the time of the other API's
// last request, or of its own start.
func TestWithTwoAPIsAnOrderFromBeforeARestartMovesNoSwitchgear(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, rig.WithSecondAPI(w), plan.Restoration, gateway.Modbus)
		old := g.Ticket()
		g.Stops[g.ID]()
		time.Sleep(time.Second)
		g.Start(g.ID)
		time.Sleep(5 * time.Second)
		require.Equal(t, reply.Late, g.Call("PUT", g.Path, "", "Epochrelay-Ticket", old, "Epochrelay-Given", "6000").Code)
		g.Made()
		g.Must("PUT", g.Path+rig.LongWait, "")
		g.Made("open", "away")
	})
}
