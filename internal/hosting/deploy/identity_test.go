package deploy_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// identityOf returns the one that every node has.
func identityOf(t *testing.T, d *deploy.Deployment) nodeconfig.Identity {
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			c, err := nodeconfig.Load(d.ConfigFile(machine, id))
			require.NoError(t, err)
			require.Equal(t, d.Identity, c.Identity)
		}
	}
	return d.Identity
}

// A deployment gets its identity from its first `deploy`, and keeps it through changes of plan and keys. Two installations of
// one folder are the same deployment, so rehearse with a folder of its own.
func TestADeploymentKeepsItsIdentityAndSharesItWithNoOther(t *testing.T) {
	dir := t.TempDir()
	d := write(t, dir)
	first := identityOf(t, d)
	require.False(t, first.Upgraded)
	require.NotEqual(t, first, identityOf(t, write(t, t.TempDir())))

	d.Identity = nodeconfig.Identity{} // as an earlier release wrote it
	require.NoError(t, files.ReplaceJSON(filepath.Join(dir, "deployment.json"), d, files.Public))
	d, first.Upgraded = write(t, dir), true
	require.Equal(t, first, identityOf(t, d))

	all, err := d.Select([]string{"*"})
	require.NoError(t, err)
	require.NoError(t, d.Revoke(all))
	require.Equal(t, first, identityOf(t, d))
	require.Equal(t, first, identityOf(t, write(t, dir)))
}

func TestARolloutRenamesNoFeeder(t *testing.T) {
	d, renamed := write(t, t.TempDir()), smallPlan()
	renamed.Zones[0].Name = "F9"
	_, err := d.Prepare(deploy.Change{From: planner.Running{Plan: smallPlan()}, To: planner.Running{Plan: renamed}}, nil)
	require.ErrorContains(t, err, `cannot rename feeder "" to "F9"`)
}

func TestAFeederWithMoreRelaysThanCanBeNumberedIsRefused(t *testing.T) {
	p := smallPlan()
	for zone := p.Zones[0]; len(zone.Relays) <= node.MaxMembers; {
		zone.Relays = append(zone.Relays, zone.Relays[2])
	}
	_, err := lay(t, p)
	require.ErrorContains(t, err, "has 1025 relays and fuses, and at most 1024")
}

func TestAnEarlierReleasesFolderIsNamedBeforeItsKeysChange(t *testing.T) {
	dir := t.TempDir()
	d := write(t, dir)
	named := nodeconfig.Identity{Deployment: d.Deployment, Upgraded: true}
	d.Identity = nodeconfig.Identity{}
	require.NoError(t, files.ReplaceJSON(filepath.Join(dir, "deployment.json"), d, files.Public))
	require.NoError(t, d.Revoke([]node.ID{node.Relay(0, 0)}))
	require.Equal(t, named, identityOf(t, d))
}
