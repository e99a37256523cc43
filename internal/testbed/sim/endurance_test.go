package sim

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

var hour = flag.Duration("hour", 30*time.Second, "how long each of the endurance test's 24 hours lasts, in virtual time")

type nowhere struct{}

func (nowhere) Add(*history.Record) {}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// agentBytes measures the agents' memory by how much is freed when they die.
func agentBytes(t *testing.T, length time.Duration) (memory, disk int) {
	s, err := scenario.Parse("endurance.toml", fmt.Sprintf(`duration = %q
grid = {feeders = 1, relays = 10, sites = 10}
event = [{kind = "churn", rate = 5, skew = 1.1}, {kind = "kill", at = "5s", for = "1s", every = "20s", target = "site"}]`, length))
	require.NoError(t, err)
	g, p, err := s.Build()
	require.NoError(t, err)
	r, err := newRun(timeline.New(s, g, p), Options{Quick: true})
	require.NoError(t, err)
	require.NoError(t, r.play(t.Context(), []history.Sink{nowhere{}}))

	before := liveBytes()
	for _, p := range r.stations[0].processes {
		if p.agent != nil {
			disk = max(disk, len(p.disk.slots[0])+len(p.disk.slots[1]))
			p.machine, p.agent = nil, nil
		}
	}
	memory = before - liveBytes()
	runtime.KeepAlive(r)
	return memory, disk
}

// `go test ./internal/testbed/sim -run Grow -v -hour 1h` shows that the agents' memory and disks do not grow over 24 hours of 5
// changes a second.
func TestAgentsDoNotGrowOverADayOfChurn(t *testing.T) {
	earlyMemory, earlyDisk := agentBytes(t, 2**hour)
	lateMemory, lateDisk := agentBytes(t, 24**hour)
	t.Logf("three agents' memory: %d, then %d bytes; one's disk: %d, then %d", earlyMemory, lateMemory, earlyDisk, lateDisk)
	require.Greater(t, earlyMemory, 10_000)
	require.Less(t, lateMemory, earlyMemory*3/2)
	require.Less(t, lateDisk, earlyDisk*3/2)
}
