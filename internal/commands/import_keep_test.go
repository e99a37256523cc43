package commands

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportKeepsTheKeysOfAGridInEitherOfTOMLsLayouts(t *testing.T) {
	model := savedAs(t, "m.dss", `new circuit.moor basekv=12.47 bus1=sub r1=0.1 x1=0.9 r0=0.1 x0=0.9
new line.moor bus1=sub bus2=a r1=0.3 x1=0.4 r0=0.6 x0=1.4 length=1 units=km
new load.a bus1=a kw=500`)
	out := savedAs(t, "grid.toml", textOf(t, "../planning/planner/testdata/large-fuse.toml"))
	for range 2 { // the first reads inline tables, and the second what import writes
		exitsWith(t, 0, "import", model, "--out", out)
		require.Contains(t, textOf(t, out), "fire_risk = true")
	}
}

func TestADeltaSecondaryIsOfferedAGroundingBank(t *testing.T) {
	model := savedAs(t, "m.dss", `new circuit.mill basekv=12.47 bus1=sub r1=0.1 x1=0.9 r0=0.1 x0=0.9
new line.high bus1=sub bus2=a r1=0.3 x1=0.4 r0=0.6 x0=1.4 length=1 units=km
new transformer.t buses=[a b] conns=[delta delta] kvs=[12.47 4.16] kvas=[3000 3000] xhl=6
new line.low bus1=b bus2=c r1=0.3 x1=0.4 r0=0.6 x0=1.4 length=1 units=km
new load.c bus1=c kv=4.16 kw=500 conn=delta`)
	out := savedAs(t, "grid.toml", "")
	exitsWith(t, 0, "import", model, "--out", out)
	require.Contains(t, exitsWith(t, 1, "plan", out, "--out", t.TempDir()), "on the bus before low")
}
