package switches_test

import (
	"context"
	"errors"
	"net"
	"net/http"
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
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestARequestThatLandsAfterALockoutIsNoOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.DNP3)
		g.Turn("slow 180ms")
		go func() {
			time.Sleep(40 * time.Millisecond)
			g.Turn("hand open")
			time.Sleep(60 * time.Millisecond)
			g.Turn("local off")
		}()
		g.Call("PUT", g.Path+"?wait=5s", "")
		time.Sleep(5 * time.Second)
		g.Made()
	})
}

func TestAnOrderThatWaitedForItsGatewayThroughALockoutIsDropped(t *testing.T) {
	for _, method := range []string{"PUT", "DELETE"} {
		for _, fault := range []string{"pause", "restart"} {
			t.Run(method+"/"+fault, func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
					g.Turn("hand open")
					g.AwaitShown("open")
					back := func() { g.Start(g.ID) }
					if fault == "pause" {
						back = g.Freeze(g.ID)
					} else {
						g.Stops[g.ID]()
					}
					answer := make(chan reply.Code, 1)
					go func() { answer <- g.Call(method, g.Path+rig.LongWait, "").Code }()
					time.Sleep(time.Second)
					g.Turn("local off")
					time.Sleep(time.Second)
					back()
					require.Equal(t, reply.NotTaken, <-answer)
					time.Sleep(time.Hour / 60)
					g.Made()
					g.Must(method, g.Path+rig.LongWait, "")
				})
			})
		}
	}
}

func TestAnOrderThatWaitedForARestartIsDroppedWhereverItsSwitchStands(t *testing.T) {
	for name, c := range map[string]struct {
		method string
		knobs  []string
	}{
		"idle":        {"PUT", []string{"local on"}},
		"void":        {"PUT", []string{"local on", "request on"}},
		"in force":    {"DELETE", []string{"local on"}},
		"halted away": {"DELETE", []string{"local on", "request off"}},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
				if c.method == "DELETE" {
					g.Must("PUT", g.Path+rig.LongWait, "")
					g.Made("open", "away")
				}
				g.Turn(c.knobs...)
				time.Sleep(time.Second)
				g.Stops[g.ID]()
				require.NoError(t, os.RemoveAll(filepath.Join(g.Data, g.ID.String())))
				answer := make(chan reply.Code, 1)
				go func() { answer <- g.Call(c.method, g.Path+rig.LongWait, "").Code }()
				time.Sleep(3 * time.Second)
				g.Turn("local off")
				time.Sleep(time.Second)
				g.Start(g.ID)
				require.Equal(t, reply.NotTaken, <-answer)
				time.Sleep(3 * time.Second)
				g.Made()
				g.Must(c.method, g.Path+rig.LongWait, "")
			})
		})
	}
}

func TestAnOrderThatWaitedForARestartIsAnsweredIfItsSwitchHasItAlready(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		for _, method := range []string{"PUT", "DELETE"} {
			g.Must(method, g.Path+rig.LongWait, "")
			g.Stops[g.ID]()
			answer := make(chan reply.Code, 1)
			go func() { answer <- g.Call(method, g.Path+rig.LongWait, "").Code }()
			time.Sleep(3 * time.Second)
			g.Start(g.ID)
			require.Empty(t, <-answer)
		}
	})
}

func TestAnOrderThatOutlastsARestartIsStillUndoneByALaterOne(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g, withdrawal := rig.RestartedOnAnOrder(t, w)
		g.Start(g.ID)
		require.Empty(t, <-withdrawal, "the older order has won")
		g.Made()
	})
}

func TestALoggedOrderMovesNothingAfterARestartWhileItsWithdrawalIsHeldUp(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) { rig.HoldUpWithdrawal(t, rig.NewNetwork(w)) })
}

func TestAReportThatIsRefusedCancelsNoOrder(t *testing.T) {
	for _, method := range []string{"PUT", "DELETE"} {
		t.Run(method, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				n := rig.NewNetwork(w)
				g := rig.RunningGeared(t, n, plan.Island, gateway.Modbus)
				heal := g.Sever(n, node.Operator(0), g.ID)
				order, report := make(chan reply.Code), make(chan reply.Code)
				go func() { order <- g.Call("PUT", g.Path+rig.LongWait, "").Code }()
				time.Sleep(3 * time.Second)
				go func() { report <- g.Call(method, g.Path+"?already=true&wait=30s", "").Code }()
				time.Sleep(time.Second)
				heal()
				require.Equal(t, []reply.Code{reply.HasDevice, ""}, []reply.Code{<-report, <-order})
			})
		})
	}
}

func TestALockoutStopsAnOrderThoughItsSwitchShowsNoPosition(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		profile := emulate.SwitchProfile(gateway.Modbus)
		profile.Switch.AtOpen = "discrete:5" // which is never on
		g := rig.RunningGearedAs(t, w, plan.Restoration, profile)
		g.Turn("request on")
		time.Sleep(time.Second)
		g.Made("open")
		g.Turn("local on")
		time.Sleep(time.Second)
		g.Turn("local off")
		time.Sleep(time.Second)
		g.Gear.Access(func(s *model.Switch) { s.Set(device.SwitchReading{Position: plan.Home, Asks: true}) })
		time.Sleep(3 * time.Second)
		g.Made()
		require.Contains(t, string(g.Must("GET", g.Zone, "")), "will not be carried out")
	})
}

func TestARepeatGivesNoLeaveToCloseOntoALockout(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Island, gateway.Modbus)
		zone := g.Plan.Zones[g.Plan.Sites[g.ID.Index()].Zones[0]]
		mode := slices.IndexFunc(zone.Modes, func(m plan.Mode) bool { return m.Kind == plan.Restoration })
		tie := "/v1/transfers/" + g.Plan.Sites[zone.Modes[mode].Switch].Name + rig.LongWait
		g.Must("PUT", tie, "")
		g.Turn("hand open")
		time.Sleep(time.Second)
		require.Equal(t, reply.TransferDeclined, g.Call("PUT", tie, "").Code)
		g.Turn("local off")
		time.Sleep(time.Second)
		g.Must("PUT", tie, "")
	})
}

func TestASwitchThatIsOnlyReportedIsNotPermittedUntilItsRelaysHaveMoved(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		name := c.SwitchOf(plan.Island)
		thaw, path := c.Freeze(c.MoverOf(name)), "/v1/islands/"+name+rig.LongWait
		s := rig.Decoded[sites.Standing](c, "PUT", path+"&already=true", "")
		require.Equal(t, "away", s.Position)
		require.False(t, s.Permitted)
		thaw()
		c.Await("its permit", func() bool { return rig.Decoded[sites.Standing](c, "GET", path, "").Permitted })
	})
}

func TestAnOrderThatMayHaveWaitedForTheAPIThroughALockoutIsDropped(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		thaw := g.Freeze(rig.Operator)
		g.Turn("hand open")
		time.Sleep(2 * time.Second)
		g.Turn("local off")
		time.Sleep(2 * time.Second)
		thaw() // an order in its socket is read only now
		require.Equal(t, reply.NotTaken, g.Call("DELETE", g.Path+rig.LongWait, "").Code)
		time.Sleep(3 * time.Second)
		g.Made()
		g.Must("DELETE", g.Path+rig.LongWait, "")
	})
}

// Switchgear stays on the tie while a relay could not go back, so that its load is not cut off. Mend, take back or bypass the
// relay that the answer names.
func TestAWithdrawnTieWaitsClosedForARelayToBeBypassed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Path+rig.LongWait, "")
		zone := g.Plan.Zones[0]
		mode := &zone.Modes[zone.ModeOf(g.ID.Index())-1]
		r := mode.Moves[slices.IndexFunc(mode.Moves, func(m plan.Move) bool { return slices.Contains(mode.Spares, m.Relay) })].Relay
		g.Stops[node.Relay(0, r)]()
		time.Sleep(10 * time.Second)
		refusal := g.Call("DELETE", g.Path+"?wait=2s", "").Refusal()
		g.Made("open", "away")
		require.Contains(t, refusal.Message, zone.Relays[r].Name+", which is silent")
		g.Mutex.Lock()
		g.Bypassed = zone.Relays[r].Name
		g.Mutex.Unlock()
		g.Must("PUT", "/v1/relays/"+url.PathEscape(zone.Relays[r].Name)+"/bypass"+rig.LongWait, "")
		g.AwaitShown("home")
	})
}

func TestAWithdrawalThatWaitsClosedCanBeTakenBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Path+rig.LongWait, "")
		g.Cluster.Turn(g.MoverOf(g.Name), "panel 1")
		time.Sleep(time.Second)
		require.Equal(t, reply.NotPermitted, g.Call("DELETE", g.Path+"?wait=1s", "").Code)
		require.True(t, rig.Decoded[sites.Standing](g.Cluster, "PUT", g.Path+rig.LongWait, "").Connected)
		g.Made("open", "away")
	})
}

// heldUp is a network that keeps each request for a time, in which a lockout comes and goes.
func heldUp(g *rig.Geared, w host.World) slowWorld {
	lockOut := sync.OnceFunc(func() {
		time.Sleep(time.Second)
		g.Turn("hand open")
		time.Sleep(2 * time.Second)
		g.Turn("local off")
		time.Sleep(2 * time.Second)
	})
	return slowWorld{w, lockOut}
}

// slowWorld opens a connection only after something has happened.
type slowWorld struct {
	host.World
	first func()
}

func (w slowWorld) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	w.first()
	return w.World.Dial(ctx, network, address)
}

// An order counts as given when its ticket was issued. So switchgear drops one from before the end of its last lockout, and one
// from before a person's visit takes no relay back.
func TestAnOrderThatTheNetworkHoldsThroughALockoutIsDropped(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		address, err := url.Parse(g.URL)
		require.NoError(t, err)
		rig.Worlds.Store(address.Hostname(), heldUp(g, w))
		client, err := api.NewClient(g.URL, g.Tokens[api.Operate], "")
		require.NoError(t, err)
		_, err = client.Do(t.Context(), "DELETE", g.Path+rig.LongWait, nil)
		refusal, _ := errors.AsType[*reply.Refusal](err)
		require.NotNil(t, refusal, "it closed after the lockout: %v", err)
		require.Equal(t, reply.NotTaken, refusal.Code)
		time.Sleep(3 * time.Second)
		g.Made()

		answer, err := client.Do(t.Context(), "DELETE", g.Path+rig.LongWait, nil)
		require.NoError(t, err)
		require.NoError(t, answer.Close())
		g.Made("home")
		require.Equal(t, http.StatusBadRequest, g.Call("DELETE", g.Path, "", "Epochrelay-Given", "soon").Status)
	})
}

// The header `Epochrelay-Given` dates an order more closely. It says how many milliseconds after the ticket's arrival the order
// was first given, and is negative if that was before.
func TestAnOrderIsNotAgedByTheWaitForTheLastAnswer(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		client, err := api.NewClient(g.URL, g.Tokens[api.Operate], "")
		require.NoError(t, err)
		g.Turn("hand open")
		time.Sleep(time.Second)
		time.AfterFunc(3*time.Second, func() { g.Turn("local off") })
		_, err = client.Do(t.Context(), "DELETE", "/v1/islands/"+g.SwitchOf(plan.Island)+"?wait=6s", nil)
		require.ErrorContains(t, err, "must stay open")

		answer, err := client.Do(t.Context(), "DELETE", g.Path+rig.LongWait, nil)
		require.NoError(t, err)
		require.NoError(t, answer.Close())
		g.Made("home")
	})
}

func TestAnOrderWithNoDateThatTheNetworkHoldsThroughALockoutIsDropped(t *testing.T) {
	var position string
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		ticket := g.Ticket()
		g.HTTP = &http.Client{Transport: &http.Transport{DialContext: heldUp(g, w).Dial}}
		g.Call("DELETE", g.Path+rig.LongWait, "", "Epochrelay-Ticket", ticket)
		position = g.Gear.Position()
	})
	require.Equal(t, "open", position, "it closed after the lockout")
}

func TestASectionThatWasOpenedForARefusedRequestBarsOthers(t *testing.T) {
	var position string
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Island, gateway.Modbus)
		g.Turn("hand open")
		time.Sleep(time.Second)
		require.Equal(t, reply.TransferDeclined, g.Call("PUT", "/v1/transfers/"+g.SwitchOf(plan.Restoration)+rig.LongWait, "").Code)
		g.Turn("local off")
		time.Sleep(time.Second)
		g.Call("DELETE", g.Path+"?wait=2s", "")
		position = g.Gear.Position()
	})
	require.Equal(t, "open", position, "it has energised the line")
}

func TestSwitchgearThatRefusesToCloseRaisesAnAlarm(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		alarmed := func() bool {
			return strings.Contains(string(g.Must("GET", g.Zone, "")), g.Name+" has cut its load off")
		}
		mover := g.MoverOf(g.Name)
		g.Cluster.Turn(mover, "pickup on")
		g.Turn("request on")
		g.AwaitShown("open")
		g.Turn("writes refused")
		g.Cluster.Turn(mover, "pickup off")
		require.False(t, alarmed())
		g.Await("the alarm", alarmed)
		g.Turn("writes sound")
		g.AwaitShown("away")
		g.Await("its end", func() bool { return !alarmed() })
	})
}

// A hand-operated switch counts as open from any refused request, even one that the plan refuses, until you withdraw it.
// Meanwhile no other tie closes onto its line, though an island may still form. Recording the opening can add 3 s to the
// answer.
func TestASectionThatThePlanRefusesBarsOthers(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		var tie string
		g := rig.RunningGearedOn(t, w, plan.Island, emulate.SwitchProfile(gateway.Modbus), func(p *plan.Plan) {
			name := (&rig.Cluster{T: t, Plan: p}).SwitchOf(plan.Restoration)
			tie = "/v1/transfers/" + name + rig.LongWait
			rig.ChangeSite(t, p, slices.IndexFunc(p.Sites, func(s plan.Site) bool { return s.Name == name }), func(s *plan.Site) { s.Refused = "no settings cover it" })
		})
		g.Must("PUT", g.Path+rig.LongWait, "")
		require.Equal(t, reply.TransferRefused, g.Call("PUT", tie, "").Code)
		g.Call("DELETE", g.Path+"?wait=5s", "")
		require.NotEqual(t, "home", g.Gear.Position(), "it has energised the line")
		g.Call("DELETE", tie, "")
		g.Must("DELETE", g.Path+rig.LongWait, "")
	})
}

func TestASectionThatTheInterlockRefusesCountsAsOpen(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, func(p *plan.Plan, _ *inventory.Inventory) {
			rig.ChangeSite(t, p, slices.IndexFunc(p.Sites, func(s plan.Site) bool { return "/v1/transfers/"+s.Name == rig.There }), func(s *plan.Site) { s.Control = plan.Switched })
		}).Run()
		c.Must("PUT", rig.Back+rig.LongWait, "")
		require.Equal(t, reply.TransferConflict, c.Call("PUT", rig.There+rig.LongWait, "").Code)
		shown := rig.Decoded[sites.Standing](c, "GET", rig.There, "")
		require.Equal(t, []any{"open", false, true}, []any{shown.Position, shown.Connected, shown.Saved})
		c.Must("DELETE", rig.Back+rig.LongWait, "")
		require.Equal(t, "home", rig.Decoded[sites.Standing](c, "DELETE", rig.There+rig.LongWait, "").Position)
	})
}
