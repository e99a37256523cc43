package makers_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASecondFastShotIsExportedWhereATemplateNamesIt(t *testing.T) {
	m := using(t, put(t, "own.toml", `version = 1
off = "OFF"
setting = [{ name = "FAST2", value = "fast2_phase.pickup_a", unit = "secondary A" }]
`))
	require.Contains(t, m.export(leased()), "1,FAST2,0.4,")
	require.NotContains(t, using(t).export(leased()), "fast2")
}

func TestACurveThatHasANumberForANameComparesEqual(t *testing.T) {
	m, r := using(t), leased()
	r.Ladder[0].Phase.Curve = "133"
	text := m.export(r)
	require.Empty(t, m.differences(r, "found.csv", text))
	r.Ladder[0].Phase.Curve = "134"
	require.Len(t, m.differences(r, "found.csv", text), 1)
}
