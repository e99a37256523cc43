package upkeep_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func beginToRefuse(a *rig.Amender, g *grid.Grid, tie node.ID) {
	a.BeginByHand(g, func(p *plan.Plan) {
		rig.ChangeSite(a.T, p, tie.Index(), func(s *plan.Site) { s.Refused = "no settings cover it" })
	})
}

func firstTransfer(p *plan.Plan) node.ID {
	return node.Site(slices.IndexFunc(p.Sites, func(s plan.Site) bool { return s.Transfer }))
}

// A withdrawn transfer's node is cut off from its zones, which may then allow for it as if it were in force. It does not start
// on the old plan again.
func TestAWithdrawnTransferRemembersThatFromItsRestart(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		g, _ := rig.Utility()
		tie, older := firstTransfer(a.Plan), a.BackUp(a.Dir)
		beginToRefuse(a, g, tie)
		a.Next(0, "--wait", "30s")
		a.Restart(tie)
		a.Stop(tie) // and so it misses every later step
		older()
		require.ErrorContains(t, refusedStart(a.Cluster, tie, func(*nodeconfig.Config) {}), "was withdrawn")
	})
}

// A backup is put back while the relays are being loaded with a plan that refuses the transfer.
func TestATransferOnAnOldPlanGivesNoLeaveToClose(t *testing.T) {
	for _, how := range []string{"its node was down", "its data folder is lost", "no agent runs", "no gateway answers"} {
		t.Run(how, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a := rig.Amending(t, w, rig.Utility)
				g, _ := rig.Utility()
				tie, older := firstTransfer(a.Plan), a.BackUp(a.Dir)
				beginToRefuse(a, g, tie)
				steps := a.Open().Rollout.Steps
				a.Next(0, "--wait", "30s")
				if a.Stop(tie); how != "its node was down" {
					a.Restart(tie)
					a.Stop(tie)
					require.NoError(t, os.RemoveAll(filepath.Join(a.Data, tie.String())))
				}
				for _, step := range steps[1:3] {
					a.Next(0, "--wait", "30s")
					a.Stop(step.Nodes...)
				}
				older()
				a.Open()
				if a.Restart(tie, rig.Operator); how != "no agent runs" {
					a.Restart(steps[1].Nodes...)
				}
				if how != "no gateway answers" {
					a.Restart(steps[2].Nodes...)
				}
				time.Sleep(20 * time.Second)
				for _, site := range a.Plan.Sites {
					if site.Transfer {
						a.Call("DELETE", "/v1/transfers/"+site.Name, "")
					}
				}
				said := a.Call("PUT", "/v1/transfers/"+a.Plan.Sites[tie.Index()].Name+rig.LongWait, "")
				require.Contains(t, string(said.Body), "may hold another plan")
			})
		})
	}
}

// No transfer is permitted on a feeder that has a fenced node, a wrong stamp, or no relay's node that answers.
func TestNoTransferIsGivenBesideARelayWithOtherSettings(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Turn(node.Relay(0, 1), "stamp 0")
		time.Sleep(5 * time.Second)
		path := "/v1/transfers/" + c.Plan.Sites[firstTransfer(c.Plan).Index()].Name + rig.LongWait
		require.Equal(t, reply.TransferRefused, c.Call("PUT", path, "").Code)

		c.Stops[node.Relay(0, 1)]()
		time.Sleep(10 * time.Second)
		require.Equal(t, "wrong", c.RelaysShown()[1].Settings)
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", path, "").Code, "its gateway has died")
	})
}

// Its operator has opened the section before asking, whatever the refusal is for.
func TestASwitchThatIsRefusedForAnotherPlanCountsAsOpen(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration)
		c.Turn(node.Relay(1, 0), "stamp 0")
		time.Sleep(5 * time.Second)
		require.Contains(t, c.Call("PUT", tie+rig.LongWait, "").Refusal().Message, "does not show its plan's stamp")
		shown := rig.Decoded[sites.Standing](c, "GET", tie, "")
		require.Equal(t, []any{false, "open"}, []any{shown.Permitted, shown.Position})
	})
}

func TestASwitchThatIsRefusedDuringAChangeOfPlanCountsAsOpen(t *testing.T) {
	for group, kind := range map[string]plan.Kind{"transfers": plan.Restoration, "islands": plan.Island} {
		t.Run(group, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a, _, begin, _ := withdrawing(t, w)
				path := "/v1/" + group + "/" + a.SwitchOf(kind)
				begin()
				a.Next(0, "--wait", "30s")
				refusal := a.Call("PUT", path+rig.LongWait, "").Refusal()
				require.Contains(t, refusal.Message, "must not be in force while the plan is changed")
				shown := rig.Decoded[sites.Standing](a.Cluster, "GET", path, "")
				require.Equal(t, []any{false, false, "open"}, []any{shown.Connected, shown.Permitted, shown.Position})
				require.Contains(t, refusal.Message, "It counts as open until it is withdrawn")
				require.Equal(t, "home", rig.Decoded[sites.Standing](a.Cluster, "DELETE", path+rig.LongWait, "").Position)
			})
		})
	}
}

// A dead gateway is given time to say that it is fenced, but once for all the feeders.
//
// Checking for fences adds 1.5 s to a request for a transfer, while a relay's node on one of its feeders is silent.
func TestATransferBesideDeadGatewaysWaitsForThemOnce(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Stops[node.Relay(0, 1)]()
		c.Stops[node.Relay(1, 1)]()
		time.Sleep(20 * time.Second)
		path := "/v1/transfers/" + c.Plan.Sites[firstTransfer(c.Plan).Index()].Name
		require.Regexp(t, "the gateway of F..R2 .* longer wait", string(c.Call("PUT", path+"?wait=1s", "").Body))
		time.Sleep(5 * time.Second)
		require.False(t, rig.Decoded[sites.Standing](c, "GET", path, "").Connected, "it was asked for before the gateways had had their time")
		require.True(t, rig.Decoded[sites.Standing](c, "PUT", path+"?wait=2900ms", "").Permitted)
	})
}

// withACoveredTie has a tie whose permit is logged, and for which no relay need move.
func withACoveredTie(t *testing.T) (*grid.Grid, *plan.Plan) {
	g, p := rig.Utility()
	p = new(*p)
	rig.ChangeSite(t, p, firstTransfer(p).Index(), func(s *plan.Site) { s.Control = plan.Switched })
	return g, p
}

// No API is asked: the switchgear's own control system makes the request.
func TestSwitchgearThatHasForgottenItsFenceGetsNoPermit(t *testing.T) {
	for how, closes := range map[string]bool{"no relay is loaded": true, "every gateway is fenced": false, "one has forgotten too": false, "no gateway answers": false} {
		t.Run(how, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g, p := withACoveredTie(t)
				tie, a := firstTransfer(p), new(rig.Amender)
				profile, closed := emulate.SwitchProfile(gateway.DNP3), new(atomic.Bool)
				profile.SwitchMS = 200
				gear := emulate.NewSwitchBench(profile.WriteBound(), false, func(to string, _ bool) { closed.CompareAndSwap(false, to == "away") })
				t.Cleanup(gear.Close)
				port, err := gear.ServeIn(w, profile.Protocol, "127.0.0.1:0", "")
				require.NoError(t, err)
				a.Cluster = rig.DeployedOn(t, w, func() (*grid.Grid, *plan.Plan) { return g, p }, func(_ *plan.Plan, inv *inventory.Inventory) {
					a.Inv, inv.Profiles["switchgear"] = inv, profile
					inv.Devices = append(inv.Devices, inventory.Device{Node: tie.String(), Profile: "switchgear", Address: port.Address()})
				}).Run()
				a.Dir = filepath.Dir(filepath.Dir(a.Folder))
				older := a.BackUp(a.Dir)
				beginToRefuse(a, g, tie)
				steps := a.Open().Rollout.Steps
				a.Next(0, "--wait", "30s")
				a.Stop(steps[0].Nodes...)
				a.Next(0, "--wait", "30s")

				gateways := steps[1].Nodes
				forgetful := append([]node.ID{tie}, map[string][]node.ID{"no relay is loaded": gateways, "one has forgotten too": {node.Relay(0, 0), node.Relay(1, 0)}}[how]...)
				a.Stop(append(forgetful, gateways...)...)
				for _, id := range forgetful {
					require.NoError(t, os.RemoveAll(filepath.Join(a.Data, id.String())))
				}
				older()
				a.Open()
				if a.Restart(append(steps[0].Nodes, tie)...); how != "no gateway answers" {
					a.Restart(gateways...)
				}
				time.Sleep(20 * time.Second)
				require.NoError(t, gear.Knobs().Turn("request on"))
				time.Sleep(time.Minute)
				require.Equal(t, closes, closed.Load())
			})
		})
	}
}
