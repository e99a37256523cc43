package deploy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const yardsHost, farmsHost = `host = "127.0.1.4"`, `host = "127.0.1.5"`

// `deploy --firewall` gives `*` for the host and the port of a machine that dials out, since NAT may choose any.
func TestAMachineWithNoHostComesFromAnywhere(t *testing.T) {
	cellular := []string{yardsHost, "metered = true", farmsHost, ""}
	layout, err := lay(t, smallPlan(), cellular...)
	require.NoError(t, err)
	yard, one := deploy.End{Machine: "yard", Address: "*:*"}, deploy.End{Machine: "one", Address: "127.0.1.1:7001"}
	require.Subset(t, layout.Flows(), []deploy.Flow{{From: yard, To: one}, {From: one, To: yard}})
	require.Contains(t, layout.Notes(), "these nodes can use hundreds of MB a month on their metered links, since they are sites, or relays that may be leased or whose feeder has an island: r0.0")

	dir := t.TempDir()
	write(t, dir, cellular...)
	first := contents(t, dir)
	write(t, dir, cellular...)
	require.Equal(t, first, contents(t, dir))
}

func TestOnlyTheFieldCanDialOutOrBeMetered(t *testing.T) {
	for want, replacements := range map[string][]string{
		"machine 1 (one): it needs a host, since it runs agents": {`host = "127.0.1.1"`, ""},
		"machine yard needs a host, since it has a0.1":           {yardsHost, "", `"r0.*"`, `"r0.*", "a0.1"`},
		"machine yard needs a host, since it has o0":             {yardsHost, "", "version = 1", "version = 1\n[api]\nmachine = 'yard'"},
		"machine one cannot be metered, since it has a0":         {`name = "one"`, "name = 'one'\nmetered = true"},
		"it needs a host, or only a name if it dials out":        {yardsHost, "", `name = "yard"`, ""},
	} {
		_, err := lay(t, smallPlan(), replacements...)
		require.ErrorContains(t, err, want)
	}
}

func TestNoRelayOfAFeederWithAnIslandSavesData(t *testing.T) {
	p := smallPlan()
	p.Zones[0].Modes = []plan.Mode{{Name: "island", Kind: plan.Island, Switch: 1}}
	layout, err := lay(t, p, yardsHost, "metered = true")
	require.NoError(t, err)
	require.Regexp(t, `has an island: r0\.0 r0\.1\b`, layout.Notes())
}
