package emulate_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// These tests have a driver meet each way in which a relay's port can mislead it or wear it out.

// metered counts what a driver sends, and can hold up an answer.
type metered struct {
	host.World
	dials, requests atomic.Int64
	// stall is how long the next answer is held up.
	stall atomic.Int64
}

type meteredConn struct {
	net.Conn
	*metered
}

func (m *metered) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	m.dials.Add(1)
	conn, err := m.World.Dial(ctx, network, address)
	return meteredConn{conn, m}, err
}

func (c meteredConn) Write(b []byte) (int, error) {
	c.requests.Add(1)
	return c.Conn.Write(b)
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	time.Sleep(time.Duration(c.stall.Swap(0)))
	return n, err
}

// meeting is a driver on a relay whose knobs were turned before it connected.
type meeting struct {
	*wired
	*metered
	// restart replaces the driver, as a restart of its node does.
	restart func(adapt func(*gateway.Device))
}

type occasion struct {
	wiring string
	adapt  func(*gateway.Device)
	knobs  []string
}

func on(wiring string, knobs ...string) occasion {
	return occasion{wiring, func(*gateway.Device) {}, knobs}
}

func (o occasion) with(adapt func(*gateway.Device)) occasion {
	o.adapt = adapt
	return o
}

func (o occasion) meet(t *testing.T, name string, test func(*testing.T, meeting)) {
	t.Run(o.wiring+" "+name, func(t *testing.T) {
		t.Parallel()
		bubble.Test(t, func(t *testing.T, world *bubble.World) {
			m := &metered{World: world}
			n, bench := network{m, "127.0.0.1:0"}, newBench(t, time.Hour)
			d := n.serve(t, bench, wirings[o.wiring].protocol, "").Device()
			wirings[o.wiring].adapt(&d)
			o.adapt(&d)
			for _, line := range o.knobs {
				require.NoError(t, bench.Knobs().Turn(line))
			}
			w := drive(t, n, bench, d)
			time.Sleep(time.Second)
			test(t, meeting{w, m, func(adapt func(*gateway.Device)) {
				w.stop()
				adapt(&d)
				w.start(n, d)
				time.Sleep(time.Second)
			}})
		})
	})
}

func (m meeting) read() device.Answer { return m.do(device.Read, 0) }

func (m meeting) showsItsDefault() {
	m.t.Helper()
	require.Equal(m.t, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: 4}}, m.read())
}

func (m meeting) dialledOnce() { require.EqualValues(m.t, 1, m.dials.Load()) }

// rate is the requests in the next second, with a node that reads whenever it is told of a change.
func (m meeting) rate() int64 {
	before := m.requests.Load()
	for end := time.After(time.Second); ; {
		select {
		case <-m.changes:
			m.read()
		case <-end:
			return m.requests.Load() - before
		}
	}
}

func TestARelayThatDoesNotVouchForItselfIsInDoubt(t *testing.T) {
	for _, wiring := range []string{"dnp3", "dnp3-polled", "mms", "mms-polled"} {
		for line, want := range map[string]device.Doubt{
			"quality invalid": device.BadPoint, "quality old": device.BadPoint, "quality substituted": device.BadPoint,
			"quality chattering": device.BadPoint, "quality lost": device.BadPoint, "service off": device.OutOfService, "service blocked": device.OutOfService,
		} {
			on(wiring).meet(t, line, func(t *testing.T, m meeting) {
				m.showsItsDefault()
				m.turn(line)
				m.turn("pickup on")
				require.Equal(t, device.Answer{Doubt: want}, m.read())
				m.turn("quality sound")
				m.turn("service sound")
				m.hears(device.Reading{Group: 4, PickedUp: true})
				m.dialledOnce()
			})
		}
	}
	on("modbus", "service off").with(func(d *gateway.Device) { d.Healthy = "input:3" }).meet(t, "healthy", func(t *testing.T, m meeting) {
		require.Equal(t, device.Answer{Doubt: device.OutOfService}, m.read())
	})
}

func TestAValueWithNoFlagsIsNotTakenForGood(t *testing.T) {
	on("dnp3", "outstation unflagged").with(converted).meet(t, "unless asked", func(t *testing.T, m meeting) {
		m.showsItsDefault()
		m.turn("quality lost")
		require.Equal(t, device.Answer{Doubt: device.BadPoint}, m.read())
	})
	never := on("dnp3", "outstation never-flagged")
	never.with(converted).meet(t, "ever", func(t *testing.T, m meeting) { require.Equal(t, device.Answer{Doubt: device.BadPoint}, m.read()) })
	never.meet(t, "direct", func(_ *testing.T, m meeting) { m.showsItsDefault() })
}

func TestWhatIsNoGroupIsUnknown(t *testing.T) {
	on("modbus").with(func(d *gateway.Device) { d.Active, d.Alive = "holding:0", "" }).meet(t, "another register", func(t *testing.T, m meeting) {
		require.Equal(t, device.Answer{Doubt: device.NoGroup}, m.read())
	})
	elsewhere := func(d *gateway.Device) { d.Pickup = []string{"EMULATOROTHER/PTOC1$ST$Str$general"} }
	on("mms").with(elsewhere).meet(t, "one block for all", func(_ *testing.T, m meeting) { m.moves(1) })
	on("mms", "blocks apart").with(elsewhere).meet(t, "a block in each", func(t *testing.T, m meeting) {
		m.do(device.Select, 1)
		time.Sleep(time.Second)
		require.Equal(t, device.Answer{Doubt: device.NoGroup}, m.read())
	})
}

func TestAConvertersStoredOrLateAnswerIsNotBelieved(t *testing.T) {
	for _, manner := range []string{"stores", "behind"} {
		// A point that counts could pass for a group only while it is small, but one that takes turns always can.
		on("modbus").with(func(d *gateway.Device) { d.Alive = "input:4" }).meet(t, manner, func(t *testing.T, m meeting) {
			m.moves(2)
			m.turn("converter " + manner)
			m.turn("panel 3")
			for range 5 {
				require.Nil(t, m.read().Reading)
				require.Nil(t, m.do(device.Pulse, 0).Reading)
			}
			require.NotEqual(t, device.NoDoubt, m.read().Doubt)
			m.turn("converter sound")
			m.hears(device.Reading{Group: 3, Local: true})
			m.dialledOnce()
		})
	}
}

func TestAnAnswerThatIsNeitherYesNorNoIsUnknown(t *testing.T) {
	for _, o := range []occasion{on("dnp3"), on("modbus"), on("mms"), on("mms-bits", "controls enhanced"), on("mms-bits", "controls select-enhanced")} {
		o.meet(t, "", func(t *testing.T, m meeting) {
			m.moves(3)
			require.Equal(t, device.Done, m.do(device.Pulse, 0).Outcome)
			unknown := device.Answer{Outcome: device.Unknown, Reading: &device.Reading{Group: 3}}
			m.turn("writes failed")
			require.Equal(t, unknown, m.do(device.Pulse, 0))
			m.turn("unsure 400ms")
			require.Equal(t, unknown, m.do(device.Select, 1))
			m.hears(device.Reading{Group: 1})
			m.dialledOnce()
		})
	}
}

// The gateway polls, and logs why, if `BufTm` cannot be set to 0, a change of quality triggers no report, or the data set lacks a
// point or its `q`. It also polls if `active` is `ActSG`, or if an outstation refuses unsolicited events or never clears its restart
// indication.
func TestARelayWhoseReportsCannotBeReliedOnIsPolled(t *testing.T) {
	for name, o := range map[string]occasion{
		"late": on("mms", "reporting late"), "lacking a point": on("mms", "reporting actsg"),
		"ActSG": on("mms", "reporting actsg").with(func(d *gateway.Device) { d.Active = "" }),
	} {
		o.meet(t, name, func(t *testing.T, m meeting) {
			m.rate()
			m.turn("slow 300ms")
			m.do(device.Select, 2)
			time.Sleep(250 * time.Millisecond)
			require.Empty(t, m.changes)
			time.Sleep(100 * time.Millisecond)
			require.Len(t, m.changes, 1)
			require.Equal(t, name == "ActSG", m.read().Reading.Early)
		})
	}
	on("mms").meet(t, "sound", func(t *testing.T, m meeting) {
		m.rate()
		require.Zero(t, m.rate())
	})
}

func TestAGroupThatMayRunAheadIsMarkedSo(t *testing.T) {
	on("mms", "early 400ms").with(func(d *gateway.Device) { d.Active = "" }).meet(t, "ActSG", func(t *testing.T, m meeting) {
		require.Equal(t, &device.Reading{Group: 2, Early: true}, m.do(device.Select, 2).Reading)
		require.EqualValues(t, 4, m.Group())
	})
	on("modbus").with(func(d *gateway.Device) { d.ActiveEarly = true }).meet(t, "declared", func(t *testing.T, m meeting) {
		require.True(t, m.read().Reading.Early)
	})
}

func TestEventsThatChangeNothingCostFewReads(t *testing.T) {
	on("mms", "events 1ms").meet(t, "", func(t *testing.T, m meeting) {
		require.InDelta(t, 45, m.rate(), 10)
		m.turn("pickup on")
		m.hears(device.Reading{Group: 4, PickedUp: true})
	})
	on("mms-polled", "reporting unasked", "events 1ms").meet(t, "unasked", func(t *testing.T, m meeting) {
		m.rate()
		time.Sleep(time.Second)
		require.Empty(t, m.changes)
	})
}

func TestARestartBitThatNeverClearsIsBackedOffFrom(t *testing.T) {
	on("dnp3", "outstation keeps-restart").meet(t, "", func(t *testing.T, m meeting) {
		require.Less(t, m.rate(), int64(60))
		m.moves(2)
		m.dialledOnce()
	})
}

func TestAnOutstationThatRepeatsItselfIsFollowed(t *testing.T) {
	on("dnp3", "outstation repeats-frames").meet(t, "frames", func(_ *testing.T, m meeting) {
		for i := range 20 {
			m.moves(plan.Group(1 + i%3))
		}
		m.dialledOnce()
	})
	// One of these connections ends on the number that the next begins with.
	on("dnp3", "outstation repeats-answers").meet(t, "answers", func(_ *testing.T, m meeting) {
		for reads := range 17 {
			for range reads {
				m.read()
			}
			m.turn("drop 50ms")
			m.rate()
			m.rate()
			group := plan.Group(1 + reads%3)
			m.turn(fmt.Sprint("panel ", group))
			m.hears(device.Reading{Group: group, Local: true})
		}
	})
}

func TestOnlyABrokenConnectionIsDialledAgain(t *testing.T) {
	for _, wiring := range []string{"dnp3", "mms", "modbus"} {
		on(wiring).meet(t, "busy", func(t *testing.T, m meeting) {
			m.turn("busy on")
			require.Equal(t, device.Answer{Doubt: device.BadPoint}, m.read())
			require.Less(t, m.rate(), int64(60))
			m.turn("busy off")
			m.showsItsDefault()
			m.dialledOnce()
		})
		on(wiring).meet(t, "away", func(t *testing.T, m meeting) {
			m.turn("drop 20s")
			time.Sleep(15 * time.Second)
			require.Less(t, m.dials.Load(), int64(22))
			asked := time.Now()
			require.Equal(t, device.Answer{}, m.read())
			require.LessOrEqual(t, time.Since(asked), 100*time.Millisecond)
			m.hears(device.Reading{Group: 4})
		})
	}
}

// fenced are the ways in which a relay can be armed.
var fenced = []occasion{
	on("dnp3"), on("mms-bits", "controls select"), on("mms-bits", "controls select-enhanced"),
	on("mms").with(func(d *gateway.Device) { d.Arm = "EMULATORPROT/GAPC1$CO$SPCSO2$Oper" }),
	on("modbus").with(func(d *gateway.Device) { d.Arm = "coil:100" }),
}

func TestAnArmedRelayRefusesAWriteThatWasHeld(t *testing.T) {
	for _, o := range fenced {
		o.meet(t, "", func(t *testing.T, m meeting) {
			m.turn("arming 50ms")
			m.moves(2)
			m.turn("hold 300ms")
			require.Equal(t, device.Refused, m.do(device.Select, 1).Outcome)
			time.Sleep(time.Second)
			require.EqualValues(t, 2, m.Group())
		})
	}
}

func TestTheGrantIsCheckedAfterArming(t *testing.T) {
	for _, o := range fenced {
		o.meet(t, "", func(t *testing.T, m meeting) {
			m.moves(1)
			m.moves(2)
			time.Sleep(time.Second) // for the events to be over
			m.stall.Store(int64(100 * time.Millisecond))
			require.Equal(t, device.Refused, m.give(device.Command{Op: device.Select, Group: 1, By: now() + 50*time.Millisecond}).Outcome)
			time.Sleep(time.Second)
			require.EqualValues(t, 2, m.Group())
			m.moves(1)
			m.dialledOnce()
		})
	}
}

func TestAnOutstationWithNoSelectIsOperatedDirectly(t *testing.T) {
	on("dnp3", "controls direct").meet(t, "", func(_ *testing.T, m meeting) { m.moves(2) })
}

func TestNoSelectionFollowsAPollThatFoundAPickup(t *testing.T) {
	on("modbus").meet(t, "", func(t *testing.T, m meeting) {
		m.showsItsDefault()
		m.turn("pickup on")
		m.turn("hold 1s") // a write that was sent would time out
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, device.Answer{Outcome: device.Refused, Reading: &device.Reading{Group: 4, PickedUp: true}}, m.do(device.Select, 1))
	})
}

func TestASpoiledStartSignalIsNoticedBeforeASelection(t *testing.T) {
	for _, manner := range []string{"sound", "no-quality", "no-trigger"} {
		on("mms", "reporting "+manner).meet(t, manner, func(t *testing.T, m meeting) {
			m.rate()
			m.turn("quality substituted")
			m.turn("pickup on")
			time.Sleep(50 * time.Millisecond)
			require.Len(t, m.changes, 1)
		})
	}
}

// unvouched is a Modbus profile with neither alive nor direct. Its start signal is read as its group is.
func unvouched(d *gateway.Device) {
	d.Direct, d.Arm = false, ""
	d.Alive, d.Pickup, d.Local, d.Stamp = "", []string{"!input:3"}, "", ""
}

func TestAnUnvouchedRelayIsNotTakenToHaveStayed(t *testing.T) {
	on("modbus").with(unvouched).meet(t, "", func(t *testing.T, m meeting) {
		m.moves(2)
		require.True(t, m.unvouched)
		m.turn("writes refused")
		require.Nil(t, m.do(device.Select, 3).Reading)
		time.Sleep(device.LongestHold + time.Second)
		require.Equal(t, device.Answer{Doubt: device.Stale, Unmoved: true}, m.read())
		m.turn("slow 300ms")
		require.Nil(t, m.do(device.Select, 3).Reading)
		m.turn("converter stores")
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 3, m.Group())
		require.Equal(t, device.Answer{Doubt: device.Stale, Unmoved: true}, m.read())
		m.turn("converter sound")
		m.hears(device.Reading{Group: 3})
	})
}

func TestALateReplyGivesAnUnvouchedRelayNoFalseGroup(t *testing.T) {
	on("modbus").with(unvouched).meet(t, "", func(_ *testing.T, m meeting) {
		m.turn("converter behind")
		time.Sleep(time.Second)
		m.showsItsDefault()
		m.moves(2)
	})
}

func TestOnlyASelectOrTheWantOfAConverterFencesAWrite(t *testing.T) {
	for name, c := range map[string]struct {
		occasion
		unfenced bool
	}{
		"a DNP3 select":            {on("dnp3").with(converted), false},
		"an MMS select":            {on("mms-bits", "controls select").with(converted), false},
		"direct":                   {on("modbus"), false},
		"DNP3 with no select":      {on("dnp3", "controls direct").with(converted), true},
		"a direct control":         {on("mms-bits").with(converted), true},
		"ActSG, though armed":      {on("mms", "controls select").with(converted), true},
		"a register, though armed": {on("modbus").with(converted), true},
	} {
		c.meet(t, name, func(t *testing.T, m meeting) {
			require.Equal(t, device.Done, m.do(device.Select, 2).Outcome)
			require.Equal(t, c.unfenced, m.unfenced)
			require.Equal(t, !c.unfenced && name != "direct", m.bySelect)
			m.read()
			require.Equal(t, c.unfenced, m.unfenced)
		})
	}
}

func TestAWriteThatWasNeverSentIsNotWaitedFor(t *testing.T) {
	on("dnp3").with(converted).meet(t, "", func(t *testing.T, m meeting) {
		m.showsItsDefault()
		m.turn("lag 1m") // its select gets no answer
		require.Equal(t, device.Unknown, m.do(device.Select, 2).Outcome)
		require.False(t, m.unfenced)
	})
}

func TestOnlyACalmRelayIsPolledSlowly(t *testing.T) {
	const requestsInAPoll = 3
	for name, stir := range map[string]string{"a pickup": "pickup on", "a person": "panel 3"} {
		on("modbus").meet(t, name, func(t *testing.T, m meeting) {
			m.rate()
			require.InDelta(t, 4*requestsInAPoll, m.rate(), requestsInAPoll)
			m.turn(stir)
			time.Sleep(gateway.CalmPoll + 10*time.Millisecond)
			require.Len(t, m.changes, 1)
			require.Greater(t, m.rate(), int64(40*requestsInAPoll))
		})
	}
}

func TestCalmPollsDoubtADeadDeviceAndNoLiveOne(t *testing.T) {
	// This point takes turns, far oftener than a calm relay is polled.
	on("modbus").with(func(d *gateway.Device) { d.Alive, d.AliveMS = "input:4", 50 }).meet(t, "", func(t *testing.T, m meeting) {
		m.rate()
		time.Sleep(10 * time.Second)
		require.Empty(t, m.changes)
		m.turn("converter stores")
		time.Sleep(2*gateway.CalmPoll + 200*time.Millisecond)
		require.Len(t, m.changes, 1)
		require.Equal(t, device.Stale, m.read().Doubt)
	})
}

// A busy node reads long after the poll that found a move, and dates the move from its own reading.
func TestAPolledMoveIsUnseenUntilItsNodeHasReadIt(t *testing.T) {
	on("modbus").meet(t, "", func(t *testing.T, m meeting) {
		m.showsItsDefault()
		m.turn("panel 2")
		time.Sleep(time.Second)
		unseen := m.read().Unseen
		require.GreaterOrEqual(t, unseen, time.Second)
		require.Less(t, unseen, time.Second+gateway.CalmPoll)
		require.Zero(t, m.read().Unseen)
	})
}
