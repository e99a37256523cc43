package commands

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const importCases = "../physics/importer/testdata/cases/"

// importAndPlan imports a case, and returns its grid with all that both commands printed.
func importAndPlan(t *testing.T, planStatus int, command string) (*grid.Grid, string) {
	t.Helper()
	out, args := filepath.Join(t.TempDir(), "g.toml"), strings.Fields(command)
	for i, arg := range args {
		if !filepath.IsAbs(arg) && (strings.HasSuffix(arg, ".dss") || strings.HasSuffix(arg, ".csv")) {
			args[i] = importCases + arg
		}
	}
	said := exitsWith(t, 0, slices.Concat([]string{"import"}, args, []string{"--out", out})...)
	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	return g, said + exitsWith(t, planStatus, "plan", out, "--out", t.TempDir())
}

func TestImportedCasesAreProvenOnEveryLiveLine(t *testing.T) {
	for command, want := range map[string]string{
		"behind-step-down.dss":                            "3 of 3 live lines",
		"half-open.dss":                                   "4 of 4 live lines",
		"dead-conductor.dss":                              "wires that nothing feeds are left out: line spur",
		"type-3.dss":                                      "with 2 sources",
		"definite-delay.dss --keep-settings":              "2 of 2 live lines",
		"series-fuses.dss --relays series-fuses.csv":      "10 of 10 live lines",
		"stepdown.dss --relays stepdown.csv":              "accepts that with no_backup: R-S\n",
		"base.dss --relays large-fuse.csv":                "9 of 9 live lines",
		"base.dss --relays tie-recloser.csv":              "Transfers: 2, of which 0 are refused",
		"base.dss --relays non-directional.csv":           "9 of 9 live lines",
		"base.dss --relays relays.csv --sites type-3.csv": "with 2 sources",
		"base.dss --relays relays-fuses.csv --fuses save": "9 of 9 live lines",
	} {
		_, said := importAndPlan(t, 0, command)
		require.Contains(t, said, want, command)
	}
}

func TestImportedCasesThatHaveNoProof(t *testing.T) {
	for command, want := range map[string]string{
		"two-reclosers.dss --keep-settings --ground-fault-ohm 3":                                  "up, group 1, trails down",
		"fast-curve.dss --keep-settings --ground-fault-ohm 3":                                     "mid, group 1, trails tap",
		"base.dss --relays non-directional.csv --sites machine-grounded.csv --ground-fault-ohm 2": "R-A2",
	} {
		_, said := importAndPlan(t, exitBroken, command)
		require.Contains(t, said, want, command)
	}
}

func TestImportGivesUpOnlyWhatTheUserLeftOpen(t *testing.T) {
	// The head must be set above its 7 MW, and so cannot see the end of the long line.
	model := savedAs(t, "m.dss", `new circuit.c basekv=11 bus1=s r1=0.06 x1=0.6 r0=0.06 x0=0.6
		new line.short s a r1=0.2 x1=0.35 r0=0.6 x0=1 length=1 units=km
		new line.long a b r1=0.6 x1=0.4 r0=0.9 x0=1.2 length=6 units=km
		new load.a bus1=a kv=11 kw=7000 conn=delta`)
	accepted := func(r grid.Relay) bool { return r.NoBackup != "" }
	g, said := importAndPlan(t, 0, model)
	require.Equal(t, 20.0, g.Limits.GroundFaultOhm)
	require.False(t, slices.ContainsFunc(g.Relays, accepted))
	require.Contains(t, said, "gets a backup of its own, on a switch before it: long")

	g, _ = importAndPlan(t, 0, model+" --max-relays 2")
	require.True(t, slices.ContainsFunc(g.Relays, accepted), "no more relays may be added")

	list := " --relays " + savedAs(t, "r.csv", "relay,line\nhead,short\nspur,long\n")
	g, said = importAndPlan(t, 0, model+list)
	require.False(t, slices.ContainsFunc(g.Relays, accepted), "real relays keep their backup")
	require.Less(t, g.Limits.PhaseFaultOhm, 2.0)
	require.Contains(t, said, "no plan was found at 2 ohm")

	g, _ = importAndPlan(t, exitBroken, model+list+" --phase-fault-ohm 2")
	require.Equal(t, 2.0, g.Limits.PhaseFaultOhm)
}

func TestARelayMustTrailAFusesTotalClearing(t *testing.T) {
	// The groups trail only the minimum melt. At 500 A the 100 A link clears in 3.94 s, and R-A2 operates in 4.05 s.
	said := exitsWith(t, exitBroken, "verify", importCases+"large-fuse.toml", "--groups", importCases+"large-fuse-groups.csv")
	require.Regexp(t, `R-A2, group 1, trails F2, .* \(ground\), and needs 0.120 s`, said)
	require.Contains(t, said, "failures: 1")
	require.Contains(t, exitsWith(t, 0, "plan", importCases+"large-fuse.toml", "--out", t.TempDir()), "9 of 9 live lines")
}

func TestARefusalNamesTheLinkThatWouldDo(t *testing.T) {
	for rating, want := range map[string]struct {
		status int
		text   string
	}{"20": {exitBroken, "give F2 a 30T link"}, "100": {0, "may trip first: F2 (below"}} {
		list := savedAs(t, "r.csv", "relay,line,kind,rating_a\nCB-A,a1,,\nR-A2,a2,,\nR-A3,a3,,\nCB-B,b1,,\nR-B2,b2,,\nF2,tap2,fuse,"+rating)
		_, said := importAndPlan(t, want.status, "base.dss --ground-fault-ohm 3 --phase-fault-ohm 2 --relays "+list)
		require.Contains(t, said, want.text)
	}
}

func TestUSCurvesAreJudged(t *testing.T) {
	out := filepath.Join(t.TempDir(), "g.toml")
	exitsWith(t, 0, "import", importCases+"base.dss", "--relays", importCases+"relays.csv", "--out", out)
	// On U3 with a dial of 5, 536 A over a pickup of 240 A takes 5 x (3.88 / 3.99 + 0.0963) s.
	require.Contains(t, exitsWith(t, exitBroken, "verify", out, "--groups", importCases+"us-curves.csv"), "CB-A, group 1, takes 5.3")
}
