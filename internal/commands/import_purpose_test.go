package commands

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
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

func TestTheStudySetsTheSettingsInServiceBesideThePlans(t *testing.T) {
	model := savedAs(t, "m.dss", `new circuit.c basekv=11 bus1=s r1=0.1 x1=1 r0=0.1 x0=1
new line.l1 bus1=s bus2=a r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=2 units=km
new line.l2 bus1=a bus2=b r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=2 units=km
new load.town bus1=b kv=11 kw=700 pf=0.95
new relay.head monitoredobj=line.l1 phasecurve=very_inv phasetrip=321 tdphase=2 shots=1
new recloser.far monitoredobj=line.l2 phasetrip=123 shots=2 numfast=0 recloseintervals=[5]`)
	out, dir := savedAs(t, "grid.toml", ""), t.TempDir()
	exitsWith(t, 0, "import", model, "--fire-risk", "--out", out)
	exitsWith(t, 0, "plan", out, "--out", dir)
	_, table, found := strings.Cut(textOf(t, filepath.Join(dir, studypage.FileName)), "What the plan changes")
	require.True(t, found)
	table, _, _ = strings.Cut(table, "</table>")
	require.Regexp(t, `(?s)>head<.{0,20}>phase: 321 A, ieee-vi × 2<.{0,20}>phase: [^<]*ground: `, table)
	require.Regexp(t, `(?s)>phase: 123 A, d × 1; recloses after \[5\] s<.{0,20}>phase: [^<]*recloses after \[5\] s<.{0,20}>(phase: [^<;]*; ground: [^<;]*|does not trip)<`, table)

	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	digest := g.Digest()
	g.Relays[0].InService = "as the record card has it"
	require.Equal(t, digest, g.Digest(), "no proof reads it")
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
