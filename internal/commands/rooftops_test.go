package commands

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRooftopSolarLeavesRelaysTheirReach(t *testing.T) {
	var model strings.Builder
	model.WriteString("new circuit.town basekv=12.47 bus1=b0 r1=0.1 x1=1.1 r0=0.1 x0=1\n")
	for i := 1; i <= 3; i++ {
		fmt.Fprintf(&model, "new line.l%d bus1=b%d bus2=b%[1]d r1=0.3 x1=0.42 r0=0.6 x0=1.4 length=2 units=km\n", i, i/2)
		fmt.Fprintf(&model, "new load.d%d bus1=b%[1]d kv=12.47 kw=900 pf=0.95\n", i)
	}
	for i := range 30 {
		fmt.Fprintf(&model, "new pvsystem.roof%d bus1=b%d.%d phases=1 kv=7.2 kva=75 pmpp=75\n", i, 2+i%2, 1+i%3)
	}
	g, said := importAndPlan(t, 0, savedAs(t, "roofs.dss", model.String()))
	require.True(t, g.Relays[0].NonDirectional)
	require.Contains(t, said, "taken to be non-directional")
	require.NotContains(t, said, "no plan was found at")
}
