package emulate_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

var solar = plan.Site{Control: plan.Permit, KVA: 1000, Bands: []uint16{250, 500, 750, 1000}}

const top, longRevert = 4, time.Hour

func giving(output int16) plan.Status { return plan.Status{Connected: true, Output: output} }

func newInverter(t testing.TB, n network, quirks ...emulate.Quirk) *emulate.InverterBench {
	bench, err := emulate.NewInverterBenchIn(n, n.anyPort, solar.KVA, device.SiteSpec{WriteBound: time.Second}, quiet, quirks...)
	require.NoError(t, err)
	t.Cleanup(bench.Close)
	bench.Offer(giving(900))
	return bench
}

// plant is a site's node, played by hand, with a driver between it and an inverter on a bench.
type plant struct {
	*emulate.InverterBench
	t       *testing.T
	network network
	driver  *gateway.SiteDriver
	stop    func()
	answers chan device.SiteAnswer
	last    atomic.Pointer[device.SiteReading]
}

func (p *plant) Changed(_ node.Time, reading *device.SiteReading) { p.last.Store(reading) }
func (p *plant) Silent(node.Time)                                 { p.last.Store(nil) }

func (p *plant) Answered(_ node.Time, answer device.SiteAnswer) {
	p.last.Store(answer.Reading)
	p.answers <- answer
}

func govern(t *testing.T, n network, bench *emulate.InverterBench, d gateway.Device) *plant {
	return governWith(t, n, bench, d, nil)
}

func governWith(t *testing.T, n network, bench *emulate.InverterBench, d gateway.Device, memory *node.Memory) *plant {
	host := n.direct()
	host.Memory = memory
	p := &plant{InverterBench: bench, t: t, network: n, answers: make(chan device.SiteAnswer, 1)}
	d.TimeoutMS = 5000
	var err error
	p.driver, err = gateway.NewSiteDriver(host, d, &solar)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { p.driver.Run(ctx, p) })
	p.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(p.stop)
	return p
}

func (p *plant) write(level plan.Level, revert time.Duration) device.SiteAnswer {
	p.driver.Do(device.SiteCommand{Write: true, Level: level, Revert: revert})
	return <-p.answers
}

// sets writes a level, and checks the inverter's true limit.
func (p *plant) sets(level plan.Level, revert time.Duration, limit int) device.SiteReading {
	p.t.Helper()
	answer := p.write(level, revert)
	require.Equal(p.t, device.Done, answer.Outcome)
	require.Equal(p.t, level, answer.Reading.Level)
	require.False(p.t, answer.Reading.Local)
	require.Equal(p.t, limit, p.limit())
	return *answer.Reading
}

func (p *plant) limit() int {
	_, limit := p.State()
	return limit
}

func (p *plant) hears(what string, holds func(device.SiteReading) bool) {
	p.t.Helper()
	require.Eventually(p.t, func() bool { r := p.last.Load(); return r != nil && holds(*r) }, patience, time.Millisecond, what)
}

// eachInverter tries each bearable quirk alone, and then many at once.
func eachInverter(t *testing.T, test func(t *testing.T, p *plant)) {
	t.Parallel()
	sets := [][]emulate.Quirk{
		nil,
		{emulate.Series700, emulate.SingleWrites, emulate.EmptyStorage, emulate.Oversized, emulate.StuckEnable, emulate.SilentAsleep},
		{emulate.SingleWrites, emulate.SingleModels, emulate.StuckEnable, emulate.UnitZero, emulate.NoEnd},
	}
	for _, quirk := range emulate.BearableQuirks {
		sets = append(sets, []emulate.Quirk{quirk})
	}
	for _, quirks := range sets {
		name := fmt.Sprint(quirks)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, func(t *testing.T, n network) {
				bench := newInverter(t, n, quirks...)
				p := govern(t, n, bench, bench.Device())
				p.hears("it is read", func(r device.SiteReading) bool {
					return r == device.SiteReading{Offered: giving(900), Output: giving(900), Level: top}
				})
				test(t, p)
			})
		})
	}
}

// The gateway copes with a map at 0, 40000 or 50000, with any exception at the others, and with an end marker that is missing, zero
// or short. It copes with single-register writes only, one model to a read, an enable flag that is stuck on, a limit in whole
// percents or shown in both models, and a storage model with no storage fitted.
func TestEveryInverterIsLimitedAndFreesItself(t *testing.T) {
	eachInverter(t, func(t *testing.T, p *plant) {
		reading := p.sets(1, longRevert, 250)
		require.Equal(t, giving(250), reading.Output)
		require.Greater(t, reading.Offered.Output, int16(250), "it wishes for more")
		require.Equal(t, device.Refused, p.write(0, longRevert).Outcome, "nothing is disconnected")
		require.Greater(t, p.sets(2, longRevert, 500).Offered.Output, int16(500), "it climbs band by band")
		require.Greater(t, p.sets(3, longRevert, 750).Offered.Output, int16(750), "it climbs band by band")
		p.sets(top, 0, 1000)
		p.sets(2, 2*time.Second, 500)
		p.hears("the limit lifts itself", func(r device.SiteReading) bool { return r.Level == top && !r.Local && r.Output == giving(900) })
	})
}

func TestAnInverterThatSleepsIsNotLost(t *testing.T) {
	eachInverter(t, func(_ *testing.T, p *plant) {
		p.Offer(plan.Status{})
		p.hears("it sleeps", func(r device.SiteReading) bool {
			return r == device.SiteReading{Offered: plan.Status{Connected: true}, Level: top}
		})
	})
}

func TestAnOwnersLimitIsNeverOverwritten(t *testing.T) {
	eachInverter(t, func(t *testing.T, p *plant) {
		for _, owner := range []struct {
			line  string
			limit int
		}{{"owner 0.5", 500}, {"owner off", -1}, {"owner 0.3", 300}} {
			p.sets(2, longRevert, 500)
			require.NoError(t, p.Knobs().Turn(owner.line))
			for _, level := range []plan.Level{1, top} {
				answer := p.write(level, longRevert)
				require.Equal(t, device.Refused, answer.Outcome)
				require.True(t, answer.Reading.Local)
			}
			require.Equal(t, owner.limit, p.limit())
			require.NoError(t, p.Knobs().Turn("owner 1"))
			p.hears("it is handed back", func(r device.SiteReading) bool { return !r.Local })
		}
	})
}

func TestANewDriverFindsTheLastOnesLimit(t *testing.T) {
	eachInverter(t, func(t *testing.T, p *plant) {
		p.sets(2, device.UsualRevert, 500)
		p.stop()
		next := govern(t, p.network, p.InverterBench, p.Device())
		next.hears("the limit is found", func(r device.SiteReading) bool { return r.Level == 2 && !r.Local })
		next.sets(1, longRevert, 250)
	})
}

func TestAnInverterWithNoTimerIsReadAndNeverLimited(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n, emulate.DeadTimers)
		p := untested(t, n, bench)
		require.Equal(t, device.Refused, p.tries())
		require.Equal(t, giving(900), p.last.Load().Output)
		require.Equal(t, 1000, p.limit())
	})
}

// counter notes when each request passes.
type counter struct {
	mutex sync.Mutex
	times []time.Duration
	// writes indexes times.
	writes []int
}

func (c *counter) Write(b []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b[7] != 3 {
		c.writes = append(c.writes, len(c.times))
	}
	c.times = append(c.times, now())
	return len(b), nil
}

// The rate of requests sets how soon a site may rise, which takes a reading, a permit, and a write with a reading on each side.
// Below the default rate, renewals can be so slow that the site counts at nameplate for part of the time.
func TestAnInverterIsSentFewRequestsByDefault(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, requests := newInverter(t, n), new(counter)
		start := now()
		p := govern(t, n, bench, gateway.Device{Protocol: gateway.SunSpec, SoleWriter: true, RestartS: gateway.LeastRestartS, SwitchMS: 100, Address: relayed(t, n, bench.Address(), requests, io.Discard)})
		require.Equal(t, device.Refused, p.write(1, longRevert).Outcome, "its timer is tested first")
		require.Equal(t, device.Done, p.tries())
		requests.mutex.Lock()
		require.LessOrEqual(t, float64(len(requests.times)-2), 5*(now()-start).Seconds())
		requests.times, start = nil, now() // the test's idle time must not pay for what follows
		requests.mutex.Unlock()
		for range 3 {
			p.sets(1, longRevert, 250)
		}
		p.stop()
		requests.mutex.Lock()
		defer requests.mutex.Unlock()
		require.Greater(t, len(requests.times), 10)
		require.LessOrEqual(t, float64(len(requests.times)-2), 5*(now()-start).Seconds())
	})
}

func TestAnInverterIsSentNothingWhileItRests(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, requests := newInverter(t, n), new(counter)
		d := bench.Device()
		d.Address = relayed(t, n, bench.Address(), requests, io.Discard)
		p := govern(t, n, bench, d)
		count := func() int {
			requests.mutex.Lock()
			defer requests.mutex.Unlock()
			return len(requests.times)
		}
		p.sets(1, longRevert, 250)
		p.driver.Rest(node.Never)
		time.Sleep(time.Millisecond)
		before := count()
		require.Equal(t, device.SiteAnswer{Outcome: device.Unknown}, p.write(2, longRevert))
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, before, count())
		p.driver.Rest(0)
		p.Offer(giving(100))
		p.hears("it is polled again", func(r device.SiteReading) bool { return r.Output == giving(100) })
		p.sets(2, longRevert, 500)
	})
}

// An owner whose limit comes between the two would lose it.
func TestAWriteFollowsTheReadOfTheControlsAtOnce(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, requests := newInverter(t, n, emulate.SingleWrites), new(counter)
		d := gateway.Device{Protocol: gateway.SunSpec, SwitchMS: 100, RequestsPerS: 2, SoleWriter: true, RestartS: gateway.LeastRestartS, ReadsRestart: new(false), TimersTested: true, FollowsChanges: true, Address: relayed(t, n, bench.Address(), requests, io.Discard)}
		p := govern(t, n, bench, d)
		p.sets(1, longRevert, 250)
		p.stop()
		requests.mutex.Lock()
		defer requests.mutex.Unlock()
		require.NotEmpty(t, requests.writes)
		for _, i := range requests.writes {
			require.Less(t, requests.times[i]-requests.times[i-1], 400*time.Millisecond, "a write waited its turn")
		}
	})
}

// relayed returns an address that leads to another, with a copy of what goes each way.
func relayed(t *testing.T, n network, address string, there, back io.Writer) string {
	port, err := emulate.Listen(n, n.anyPort, func(near io.ReadWriter) error {
		far, err := n.Dial(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		go func() { _, _ = io.Copy(io.MultiWriter(back, near), far) }()
		_, err = io.Copy(io.MultiWriter(there, far), near)
		return errors.Join(err, far.Close())
	})
	require.NoError(t, err)
	t.Cleanup(port.Close)
	return port.Address()
}

func TestKnobsRefuseBadLines(t *testing.T) {
	knobs := newInverter(t, sockets(t)).Knobs()
	for line, want := range map[string]string{
		"": "owner, owner-bare, owner-hour, owner-off, refuse, replace, restart, slow, storage, sun", "wind 1": "give one of", "sun NaN": "from 0 to 1", "slow 3": "missing unit", "refuse yes": "on or off", "drop -1s": "not negative",
	} {
		require.ErrorContains(t, knobs.Turn(line), want)
	}
}

func FuzzModbusServers(f *testing.F) {
	f.Add([]byte{3, 0x9c, 0x40, 0, 2})
	f.Add([]byte{5, 0, 0, 0xff, 0})
	f.Add([]byte{16, 0x9d, 0x0d, 0, 1, 2, 0, 100})
	n := sockets(f)
	relay := n.serve(f, newBench(f, time.Hour), gateway.Modbus, "")
	var conns []net.Conn
	for _, address := range []string{relay.Address(), newInverter(f, n).Address()} {
		conn, err := net.Dial("tcp", address)
		require.NoError(f, err)
		conns = append(conns, conn)
	}
	f.Fuzz(func(t *testing.T, pdu []byte) {
		if len(pdu) == 0 || len(pdu) > 253 {
			return
		}
		for _, conn := range conns {
			_, err := conn.Write(append([]byte{0, 1, 0, 0, 0, byte(len(pdu) + 1), 1}, pdu...))
			require.NoError(t, err)
			answer := make([]byte, 300)
			_, err = io.ReadAtLeast(conn, answer, 9)
			require.NoError(t, err)
			require.Equal(t, pdu[0]|0x80, answer[7]|0x80, "every request gets an answer or an exception")
		}
	})
}

// gate holds up an inverter's answers while it is shut.
type gate struct {
	shut          atomic.Bool
	held, release chan struct{}
}

func (g *gate) Write(b []byte) (int, error) {
	if g.shut.CompareAndSwap(true, false) {
		g.held <- struct{}{}
		<-g.release
	}
	return len(b), nil
}

func TestAPollThatWasOnItsWayClearsNoWrite(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, answers := newInverter(t, n), &gate{held: make(chan struct{}), release: make(chan struct{})}
		d := bench.Device()
		d.Address = relayed(t, n, bench.Address(), io.Discard, answers)
		p := govern(t, n, bench, d)
		p.sets(2, longRevert, 500)
		for later := range 2 { // each of a reading's two requests in turn
			answers.shut.Store(true)
			<-answers.held
			for range later {
				answers.shut.Store(true)
				answers.release <- struct{}{}
				<-answers.held
			}
			require.NoError(t, p.Knobs().Turn("owner 0.3"))
			p.driver.Do(device.SiteCommand{Write: true, Level: top, Revert: longRevert})
			answers.release <- struct{}{}
			require.Equal(t, device.Refused, (<-p.answers).Outcome)
			require.Equal(t, 300, p.limit())
			require.NoError(t, p.Knobs().Turn("owner 1"))
			p.sets(2, longRevert, 500)
		}
	})
}
