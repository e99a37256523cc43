package emulate_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// subject is any device behind a converter, with its driver, reduced to one move.
type subject struct {
	knobs emulate.Knobs
	// move returns the outcome, and whether the node is told that a converter may hold the write.
	move func() (_ device.Outcome, mayBeHeld bool)
	// moved is the truth, and shown what a reading says.
	moved func() bool
	shown func() (moved, read, vouched bool)
}

var (
	flagged = []gateway.Protocol{gateway.DNP3, gateway.MMS}
	pointed = []gateway.Protocol{gateway.DNP3, gateway.MMS, gateway.Modbus}
)

// behaviours gives each one's knob, what ends it, and whether a write then lands. With no protocols, all can have it.
var behaviours = []struct {
	knob, end string
	lands     bool
	protocols []gateway.Protocol
}{
	{"hold 8s", "hold 0s", true, nil},
	{"answer-after 8s", "answer-after 0s", true, pointed}, // an inverter's knob holds up the reading before the write too
	{"converter retries", "converter sound", true, nil},
	{"converter polls", "converter sound", true, nil},
	{"converter stores", "converter sound", false, nil},
	{"converter behind", "converter sound", true, []gateway.Protocol{gateway.Modbus}},
	{"slow 300ms", "writes sound", true, nil},
	{"late 300ms", "writes sound", true, pointed},
	{"unsure 300ms", "writes sound", true, pointed},
	{"writes lost", "writes sound", false, nil},
	{"writes ignored", "writes sound", false, nil},
	{"writes refused", "writes sound", false, nil},
	{"writes failed", "writes sound", false, pointed},
	{"drop 20s", "drop 0s", false, nil},
	{"quality lost", "quality sound", true, flagged},
}

var kinds = []struct {
	name      string
	protocols []gateway.Protocol
	start     func(*testing.T, network, gateway.Protocol) subject
}{
	{"relay", pointed, relaySubject},
	{"transfer", pointed, switchSubject(plan.Open)},
	{"island", pointed, switchSubject(plan.Away)},
	{"inverter", []gateway.Protocol{gateway.SunSpec}, inverterSubject()},
	{"700-series", []gateway.Protocol{gateway.SunSpec}, inverterSubject(emulate.Series700)},
}

func TestEveryBehaviourMeetsEveryKindOfDevice(t *testing.T) {
	for _, kind := range kinds {
		for _, protocol := range kind.protocols {
			for _, b := range behaviours {
				if b.protocols != nil && !slices.Contains(b.protocols, protocol) {
					continue
				}
				t.Run(fmt.Sprint(kind.name, "/", protocol, "/", b.knob), func(t *testing.T) {
					sweeptest.OneIn(t, 3)
					t.Parallel()
					bubble.Test(t, func(t *testing.T, world *bubble.World) {
						kind.start(t, network{world, "127.0.0.1:0"}, protocol).meets(t, b.knob, b.end, b.lands)
					})
				})
			}
		}
	}
}

func (s subject) meets(t *testing.T, knob, end string, lands bool) {
	const longestStored = 11 * time.Second
	showsTheTruth := func() {
		time.Sleep(5 * time.Second)
		moved, read, _ := s.shown()
		require.Equal(t, []bool{true, s.moved()}, []bool{read, moved})
	}
	showsTheTruth()

	require.NoError(t, s.knobs.Turn(knob))
	outcome, mayBeHeld := s.move()
	landedAtOnce := s.moved()
	time.Sleep(longestStored)
	require.Equal(t, lands, s.moved())
	require.False(t, lands && outcome == device.Refused, "a write that landed passed for a refusal")
	require.True(t, !lands || landedAtOnce || mayBeHeld, "a write landed that was not waited for")
	moved, _, vouched := s.shown()
	require.True(t, moved == lands || !vouched, "a false reading was vouched for")

	require.NoError(t, s.knobs.Turn(end))
	if time.Sleep(5 * time.Second); !lands {
		s.shown()
		s.move()
	}
	showsTheTruth()
	require.True(t, s.moved(), "the mended device did not move")
}

func relaySubject(t *testing.T, n network, protocol gateway.Protocol) subject {
	bench := newBench(t, time.Hour)
	d := n.serve(t, bench, protocol, "").Device()
	d.Direct, d.Arm = false, ""
	require.NoError(t, bench.Knobs().Turn("controls direct")) // a select would be a fence
	w := drive(t, n, bench, d)
	return subject{
		knobs: bench.Knobs(),
		moved: func() bool { return bench.Group() == 2 },
		move: func() (device.Outcome, bool) {
			outcome := w.do(device.Select, 2).Outcome
			return outcome, w.unfenced || w.bySelect
		},
		shown: func() (bool, bool, bool) {
			r := w.do(device.Read, 0).Reading
			return r != nil && r.Group == 2, r != nil, r != nil && !w.unvouched
		},
	}
}

// switchAnswers is a switch's node that only keeps its answers.
type switchAnswers chan device.SwitchAnswer

func (s switchAnswers) Answered(_ node.Time, a device.SwitchAnswer) { s <- a }
func (switchAnswers) Changed(node.Time)                             {}

func switchSubject(to plan.Position) func(*testing.T, network, gateway.Protocol) subject {
	return func(t *testing.T, n network, protocol gateway.Protocol) subject {
		bench := emulate.NewSwitchBench(time.Second, to == plan.Away, func(string, bool) {})
		t.Cleanup(bench.Close)
		port, err := bench.ServeIn(n, protocol, n.anyPort, "")
		require.NoError(t, err)
		d := emulate.SwitchProfile(protocol)
		d.Address, d.SwitchMS, d.Direct = port.Address(), 1000, false
		alive := map[gateway.Protocol]string{gateway.DNP3: "analog-output:1", gateway.MMS: "EMULATORPROT/GGIO1$ST$IntIn3$stVal", gateway.Modbus: d.Alive}
		d.Alive, d.Report = alive[protocol], ""
		driver, err := gateway.NewSwitchDriver(n.direct(), d)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		answers := make(switchAnswers, 1)
		running.Go(func() { driver.Run(ctx, answers) })
		t.Cleanup(func() { cancel(); running.Wait() })
		return subject{
			knobs: bench.Knobs(),
			moved: func() bool { return bench.Position() != "home" },
			move: func() (device.Outcome, bool) {
				driver.Do(device.SwitchCommand{Move: true, To: to, By: node.Never})
				a := <-answers
				return a.Outcome, a.Unfenced
			},
			shown: func() (bool, bool, bool) {
				driver.Do(device.SwitchCommand{})
				a := <-answers
				return a.Reading != nil && a.Reading.Position == to, a.Reading != nil, a.Reading != nil
			},
		}
	}
}

// An inverter's move is a rise, since only that can do harm if it lands late.
func inverterSubject(quirks ...emulate.Quirk) func(*testing.T, network, gateway.Protocol) subject {
	return func(t *testing.T, n network, _ gateway.Protocol) subject {
		bench := newInverter(t, n, quirks...)
		d := bench.Device()
		d.Direct = false
		p := govern(t, n, bench, d)
		p.hears("it is read", func(device.SiteReading) bool { return true })
		p.sets(1, longRevert, 250)
		return subject{
			knobs: bench.Knobs(),
			moved: func() bool { return p.limit() == 500 },
			move: func() (device.Outcome, bool) {
				outcome := p.write(2, longRevert).Outcome
				p.driver.Do(device.SiteCommand{})
				r := (<-p.answers).Reading
				return outcome, r != nil && r.Floor >= 2
			},
			shown: func() (bool, bool, bool) {
				r := p.last.Load()
				return r != nil && r.Level == 2, r != nil, r != nil
			},
		}
	}
}
