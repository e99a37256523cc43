package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// awkward gives a relay with some knobs turned, which its driver has read.
func awkward(t *testing.T, n network, protocol gateway.Protocol, adapt func(*gateway.Device), knobs ...string) *wired {
	bench := newBench(t, time.Hour)
	d := n.serve(t, bench, protocol, "").Device()
	adapt(&d)
	for _, knob := range knobs {
		require.NoError(t, bench.Knobs().Turn(knob))
	}
	w := drive(t, n, bench, d)
	time.Sleep(5 * time.Second)
	require.NotNil(t, w.do(device.Read, 0).Reading)
	w.told()
	return w
}

func asItIs(*gateway.Device) {}

func (w *wired) visit() {
	for _, line := range []string{"panel 2", "panel 4", "local off"} {
		w.turn(line)
		time.Sleep(200 * time.Millisecond)
	}
}

func TestAVisitBetweenTwoReadingsComesWithTheSecond(t *testing.T) {
	for _, name := range []string{"dnp3", "dnp3-bits", "mms", "mms-bits"} {
		besideOthers(t, name, func(t *testing.T, n network) {
			w := awkward(t, n, wirings[name].protocol, wirings[name].adapt, "hold-events 5s")
			w.visit()
			require.Equal(t, device.Events{Groups: device.GroupsOf(2, 4), Last: 4, Visited: true}, w.eventsOfARead())
		})
	}
}

func TestNoSelectionFollowsAVisitThatTheNodeHasYetToHearOf(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		w := awkward(t, n, gateway.DNP3, asItIs)
		w.visit()
		require.Equal(t, device.Refused, w.do(device.Select, 3).Outcome)
		w.moves(3)
	})
}

func TestAModbusReadingNeverHasAPersonsOldGroupWithoutThePerson(t *testing.T) {
	for wait := time.Duration(0); wait < 1500*time.Millisecond; wait += 150 * time.Millisecond {
		besideOthers(t, wait.String(), func(t *testing.T, n network) {
			w := awkward(t, n, gateway.Modbus, func(d *gateway.Device) { d.TimeoutMS = 2000 }, "lag 500ms", "panel 4")
			w.driver.Do(device.Command{Op: device.Read})
			time.Sleep(wait)
			w.turn("panel 2")
			w.turn("local off")
			r := (<-w.answers).Reading
			require.True(t, r.Local || r.Group == 2, "%+v", r)
		})
	}
}

func TestNoCommandWaitsBehindASlowRelaysPoll(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		w := awkward(t, n, gateway.Modbus, func(d *gateway.Device) { d.TimeoutMS = 2000 }, "lag 300ms")
		var took []time.Duration
		for pause := range time.Duration(8) {
			time.Sleep(pause * 170 * time.Millisecond)
			began := time.Now()
			w.do(device.Read, 0)
			took = append(took, time.Since(began).Round(100*time.Millisecond))
			require.Equal(t, took[0], took[pause])
		}
		require.True(t, w.told(), "its node is asked to poll it")
	})
}

func TestEventsOfCurrentsNeitherCauseReadingsNorFailThem(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		w := awkward(t, n, gateway.DNP3, func(d *gateway.Device) { d.TimeoutMS = 500 }, "outstation defers-reads", "lag 300ms", "events 700ms")
		for range 20 {
			time.Sleep(130 * time.Millisecond)
			require.NotNil(t, w.do(device.Read, 0).Reading)
		}
		require.False(t, w.told())
	})
}

func TestARelayMayKeepOnlyOneConnection(t *testing.T) {
	for keeps, secondReads := range map[string]bool{"newest": true, "oldest": false} {
		besideOthers(t, keeps, func(t *testing.T, n network) {
			var profile gateway.Device
			first := awkward(t, n, gateway.DNP3, func(d *gateway.Device) { profile = *d }, "connections "+keeps)
			first.driver.RedialUntil(0)
			second := drive(t, n, first.Bench, profile)
			time.Sleep(time.Second)
			require.Equal(t, secondReads, second.do(device.Read, 0).Reading != nil)
			require.Equal(t, !secondReads, first.do(device.Read, 0).Reading != nil)
		})
	}
}

func TestAnUrgentReadingGivesADeadConnectionUpSooner(t *testing.T) {
	for urgent, want := range map[bool]time.Duration{false: device.QuietAnswer, true: 2 * time.Second} {
		behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
			w.turn("lag 20s")
			began := time.Now()
			require.Nil(t, w.give(device.Command{Op: device.Read, Urgent: urgent}).Reading)
			require.Equal(t, want, time.Since(began).Round(time.Second))
			time.Sleep(time.Minute)
		})
	}
}

func TestAQuietRelayThatWillSendNoEventsKeepsToItsPollsAndSaysSo(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, m *modem) {
		w.turn("outstation keeps-restart")
		w.turn("restart 1s")
		time.Sleep(time.Minute)
		w.do(device.Read, 0)
		require.True(t, w.do(device.Read, 0).Mute)
		require.True(t, w.events.Incomplete)
		before := m.writes.Load()
		time.Sleep(30 * time.Second)
		require.Equal(t, before, m.writes.Load())
	})
}

func TestALastSecondsLimitDoesNotKeepASlowInverterFromItsLift(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n, emulate.SingleModels)
		d := bench.Device()
		d.RequestsPerS = 2
		p := govern(t, n, bench, d)
		for range 3 {
			p.sets(1, device.UsualRevert, 250)
		}
		began := now()
		p.driver.Do(device.SiteCommand{Write: true, Level: 1, Revert: time.Second, Unheard: 11750 * time.Millisecond, EndsBy: began + 3*time.Second})
		require.Equal(t, device.Refused, (<-p.answers).Outcome)
		require.Less(t, now()-began, time.Second)
	})
}

func TestALimitThatWouldOutlastItsLeadersWordIsNotWritten(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n)
		p := govern(t, n, bench, bench.Device())
		p.driver.Do(device.SiteCommand{Write: true, Level: 1, Revert: time.Second, EndsBy: now() + time.Second/2})
		require.Equal(t, device.Refused, (<-p.answers).Outcome)
		require.Equal(t, 1000, p.limit())
		p.driver.Do(device.SiteCommand{Write: true, Level: 1, Revert: time.Second, EndsBy: now() + 4*time.Second})
		require.Equal(t, device.Done, (<-p.answers).Outcome)
	})
}

// reclosingAfterADeadConnection has a node read a relay, dial again, read it again and select. The relay would then take a second to switch.
func reclosingAfterADeadConnection(t *testing.T, answer time.Duration) (took time.Duration) {
	behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
		w.turn("lag 20s")
		began := time.Now()
		w.driver.Do(device.Command{Op: device.Read, Urgent: true})
		time.Sleep(100 * time.Millisecond)
		w.turn("lag " + answer.String())
		for answer := <-w.answers; answer.Reading == nil; answer = w.do(device.Read, 0) {
			time.Sleep(50 * time.Millisecond)
		}
		require.Equal(t, device.Done, w.do(device.Select, 3).Outcome)
		took = time.Since(began) + time.Second - answer // less the reading after it

		time.Sleep(10 * time.Second)
		w.do(device.Read, 0)
		w.told()
		w.turn("local on")
		require.True(t, w.told(), "it still sends events")
		time.Sleep(time.Minute)
	})
	return took
}

func TestASlowRecloserWhoseConnectionHasDiedStopsInFiveSeconds(t *testing.T) {
	require.LessOrEqual(t, reclosingAfterADeadConnection(t, 450*time.Millisecond), 5*time.Second)
}

func TestAVerySlowRecloserWhoseConnectionHasDiedStopsInFiveSeconds(t *testing.T) {
	const symptom = "it reclosed for too long"
	bugtest.Open(t, symptom)
	require.LessOrEqual(t, reclosingAfterADeadConnection(t, 700*time.Millisecond), 5*time.Second, symptom)
}
