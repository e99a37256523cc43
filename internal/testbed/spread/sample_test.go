package spread

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const sample = "testdata/v2/prepared"

// **A prepared run, and its shares,** have a key `version`. One of version 2 opens and its shares merge, but it lacks a port
// that playing now needs.
func TestVersion2SharesStillMerge(t *testing.T) {
	run, err := Load(sample)
	require.NoError(t, err)
	shares, err := run.Find([]string{"testdata/v2/shares"})
	require.NoError(t, err)
	verdict, recording, err := run.Merge(shares, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, verdict.Broken())
	require.Positive(t, verdict.Activity.Epochs)
	require.Equal(t, 6, recording.Usage["agent"].Processes)
}

func TestVersion2MachinesStillReadTheirFiles(t *testing.T) {
	share, err := LoadShare(sample, "m2")
	require.NoError(t, err)
	require.Equal(t, "127.233.0.2", share.Machines[share.Placement[node.Agent(0, 0)].Machine].Host)
	alone, err := timeline.LoadStations(share.dir, share.Scenario, share.Stations)
	require.NoError(t, err)
	require.NoError(t, alone.PartialPlan().Validate())
	require.Len(t, share.Placement, len(alone.Stations[0].Nodes()))
	require.Len(t, alone.Stations[0].Shaded, 1)
	require.Less(t, alone.Stream(alone.Stations[0]).Due(), share.Scenario.Duration)

	_, err = LoadShare(sample, "m4")
	require.ErrorContains(t, err, `a machine named "m4"`)
}

func TestAShareThatIsCutShortIsRefused(t *testing.T) {
	run, err := Load(sample)
	require.NoError(t, err)
	shares, err := run.Find([]string{"testdata/v2/shares"})
	require.NoError(t, err)
	whole, err := os.ReadFile(shares[0].history)
	require.NoError(t, err)
	shares[0].history = filepath.Join(t.TempDir(), "cut"+historySuffix)
	require.NoError(t, os.WriteFile(shares[0].history, whole[:len(whole)-4], 0o600))
	_, _, err = run.Merge(shares, t.TempDir())
	require.ErrorContains(t, err, "cut"+historySuffix)
}
