package commands

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
)

// In a fault between two phases, the backup sees the capacitor's residual and the primary hardly any. That is no ratio of theirs.
func TestACapacitorBetweenTwoRelaysDoesNotMultiplyTheGroundCurrent(t *testing.T) {
	const model = `new circuit.town basekv=12.47 bus1=sub r1=0.5 x1=4 r0=1.5 x0=9
new linecode.w nphases=3 r1=0.2 x1=0.4 r0=0.5 x0=1.2 c1=0 c0=0 units=km
new line.l1 bus1=sub bus2=a linecode=w length=2 units=km
new line.l2 bus1=a bus2=b linecode=w length=1 units=km
new capacitor.between bus1=a.2 phases=1 kv=7.2 kvar=2400
new capacitor.beyond bus1=b.1 phases=1 kv=7.2 kvar=30
new load.b bus1=b kv=12.47 kw=300 pf=0.95 conn=delta
`
	out := filepath.Join(t.TempDir(), "grid.toml")
	exitsWith(t, 0, "import", savedAs(t, "m.dss", model), "--relays", savedAs(t, "r.csv", "relay,line\nhead,l1\nfar,l2\n"), "--ground-fault-ohm", "1", "--out", out)
	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	s, err := bounds.Study(g.Parts()[0])
	require.NoError(t, err)
	links := s.Duties[0][0].Links
	require.NotEmpty(t, links)
	for _, link := range links {
		require.Less(t, link.Ratio, 2.0)
	}
}
