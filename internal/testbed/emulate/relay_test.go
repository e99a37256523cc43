package emulate_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

const patience = 20 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// now is virtual within a bubble, which host.Now is not.
func now() node.Time { return time.Since(time.Unix(0, 0)) }

// network is a world, with an address in it for any new port.
type network struct {
	host.World
	anyPort string
}

// sockets is the machine's network, at an address that no other test's gateway is still dialling.
func sockets(t testing.TB) network { return network{host.Linux{}, hosttest.Subnet(t) + "1:0"} }

// inVirtualTime runs a test in memory. On a quiet machine it runs on sockets and the real clock instead.
func inVirtualTime(t *testing.T, test func(*testing.T, network)) {
	if hosttest.RealClock() {
		test(t, sockets(t))
		return
	}
	bubble.Test(t, func(t *testing.T, world *bubble.World) { test(t, network{world, "127.0.0.1:0"}) })
}

// besideOthers is inVirtualTime for one case of many, which on the real clock would add up to minutes.
func besideOthers(t *testing.T, name string, test func(*testing.T, network)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		inVirtualTime(t, test)
	})
}

// direct calls a node from its driver's own goroutine.
func (n network) direct() gateway.Host {
	return gateway.Host{Now: now, Post: func(input func(node.Time)) { input(now()) }, Log: quiet, Dial: n.Dial}
}

func (n network) serve(t testing.TB, bench *emulate.Bench, protocol gateway.Protocol, password string) *emulate.RelayFront {
	front, err := bench.ServeIn(n, protocol, n.anyPort, password)
	require.NoError(t, err)
	return front
}

func newBench(t testing.TB, heartbeat time.Duration) *emulate.Bench {
	bench := emulate.NewBench(model.RelaySpec{
		Groups: []model.Group{{Fallback: 4}, {Fallback: 4}, {Fallback: 4}, {}}, Start: 4,
		Heartbeat: heartbeat, WriteBound: time.Second, Boot: 50 * time.Millisecond,
	}, quiet)
	t.Cleanup(bench.Close)
	return bench
}

// wired is a node, played by hand, with a driver between it and a relay on a bench.
type wired struct {
	// These are taken out of the last answer, since few tests are about them.
	unfenced, bySelect, unvouched bool
	events                        device.Events
	*emulate.Bench
	t       *testing.T
	driver  *gateway.RelayDriver
	stop    func()
	memory  *node.Memory
	answers chan device.Answer
	changes chan struct{}
}

func (w *wired) Answered(_ node.Time, answer device.Answer) { w.answers <- answer }

func (w *wired) Changed(node.Time) {
	select {
	case w.changes <- struct{}{}:
	default:
	}
}

func drive(t *testing.T, n network, bench *emulate.Bench, d gateway.Device) *wired {
	w := &wired{Bench: bench, t: t, answers: make(chan device.Answer, 1), changes: make(chan struct{}, 1), memory: node.NewMemory(nil, false, nil)}
	w.start(n, d)
	return w
}

func (w *wired) start(n network, d gateway.Device) {
	host := n.direct()
	host.Memory = w.memory
	driver, err := gateway.NewRelayDriver(host, d)
	require.NoError(w.t, err)
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { driver.Run(ctx, w) })
	w.driver, w.stop = driver, func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(w.stop)
}

func (w *wired) give(command device.Command) device.Answer {
	w.t.Helper()
	w.driver.Do(command)
	select {
	case answer := <-w.answers:
		w.unfenced, answer.Unfenced = answer.Unfenced, false
		w.bySelect, answer.BySelect = answer.BySelect, false
		w.unvouched, answer.Unvouched = answer.Unvouched, false
		w.events, answer.Events = answer.Events, device.Events{}
		accepted := command.Op != device.Read && answer.Outcome == device.Done
		require.Equal(w.t, accepted, answer.AcceptedAt != 0, "just the writes that were accepted are dated")
		answer.AcceptedAt, answer.Arming = 0, 0
		return answer
	case <-time.After(patience):
		require.FailNow(w.t, "a command got no answer")
		return device.Answer{}
	}
}

func (w *wired) do(op device.Op, group plan.Group) device.Answer {
	w.t.Helper()
	return w.give(device.Command{Op: op, Group: group, By: node.Never})
}

// hears reads only when it is told of a change, until it has a reading.
func (w *wired) hears(want device.Reading) {
	w.t.Helper()
	for limit := time.After(patience); ; {
		select {
		case <-w.changes:
			if answer := w.do(device.Read, 0); answer.Reading != nil && *answer.Reading == want {
				require.Equal(w.t, device.Done, answer.Outcome)
				return
			}
		case <-limit:
			require.FailNow(w.t, "no report came", "of %+v", want)
		}
	}
}

func (w *wired) moves(group plan.Group) {
	w.t.Helper()
	answer := w.do(device.Select, group)
	require.Equal(w.t, device.Done, answer.Outcome)
	if answer.Reading == nil || answer.Reading.Group != group {
		w.hears(device.Reading{Group: group})
	}
	require.Equal(w.t, group, w.Group())
}

func (w *wired) turn(line string) { require.NoError(w.t, w.Knobs().Turn(line)) }

func numbered(format string, first int) (points []string) {
	for i := range 4 {
		points = append(points, fmt.Sprintf(format, first+i))
	}
	return points
}

// wirings are all the ways in which a profile can reach a relay.
var wirings = map[string]struct {
	protocol gateway.Protocol
	adapt    func(*gateway.Device)
}{
	"dnp3": {gateway.DNP3, func(*gateway.Device) {}},
	"dnp3-bits": {gateway.DNP3, func(d *gateway.Device) {
		d.Select, d.SelectBits, d.Active, d.ActiveBits = "", numbered("binary-output:%d", 1), "", numbered("binary:%d", 2)
	}},
	"dnp3-polled": {gateway.DNP3, func(d *gateway.Device) { d.Active, d.PollMS, d.Unit, d.Master = "analog:0", 10, new(1024), new(3) }},
	"mms":         {gateway.MMS, func(*gateway.Device) {}},
	"mms-bits": {gateway.MMS, func(d *gateway.Device) {
		d.Select, d.SelectBits = "", numbered("EMULATORPROT/GGIO1$CO$SPCSO%d$Oper", 1)
		d.Active, d.ActiveBits = "", numbered("EMULATORPROT/GGIO1$ST$Ind%d$stVal", 1)
	}},
	"mms-polled": {gateway.MMS, func(d *gateway.Device) { d.Report = "" }},
	"modbus":     {gateway.Modbus, func(*gateway.Device) {}},
	"modbus-bits": {gateway.Modbus, func(d *gateway.Device) {
		d.Select, d.SelectBits, d.Active, d.ActiveBits = "", numbered("coil:%d", 1), "", numbered("discrete:%d", 2)
	}},
}

func eachWiring(t *testing.T, heartbeat time.Duration, test func(*testing.T, *wired)) {
	t.Parallel()
	for name, wiring := range wirings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, func(t *testing.T, n network) {
				bench := newBench(t, heartbeat)
				front := n.serve(t, bench, wiring.protocol, map[gateway.Protocol]string{gateway.MMS: "sesame"}[wiring.protocol])
				d := front.Device()
				wiring.adapt(&d)
				d.TimeoutMS = 2000
				require.NoError(t, d.CheckRelay(&plan.Relay{}))
				w := drive(t, n, bench, d)
				w.hears(device.Reading{Group: 4})
				test(t, w)
			})
		})
	}
}

func TestEveryChangeOfARelayIsReported(t *testing.T) {
	eachWiring(t, time.Hour, func(t *testing.T, w *wired) {
		w.moves(2)
		w.turn("pickup on")
		w.hears(device.Reading{Group: 2, PickedUp: true})
		require.Equal(t, device.Answer{Outcome: device.Refused, Reading: &device.Reading{Group: 2, PickedUp: true}}, w.do(device.Select, 3))
		w.turn("pickup off")
		w.hears(device.Reading{Group: 2})
		w.turn("panel 1")
		w.hears(device.Reading{Group: 1, Local: true})
		require.Equal(t, device.Refused, w.do(device.Pulse, 0).Outcome)
		w.turn("local off")
		w.hears(device.Reading{Group: 1})
		require.Equal(t, device.Refused, w.do(device.Select, 5).Outcome)
	})
}

func TestTheReadingIsTheGroupInForce(t *testing.T) {
	eachWiring(t, time.Hour, func(t *testing.T, w *wired) {
		w.turn("writes ignored")
		require.Equal(t, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 4}}, w.do(device.Select, 3))
	})
}

func TestPulsesKeepAGroupUntilTheyStop(t *testing.T) {
	const heartbeat = 2 * time.Second
	eachWiring(t, heartbeat, func(t *testing.T, w *wired) {
		w.moves(1)
		for start := time.Now(); time.Since(start) < heartbeat*3/2; time.Sleep(heartbeat / 20) {
			require.Equal(t, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 1}}, w.do(device.Pulse, 0))
		}
		w.hears(device.Reading{Group: 4})
	})
}

func TestAWriteIsNotSentAfterItsTime(t *testing.T) {
	eachWiring(t, time.Hour, func(t *testing.T, w *wired) {
		require.Equal(t, device.Refused, w.give(device.Command{Op: device.Select, Group: 1, By: now() - 1}).Outcome)
		time.Sleep(10 * model.WriteTime)
		require.Equal(t, plan.Group(4), w.Group())
	})
}

func TestAWriteWithNoAnswerIsUnknown(t *testing.T) {
	eachWiring(t, time.Hour, func(t *testing.T, w *wired) {
		w.turn("writes lost")
		require.Equal(t, device.Answer{}, w.do(device.Select, 1))
		w.hears(device.Reading{Group: 4})
		w.turn("late 200ms")
		require.Equal(t, device.Answer{}, w.do(device.Select, 2))
		w.hears(device.Reading{Group: 2})
	})
}

func TestReportsGoOnAfterARestart(t *testing.T) {
	eachWiring(t, time.Hour, func(t *testing.T, w *wired) {
		w.moves(2)
		w.turn("power off")
		require.Equal(t, device.Answer{}, w.do(device.Read, 0))
		require.NotEqual(t, device.Done, w.do(device.Select, 1).Outcome)
		w.turn("power on")
		w.hears(device.Reading{Group: 4})
		w.turn("pickup on")
		w.hears(device.Reading{Group: 4, PickedUp: true})
	})
}

func TestAWrongPasswordReachesNothing(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newBench(t, time.Hour)
		front := n.serve(t, bench, gateway.MMS, "sesame")
		d := front.Device()
		d.Password = "barley"
		require.Equal(t, device.Answer{Outcome: device.Refused}, drive(t, n, bench, d).do(device.Select, 1))
	})
}

func TestAProfileWithNoPulseRefusesThem(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newBench(t, time.Hour)
		front := n.serve(t, bench, gateway.Modbus, "")
		d := front.Device()
		d.Pulse, d.Local, d.Watchdog, d.TimeoutMS = "", "!discrete:1", "holding:1", 5000
		require.Equal(t, device.Answer{Outcome: device.Refused, Reading: &device.Reading{Group: 4, Local: true}}, drive(t, n, bench, d).do(device.Pulse, 0))
	})
}
