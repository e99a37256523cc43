package main

import (
	"maps"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

// twoSubstations is smallScenario with six feeders.
func twoSubstations(t *testing.T, seconds int, events ...string) string {
	text, err := os.ReadFile(smallScenario(t, seconds, events...))
	require.NoError(t, err)
	return write(t, "two.toml", strings.Replace(string(text), "feeders = 2\nrelays = 12", "feeders = 6\nrelays = 36", 1))
}

// bothStreams has the records of both substations.
func bothStreams(t *testing.T, dir string) (records recorded) {
	for part := range 2 {
		require.NoError(t, history.Read(history.StreamFile(dir, part), func(r *history.Record) error {
			records = append(records, *r)
			return nil
		}))
	}
	return records
}

func TestFailuresReachTheAgentsOfEverySubstationOnAServer(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	out := reporttest.Dir(t)
	scenario := twoSubstations(t, 4, "kind = 'wipe'; target = 'leader'; count = 6; at = '500ms'; for = '500ms'")
	run := start(t, "run", scenario, "--out", out, "--serve", "--servers", "3")
	run.holds(out)
	_, cost := readRun(t, out)
	require.Equal(t, 3+2+1, cost.Processes, "three servers, two fields and the grid")
	records := bothStreams(t, out)
	for zone := range 6 {
		down := records.in(zone).of(history.Down, 0)
		require.Len(t, down, 1, "zone %d", zone)
		require.NotEmpty(t, records.of(history.Elected, down[0].Node), "%v has led", down[0].Node)
		require.Len(t, records.of(history.Start, down[0].Node), 2)
	}
}

func TestAServersProcessThatIsKilledFromOutsideComesBackWhole(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	out := reporttest.Dir(t)
	run := start(t, "run", twoSubstations(t, 5), "--out", out, "--serve", "--servers", "3", "--control", "always-default")
	run.await("1s of 5s")
	for id := range children(out) {
		if title, _ := os.ReadFile("/proc/" + id + "/cmdline"); strings.Contains(string(title), "\x00a0.0\x00") {
			pid, _ := strconv.Atoi(id)
			require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	require.Contains(t, run.exits(0), "ended from outside")
	records := bothStreams(t, out)
	for zone := range 6 {
		down := records.in(zone).of(history.Down, 0)
		require.Len(t, down, 1, "zone %d", zone)
		require.Equal(t, node.RoleAgent, down[0].Node.Role())
		require.Len(t, records.of(history.Start, down[0].Node), 2)
	}
}

func TestRunAndSimRefuseServersThatCannotBeLaidOut(t *testing.T) {
	t.Parallel()
	scenario := smallScenario(t, 3)
	for _, command := range []string{"run", "sim"} {
		for flags, cause := range map[string]string{
			"--servers=3":            "--servers needs --serve",
			"--serve --servers=2":    "servers is 2, but a zone's 3 agents need a server each",
			"--serve --servers=0":    "from 1 to 1000",
			"--serve --servers=1001": "from 1 to 1000",
		} {
			args := append([]string{command, scenario, "--out", t.TempDir()}, strings.Fields(flags)...)
			require.Contains(t, start(t, args...).exits(2), cause)
		}
	}
	said := start(t, "sim", twoSubstations(t, 3), "--out", t.TempDir(), "--serve", "--servers=3").exits(0)
	require.Contains(t, said, "18 agents are on 3 servers, and the largest has 6")
}

func TestAFailureOfAWholeServerOrSubstationIsASignalToItsProcess(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	out := reporttest.Dir(t)
	scenario := twoSubstations(t, 6,
		"kind = 'kill'; target = 'agent'; only = 1; at = '200ms'; for = '1s'",
		"kind = 'kill'; target = 'server'; only = 2; at = '2s'; for = '500ms'",
		"kind = 'pause'; target = 'server'; only = 3; at = '3500ms'; for = '500ms'",
		"kind = 'kill'; target = 'substation'; at = '4500ms'; for = '200ms'")
	run := start(t, "run", scenario, "--out", out, "--serve")
	run.await("1s of 6s")
	before := children(out)
	run.await("5s of 6s")
	after := children(out)
	maps.DeleteFunc(before, func(pid, _ string) bool { return after[pid] != "" })
	run.holds(out)
	require.Len(t, before, 2, "the processes that were killed")
	records := bothStreams(t, out)
	for zone := range 6 {
		paused := records.in(zone).of(history.Pause, 0)
		require.Len(t, paused, 1, "zone %d", zone)
		require.Len(t, records.of(history.Resume, paused[0].Node), 1)
		for _, down := range records.in(zone).of(history.Down, 0) {
			require.Len(t, records.of(history.Start, down.Node), len(records.of(history.Down, down.Node))+1, "%v", down.Node)
		}
	}
}
