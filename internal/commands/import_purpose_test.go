package commands

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// longFeeder has ten lengths of trunk, each with a single-phase lateral of 3 km and 600 kW.
func longFeeder(t *testing.T, km float64) string {
	script := "new circuit.c basekv=12.47 bus1=b0 r1=0.1 x1=1 r0=0.1 x0=1\n"
	for i := range 10 {
		script += fmt.Sprintf(`new line.t%d bus1=b%[1]d bus2=b%[2]d r1=0.2 x1=0.4 r0=0.5 x0=1.2 length=%[4]g units=km
new line.s%[1]d phases=1 bus1=b%[2]d.%[3]d bus2=e%[1]d.%[3]d r1=1 x1=0.8 length=3 units=km
new load.d%[1]d phases=1 bus1=e%[1]d.%[3]d kv=7.2 kw=600
`, i, i+1, i%3+1, km)
	}
	return savedAs(t, "m.dss", script)
}

func TestAnImportForFireRiskSaysWhatItsFastTripCosts(t *testing.T) {
	model, out := longFeeder(t, 1.2), savedAs(t, "grid.toml", "")
	said := exitsWith(t, 0, "import", model, "--fire-risk", "--out", out)
	require.Contains(t, said, "4 relays and fuses in place of 15, so a fault cuts off 67% of the load on average in place of 40%")
	require.Contains(t, said, "2 ohm between phases and 2.28 ohm to ground, in place of 2 and 3.8 ohm")
	require.Regexp(t, `t0 +fast-trip +0.34 s`, exitsWith(t, 0, "plan", out, "--out", t.TempDir()))
	first, err := grid.ReadFile(out)
	require.NoError(t, err)

	require.Contains(t, exitsWith(t, 0, "import", model, "--out", out), "--fire-risk is kept from the earlier grid")
	again, err := grid.ReadFile(out)
	require.NoError(t, err)
	require.Equal(t, first.Digest(), again.Digest())
}

func TestAnImportForFireRiskLeavesWhatTheUserGave(t *testing.T) {
	g, said := imported(t, longFeeder(t, 1.2), "--fire-risk", "--ground-fault-ohm", "3.8", "--phase-fault-ohm", "2")
	require.Equal(t, []any{2.0, 3.8, true}, []any{g.Limits.PhaseFaultOhm, g.Limits.GroundFaultOhm, g.Feeders[0].FireRisk}, said)
	relays := savedAs(t, "relays.csv", "relay,line\nhead,t0\nmiddle,t3\nfar,t6\n")
	g, said = imported(t, longFeeder(t, 0.6), "--fire-risk", "--relays", relays)
	require.Len(t, g.Relays, 3, said)
}

// Laterals and the last recloser, which the usual designs let trip, do not see all faults of this feeder in under 1.58 s.
func TestAFastTripLetsTheRelaysTripThatItsReachNeeds(t *testing.T) {
	out := savedAs(t, "grid.toml", "")
	exitsWith(t, 0, "import", longFeeder(t, 1.2), "--out", out)
	forFire := savedAs(t, "fire.toml", strings.Replace(textOf(t, out), "[[feeder]]\n", "[[feeder]]\nfire_risk = true\n", 1))
	require.Regexp(t, `t0 +fast-trip +0.96 s`, exitsWith(t, 0, "plan", forFire, "--out", t.TempDir()))
}

const lowRangeType = `version = 1
[[relay_type]]
name = "low"
curves = [{ curve="u3", tms={min=0.5, max=15, step=0.01} }]
pickup_a = {min=0.1, max=3.2, step=0.01}
stages = 1
stage_a = {min=0.1, max=20, step=0.01}
delay_s = {min=0, max=200, step=0.025}
longest_time = true
directional = true
groups = 4
blind = "8ms"
`

func TestRelaysAndCTsAreFittedToTheirType(t *testing.T) {
	model := savedAs(t, "m.dss", `new circuit.c basekv=11 bus1=s r1=0.1 x1=1 r0=0.1 x0=1
new line.l1 bus1=s bus2=a r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=2 units=km
new load.town bus1=a kv=11 kw=7000 pf=0.95`)
	out, types := savedAs(t, "grid.toml", ""), savedAs(t, "types.toml", lowRangeType)
	require.Contains(t, exitsWith(t, 0, "import", model, "--out", out), "taken to have CTs for 5 A relays")
	require.Contains(t, exitsWith(t, 0, "import", model, "--types", types, "--relay-type", "low", "--out", out), "taken to have CTs for 1 A relays")
	exitsWith(t, 0, "plan", out, "--out", t.TempDir())
	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	relay := g.Relays[0]
	require.Equal(t, "low 600 4 8ms", fmt.Sprint(relay.Type.Name, " ", relay.CTRatio, relay.Groups, relay.SwitchTime))
	require.Contains(t, exitsWith(t, 2, "import", model, "--relay-type", "low", "--fresh", "--out", out), `--relay-type: there is no type named "low"`)
}

func TestAMeshIsNamedWhereItLeavesNoPlan(t *testing.T) {
	ring := func(km string) string {
		_, said := imported(t, savedAs(t, "m.dss", `new circuit.c basekv=11 bus1=s r1=0.1 x1=1 r0=0.1 x0=1
new line.head bus1=s bus2=a r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=1 units=km
new load.town bus1=a kv=11 kw=9000
new line.east bus1=a bus2=b r1=1 x1=0.4 r0=1.3 x0=1.2 length=`+km+` units=km
new line.west like=east bus1=a bus2=b`))
		return said
	}
	require.Regexp(t, "the network is meshed.*: east, west", ring("60"))
	require.NotContains(t, ring("1"), "meshed")
}

func TestALoopOfTheHighVoltageSupplyIsNamedAndLeftToItsOwnProtection(t *testing.T) {
	const model = `new circuit.c basekv=KV bus1=s mvasc3=900 mvasc1=800
new line.north bus1=s bus2=hv r1=0.1 x1=0.4 r0=0.3 x0=1.2 length=9 units=km
new line.south like=north bus1=s bus2=hv
new transformer.t buses=[hv mv] conns=[delta wye] kvs=[KV 11] kvas=[20000 20000] xhl=9
new line.out bus1=mv bus2=town r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=5 units=km
new load.town bus1=town kv=11 kw=900`
	for kv, status := range map[string]int{"110": 0, "33": 1} {
		out := savedAs(t, "grid.toml", "")
		exitsWith(t, 0, "import", savedAs(t, "m.dss", strings.ReplaceAll(model, "KV", kv)), "--out", out)
		said := exitsWith(t, status, "plan", out, "--out", t.TempDir())
		require.Regexp(t, []string{"unprotected: north .it is on a loop of the high-voltage supply", "line north is live, and no relay covers it: it lies on a closed loop"}[status], said)
	}
}
