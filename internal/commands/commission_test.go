package commands_test

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/memory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// onABench returns an emulated relay, its gateway's configuration, and a data folder that is not there yet.
func onABench(t *testing.T, spec relay.Spec, knob string, adapt func(*gateway.Device)) (bench *emulate.Bench, config, data string) {
	host, dir := hosttest.Subnet(t)+"1:0", t.TempDir()
	bench = emulate.NewBench(emulate.SpecFor(spec), slog.New(slog.DiscardHandler))
	t.Cleanup(bench.Close)
	front, err := bench.Serve(gateway.DNP3, host, "")
	require.NoError(t, err)
	require.NoError(t, bench.Knobs().Turn(knob))
	profile := front.Device()
	profile.Direct, profile.TimeoutMS = false, 5000
	adapt(&profile)
	config = filepath.Join(dir, "r0.0.json")
	require.NoError(t, files.ReplaceJSON(config, &nodeconfig.Config{
		Version: nodeconfig.Version, Node: node.Relay(0, 0), Name: "R1", Listen: host, Key: "r0.0.key", Plan: strings.Repeat("a", 64), Relay: &spec, Device: &profile,
	}, files.Public))
	return bench, config, filepath.Join(dir, "data")
}

// With --offline the log keeps the last pass, so only the folder stands between that relay and a lease.
func TestARelayThatFailsLosesThePassInItsFolder(t *testing.T) {
	status, hasPass := commissionAgain(t, "writes refused")
	require.Equal(t, 1, status)
	require.False(t, hasPass)
}

func TestATestThatCannotJudgeTakesNoPassAway(t *testing.T) {
	status, hasPass := commissionAgain(t, "pickup on")
	require.Equal(t, 3, status)
	require.True(t, hasPass)
}

// commissionAgain tests a relay whose folder has a pass.
func commissionAgain(t *testing.T, knob string) (status int, keptPass bool) {
	spec := relay.Spec{Agents: 3, Default: 2, WriteBound: 300 * time.Millisecond, Timeout: time.Second}
	_, config, data := onABench(t, spec, knob, func(*gateway.Device) {})
	c, err := nodeconfig.Load(config)
	require.NoError(t, err)
	c.KeepIn(data)
	require.NoError(t, memory.KeepPass(c, c.Pass()))
	hasPass := func() bool {
		folders, err := filepath.Glob(filepath.Join(data, "memory-*"))
		require.NoError(t, err)
		require.Len(t, folders, 1)
		found, err := disk.Read(folders[0])
		require.NoError(t, err)
		return strings.Contains(string(found.Blob), fmt.Sprint(c.Pass()))
	}
	require.True(t, hasPass())
	status = commands.Main([]string{"commission", config, "--bypassed", "--offline", "--data", data}, io.Discard, io.Discard)
	return status, hasPass()
}

// No API runs, and nobody cuts any power.
func TestARelayThatIsNotLeasedIsTestedForItsModesAlone(t *testing.T) {
	const bound = 300 * time.Millisecond
	plain := relay.Spec{Agents: 3, Default: 1, Others: 1, WriteBound: bound}
	leased := relay.Spec{Agents: 3, Default: 2, Others: 1, WriteBound: bound, Timeout: time.Second}
	for name, c := range map[string]struct {
		spec       relay.Spec
		knob, flag string
		status     int
		says       string
	}{
		"sound":                    {plain, "writes sound", "", 0, "kept the group of each mode"},
		"it ignores selections":    {plain, "writes ignored", "", 1, "on group 1 and not 2"},
		"its select has no end":    {plain, "arming 1h", "", 1, "took a write that was held"},
		"it never moves":           {relay.Spec{Agents: 3, Default: 1}, "writes sound", "", 2, "nothing to test"},
		"its profile has no latch": {leased, "writes sound", "", 2, "--modes"},
		"the same, with --modes":   {leased, "writes sound", "--modes", 0, "kept the group of each mode"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bench, config, data := onABench(t, c.spec, c.knob, func(d *gateway.Device) { d.WasLeased = "" })
			var out, complaints strings.Builder
			args := append([]string{"commission", config, "--bypassed", "--data", data}, strings.Fields(c.flag)...)
			require.Equal(t, c.status, commands.Converse(args, nil, &out, &complaints), &complaints)
			require.Contains(t, out.String()+complaints.String(), c.says)
			require.Equal(t, c.spec.Default, bench.Group())
			kept, _ := os.ReadDir(data)
			require.Empty(t, kept, "modes earn no pass")
		})
	}
}
