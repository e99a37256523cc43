package commands

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
)

// imported returns a model's grid, or nil if it is refused, and all that import printed.
func imported(t *testing.T, args ...string) (*grid.Grid, string) {
	t.Helper()
	var said strings.Builder
	out := filepath.Join(t.TempDir(), "g.toml")
	if Main(slices.Concat([]string{"import", "--out", out}, args), &said, &said) != 0 {
		return nil, said.String()
	}
	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	return g, said.String()
}

// Each flag must change the grid, or be refused, or have a note that does not claim a change.
func TestNoFlagOfImportIsIgnoredInSilence(t *testing.T) {
	values := map[string]string{
		"source-mva": "90", "source-xr": "7", "source-z0z1": "2", "line-z0z1": "3.5", "vector-group": "Dyn", "inverter-limit": "1.5",
		"machine-reactance": "0.25", "fixed-taps": "true", "keep-settings": "true", "propose-transfers": "true", "fuses": "save",
		"max-depth": "1", "max-relays": "1", "phase-fault-ohm": "0.125", "ground-fault-ohm": "0.25",
		"fresh": "true", "keep": "absent.toml", "leave-out": "load.absent", "fire-risk": "true", "relay-type": "wide-range",
		// No model has what these lists name.
		"curves":   savedAs(t, "curves.csv", "curve,multiple,seconds\nx,1,9\nx,9,1\n"),
		"services": savedAs(t, "services.csv", "line\nx\n"),
		"relays":   savedAs(t, "relays.csv", "relay,line\nR,x\n"), "sites": savedAs(t, "sites.csv", "site,bus,kind,kva\nS,x,solar,9\n"),
		"transfers": savedAs(t, "transfers.csv", "transfer,open,close\nT,x,y\n"), "types": savedAs(t, "t.toml", "version = 1\n"),
	}
	newImport().Flags().VisitAll(func(flag *pflag.Flag) {
		require.True(t, flag.Name == "out" || values[flag.Name] != "", "give --%s a value here", flag.Name)
	})
	for _, model := range []string{"lacking.dss", "two-reclosers.dss", "lacking.json", "motor-start.json"} {
		needed := map[string]string{}
		if model == "lacking.json" {
			needed = map[string]string{"source-mva": "200", "line-z0z1": "3", "vector-group": "YNyn", "inverter-limit": "1.2", "machine-reactance": "0.2"}
		}
		with := func(name string) (*grid.Grid, string) {
			args := []string{importCases + model}
			for flag, value := range values {
				if flag == name {
					args = append(args, "--"+flag+"="+value)
				} else if needed[flag] != "" {
					args = append(args, "--"+flag+"="+needed[flag])
				}
			}
			return imported(t, args...)
		}
		plain, said := with("")
		require.NotNil(t, plain, said)
		for name := range values {
			g, said := with(name)
			isIdle := strings.Contains(said, "note: --"+name+" ") && !strings.Contains(said, "note: --"+name+" "+values[name]+" gives")
			switch {
			case g == nil:
				assert.Regexp(t, "--"+name+"|/"+name+".csv", said, model)
			case g.Digest() == plain.Digest():
				assert.True(t, isIdle, "%s with --%s: %s", model, name, said)
			default:
				assert.NotContains(t, said, "--"+name+" has no effect", model)
			}
		}
	}
}

// A flag that is given twice, or as 0 where that means nothing, is an error.
func TestAFlagsValueThatWouldBeLostIsRefused(t *testing.T) {
	for flags, want := range map[string]string{
		"--line-z0z1=0": "above zero", "--max-depth=0": "above zero", "--sites=": "needs a value", "--source-mva=30 --source-mva=90": "only once",
	} {
		g, said := imported(t, append(strings.Fields(flags), importCases+"base.dss")...)
		assert.Nil(t, g, flags)
		assert.Contains(t, said, want)
	}
}

// `plan`, `verify` and the study repeat what was assumed and left out, and give each source's fault level. `summary.json` has them
// under `coverage`, as `assumed`, `left_out` and `fault_levels`.
func TestWhatAnImportAssumedGoesWithEveryProof(t *testing.T) {
	for model, wanted := range map[string][]string{
		"ideal-source":          {"the source is almost ideal", "509086 kA at bus sub"},
		"zero-sequence-default": {"these lines have no r0 and x0", "less resistance in zero sequence than in positive", "line.head, line.mid, line.tail"},
	} {
		p := importAndProve(t, importCases+model+".dss", "--relays", importCases+model+".relays.csv")
		var summary figures.Summary
		text, err := os.ReadFile(filepath.Join(p.dir, figures.FileName))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &summary))
		verify := []string{"verify", filepath.Join(p.dir, "g.toml"), "--groups", filepath.Join(p.dir, "groups.csv")}
		verified, page := exitsWith(t, 0, verify...), pagetest.Render(t, filepath.Join(p.dir, "study.html"), nil)
		for _, said := range []string{strings.Join(summary.Coverage.Assumed, "\n"), verified, exitsWith(t, 0, append(verify, "--json")...), page} {
			for _, want := range wanted {
				assert.Contains(t, said, want, model)
			}
			assert.NotRegexp(t, `\bx1\b[^=]`, said, "the line code gives it")
		}
		if model == "zero-sequence-default" { // 13.8 kV behind 0.1 + 1.2j, and 0.3 + 3.5j round the ground loop
			level := summary.Coverage.FaultLevels[0]
			assert.InDeltaSlice(t, []float64{158.15, 6.617, 6.804}, []float64{level.MVA, level.ThreePhaseKA, level.GroundKA}, 0.005)
			assert.Contains(t, verified, "source at bus sub: 158.2 MVA, 6.62 kA in three phases and 6.80 kA to ground")
			assert.Regexp(t, `<td>158.2</td>\s*<td>6.62</td>\s*<td>6.80</td>`, page)
		}
		assert.Contains(t, exitsWith(t, 0, "plan", filepath.Join(p.dir, "g.toml"), "--out", t.TempDir()), wanted[0])
	}
}

func TestImportKeepsTheFireRiskOfTheGridThatItReplaces(t *testing.T) {
	g, _ := imported(t, importCases+"two-reclosers.dss")
	g.Feeders[0].FireRisk = true
	out := filepath.Join(t.TempDir(), "g.toml")
	require.NoError(t, g.WriteFile(out))
	for _, fresh := range []string{"false", "false", "true"} {
		var said strings.Builder
		require.Zero(t, Main([]string{"import", importCases + "two-reclosers.dss", "--out", out, "--fresh=" + fresh}, &said, &said), said.String())
		g, err := grid.ReadFile(out)
		require.NoError(t, err)
		require.Equal(t, fresh == "false", g.Feeders[0].FireRisk)
	}
}
