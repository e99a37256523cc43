package commands_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAnOutdatedProofIsMarkedUntilItsTableIsVerified(t *testing.T) {
	o := newOffice(t)
	outdated := func() bool {
		d, err := deploy.Open(o.at("site"))
		require.NoError(t, err)
		running, err := d.Running()
		require.NoError(t, err)
		return running.Plan.Zones[0].Outdated
	}
	require.False(t, outdated())
	old, err := plan.Load(o.at("first", plan.FileName))
	require.NoError(t, err)
	for _, zone := range old.Zones { // as after an amendment, and at last as an earlier release wrote it
		zone.Outdated = true
		require.NoError(t, old.Save(o.at("first", plan.FileName)))
		o.deploy(0, "first", "first")
		require.True(t, outdated())
	}
	o.run(0, "verify", o.at("first.toml"), "--groups", o.at("first", "groups.csv"), "--out", o.at("verified"))
	o.deploy(0, "verified", "first")
	require.False(t, outdated())
}
