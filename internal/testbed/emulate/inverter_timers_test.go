package emulate_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// untested governs an inverter at a gateway's default rate, with no word on its timers.
func untested(t *testing.T, n network, bench *emulate.InverterBench) *plant {
	d := bench.Device()
	d.TimersTested, d.RequestsPerS = false, 5
	return govern(t, n, bench, d)
}

// tries writes the lowest level as a node would, until that is done or a test of the timer must be over, and returns the last outcome.
func (p *plant) tries() (outcome device.Outcome) {
	for end := now() + 20*time.Second; outcome != device.Done && now() < end; time.Sleep(800 * time.Millisecond) {
		outcome = p.write(1, device.UsualRevert).Outcome
	}
	return outcome
}

func TestEveryInverterPassesTheTestOfItsTimer(t *testing.T) {
	eachInverter(t, func(t *testing.T, p *plant) {
		p.stop()
		p = untested(t, p.network, p.InverterBench)
		require.Equal(t, device.Done, p.tries())
		require.Equal(t, 250, p.limit())
	})
}

func TestAnInverterIsReadAndSoonLimitedWhileItsTimerIsTested(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		p := untested(t, n, newInverter(t, n))
		require.Equal(t, device.Refused, p.write(1, device.UsualRevert).Outcome)
		p.Offer(giving(200))
		time.Sleep(6 * time.Second)
		require.Equal(t, 250, p.limit())
		require.Equal(t, &device.SiteReading{Offered: giving(200), Output: giving(200), Level: top}, p.last.Load(), "no promise rests on it yet")
	})
}

// A timer that has passed is remembered for that address, firmware and serial number.
func TestATimerThatPassedIsNotTestedAgainAfterARestart(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, memory := newInverter(t, n), node.NewMemory(nil, false, nil)
		d := bench.Device()
		d.TimersTested = false
		p := governWith(t, n, bench, d, memory)
		require.Equal(t, device.Done, p.tries())
		p.stop()
		time.Sleep(time.Minute)
		p = governWith(t, n, bench, d, memory)
		p.sets(1, device.UsualRevert, 250)
		p.stop()
		other := newInverter(t, n)
		d.Address = other.Address()
		require.Equal(t, device.Refused, governWith(t, n, other, d, memory).write(1, device.UsualRevert).Outcome)
	})
}

func TestOneSlowWriteCondemnsNoTimer(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n)
		bench.Access(func(v *model.Inverter) { v.Fail(model.Failures{Writes: model.WritesIgnored}) })
		p := untested(t, n, bench)
		require.Equal(t, device.Refused, p.write(1, device.UsualRevert).Outcome)
		time.Sleep(6 * time.Second)
		bench.Access(func(v *model.Inverter) { v.Fail(model.Failures{}) })
		require.Equal(t, device.Done, p.tries())
	})
}

// In the test of the timer, a limit must also outlast its time when it is written again. A failed test is tried again, ever more
// seldom, unless reads were seen to restart the timer.
func TestAnInverterWhoseTimerFailsItsTestIsNeverLimited(t *testing.T) {
	t.Parallel()
	for _, quirk := range []emulate.Quirk{emulate.TimerOnChange, emulate.NoRevert, emulate.HiddenLimit} {
		for _, others := range [][]emulate.Quirk{nil, {emulate.Series700}, {emulate.SingleWrites}} {
			besideOthers(t, fmt.Sprint(quirk, others), func(t *testing.T, n network) {
				p := untested(t, n, newInverter(t, n, append(others, quirk)...))
				require.Equal(t, device.Refused, p.tries())
				time.Sleep(5 * time.Second) // a second test may be under way, whose limit lasts 4 s
				require.Equal(t, 1000, p.limit())
				require.Equal(t, &device.SiteReading{Offered: giving(900), Output: giving(900), Level: top}, p.last.Load())
			})
		}
	}
}

// newReadsRestart serves an inverter whose timer every request restarts.
func newReadsRestart(t *testing.T, n network, quirks ...emulate.Quirk) *emulate.InverterBench {
	bench, err := emulate.NewInverterBenchIn(n, n.anyPort, solar.KVA, device.SiteSpec{WriteBound: time.Second, ReadsRestart: true}, quiet, quirks...)
	require.NoError(t, err)
	t.Cleanup(bench.Close)
	bench.Offer(giving(900))
	return bench
}

// A limit's revert time ends with the site's limit lease. A write counts only if a time other than the last reads back, and in model
// 704 only if `WMaxLimPctRvrtRem` has restarted.
func TestARenewalCountsOnlyIfTheTimerShowsIt(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n, emulate.Series700, emulate.TimerOnChange)
		p := govern(t, n, bench, bench.Device())
		p.sets(1, device.UsualRevert, 250)
		time.Sleep(3 * time.Second)
		require.Equal(t, device.Unknown, p.write(1, device.UsualRevert).Outcome)
	})
}

func TestAnInverterWithASetPointIsItsOwners(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n, emulate.Series700, emulate.SetPoint)
		answer := govern(t, n, bench, bench.Device()).write(1, device.UsualRevert)
		require.Equal(t, device.Refused, answer.Outcome)
		require.True(t, answer.Reading.Local)
	})
}

func TestAnOwnersLimitOutlastsTheTestOfATimer(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{3 * time.Second, 5 * time.Second, 9 * time.Second} {
		inVirtualTime(t, func(t *testing.T, n network) {
			p := untested(t, n, newInverter(t, n))
			time.AfterFunc(after, func() { _ = p.Knobs().Turn("owner 0.3") })
			require.NotEqual(t, device.Done, p.tries())
			require.Equal(t, 300, p.limit())
		})
	}
}

// An owner comes at each moment of the trial, and of the write that goes before it.
func TestNothingIsWrittenOnceAnOwnersLimitHasBeenRead(t *testing.T) {
	t.Parallel()
	for after := 2 * time.Second; after < 14*time.Second; after += 170 * time.Millisecond {
		besideOthers(t, after.String(), func(t *testing.T, n network) {
			bench, requests := newInverter(t, n), new(counter)
			d := bench.Device()
			d.TimersTested, d.RequestsPerS, d.Address = false, 5, relayed(t, n, bench.Address(), requests, io.Discard)
			p, came := govern(t, n, bench, d), make(chan int, 1)
			time.AfterFunc(after, func() {
				_ = bench.Knobs().Turn("owner 0.3")
				requests.mutex.Lock()
				defer requests.mutex.Unlock()
				came <- len(requests.times)
			})
			p.tries()
			first := <-came
			p.stop()
			for _, write := range requests.writes {
				require.LessOrEqual(t, write, first, "the owner came at %v", after)
			}
		})
	}
}

func TestATrialThatWasLeftIsLifted(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		p := untested(t, n, newInverter(t, n, emulate.NoRevert))
		p.driver.Do(device.SiteCommand{Write: true, Level: 1, Revert: device.UsualRevert})
		require.Eventually(t, func() bool { return p.limit() < 1000 }, patience, time.Millisecond)
		p.stop()
		p = untested(t, n, p.InverterBench)
		time.Sleep(10 * time.Second)
		require.False(t, p.last.Load().Local)
		require.Equal(t, 1000, p.limit())
	})
}
