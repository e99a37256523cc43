package emulate_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// onlyRead governs an inverter whose profile has no sole_writer, and returns how many writes it has been sent.
func onlyRead(t *testing.T, n network, bench *emulate.InverterBench, memory *node.Memory) (p *plant, writes func() int) {
	d, requests := bench.Device(), new(counter)
	d.SoleWriter, d.RequestsPerS, d.Address = false, 5, relayed(t, n, bench.Address(), requests, io.Discard)
	return governWith(t, n, bench, d, memory), func() int {
		requests.mutex.Lock()
		defer requests.mutex.Unlock()
		return len(requests.writes)
	}
}

// leaveLimit has a writer set a limit with a revert time, and stop.
func leaveLimit(t *testing.T, n network, bench *emulate.InverterBench, level plan.Level, limit int) {
	writer := govern(t, n, bench, bench.Device())
	writer.sets(level, device.UsualRevert, limit)
	writer.stop()
}

// earlierLife is the memory of a node that has followed a leader.
func earlierLife() *node.Memory {
	return node.NewMemory(map[node.Fact]uint64{"z0.last_term": 3}, false, nil)
}

// Each of an owner's ways of limiting it is left as it is, through the gateway's restarts.
func TestNothingIsWrittenToAnInverterThatHasOtherWriters(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, memory := newInverter(t, n), node.NewMemory(nil, false, nil)
		leaveLimit(t, n, bench, 1, 250) // a controller that writes as a gateway would
		for _, line := range []string{"sun 0.9", "owner-bare 0.25", "owner-hour 0.5", "owner-off 5s", "owner 1"} {
			p, writes := onlyRead(t, n, bench, memory)
			require.NoError(t, bench.Knobs().Turn(line))
			time.Sleep(30 * time.Second)
			require.NotNil(t, p.last.Load())
			p.stop()
			require.Zero(t, writes(), line)
			memory.Set("z0.last_term", 3)
		}
	})
}

// A gateway that stops limiting clears the revert time that it left, once, since that would end an owner's later limits. Its data
// folder tells it to.
func TestAGatewayThatStopsLimitingClearsItsTimeOnce(t *testing.T) {
	t.Parallel()
	for name, serve := range map[string]func(*testing.T, network, ...emulate.Quirk) *emulate.InverterBench{
		"writes restart its timer": func(t *testing.T, n network, _ ...emulate.Quirk) *emulate.InverterBench { return newInverter(t, n) },
		"reads do too":             newReadsRestart,
	} {
		besideOthers(t, name, func(t *testing.T, n network) {
			bench, memory := serve(t, n), earlierLife()
			leaveLimit(t, n, bench, 3, 750)
			p, _ := onlyRead(t, n, bench, memory)
			time.Sleep(10 * time.Second)
			require.Equal(t, 750, p.limit(), "the last life's promise is kept")
			time.Sleep(15 * time.Second)
			require.Equal(t, 1000, p.limit())
			require.NoError(t, bench.Knobs().Turn("owner-bare 0.1"))
			time.Sleep(time.Minute)
			require.Equal(t, 100, p.limit(), "the owner's limit has ended")
			p.stop()

			require.NoError(t, bench.Knobs().Turn("owner 1"))
			leaveLimit(t, n, bench, 3, 750)
			_, writes := onlyRead(t, n, bench, memory)
			time.Sleep(time.Minute)
			require.Zero(t, writes(), "that time is another writer's")
		})
	}
}

func TestAGatewayThatWasOnlyReadingAndThenLimitedClearsItsTime(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, memory := newInverter(t, n), node.NewMemory(nil, false, nil)
		first, _ := onlyRead(t, n, bench, memory)
		first.stop()
		memory.Set("z0.last_term", 3)
		second := governWith(t, n, bench, bench.Device(), memory)
		second.sets(3, device.UsualRevert, 750)
		second.stop()
		_, writes := onlyRead(t, n, bench, memory)
		time.Sleep(time.Minute)
		require.NotZero(t, writes())
	})
}

func TestAGatewayThatStopsLimitingLiftsNoLimitOfAnOwners(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newReadsRestart(t, n)
		leaveLimit(t, n, bench, 3, 750)
		require.NoError(t, bench.Knobs().Turn("owner-bare 0.1"))
		p, _ := onlyRead(t, n, bench, earlierLife())
		time.Sleep(time.Minute)
		require.Equal(t, 100, p.limit())
	})
}

// Neither a slow poll, an earlier release's test nor its timers_tested lets one through.
func TestAnInverterWhoseReadsRestartItsTimerIsNeverLimited(t *testing.T) {
	t.Parallel()
	for _, pace := range []struct{ requestsPerS, pollMS int }{{5, 100}, {5, 5000}, {1, 100}, {0, 5000}} {
		inVirtualTime(t, func(t *testing.T, n network) {
			bench := newReadsRestart(t, n)
			d := bench.Device()
			d.ReadsRestart, d.RequestsPerS, d.PollMS = nil, pace.requestsPerS, pace.pollMS
			p := govern(t, n, bench, d)
			require.Equal(t, device.Refused, p.tries())
			require.Equal(t, device.Refused, p.tries())
			require.Equal(t, 1000, p.limit())
		})
	}
}

// A limit that is found on an untested timer is first kept for up to 14 s, with no new limit lease.
func TestALimitThatIsFoundOnAnUntestedTimerIsLeftToEnd(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newReadsRestart(t, n)
		leaveLimit(t, n, bench, 1, 250)
		untested(t, n, bench).hears("its polls may keep it up", func(r device.SiteReading) bool { return r.Lingers == device.UsualRevert })
	})
}

func TestADriverThatIsWithheldTidiesNothing(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n)
		leaveLimit(t, n, bench, 1, 250)
		p, writes := onlyRead(t, n, bench, earlierLife())
		p.driver.Withhold(true)
		time.Sleep(time.Minute)
		require.Zero(t, writes())
		p.driver.Withhold(false)
		time.Sleep(5 * time.Second)
		require.NotZero(t, writes())
	})
}
