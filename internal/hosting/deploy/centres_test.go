package deploy_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeploySaysWhatEachCentresLossWouldStop(t *testing.T) {
	p := smallPlan()
	p.Zones[0].Name = "F1"
	replacements := []string{"version = 1", "version = 1\n[api]\nmachine = 'three'"}
	for machine, centre := range map[string]string{"one": "east", "two": "east", "three": "west", "yard": "west"} {
		line := `name = "` + machine + `"`
		replacements = append(replacements, line, line+"\ncentre = '"+centre+"'")
	}
	layout, err := lay(t, p, replacements...)
	require.NoError(t, err)
	require.Subset(t, layout.Notes(), []string{
		"losing centre east would stop 1 of 1 zone (F1). To keep them going, name these agents in the nodes of machines in other centres: a0.2",
		"losing centre west would stop every API, and 2 gateways. To give orders without it, add an API elsewhere",
	})
	layout, err = lay(t, p, `name = "one"`, "name = 'one'\ncentre = 'east'")
	require.NoError(t, err)
	require.Contains(t, layout.Notes(), "losing centre east would stop nothing")
}
