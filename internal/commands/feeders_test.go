package commands

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
)

// feederStorm puts every promise to the test: churn, faults, a lost leader, and then a lost zone.
const feederStorm = `duration = "62s"
grid = { file = "grid.toml", control = "permit", every_group = true }
network = { delay = "2ms", jitter = "1ms" }
event = [
  { kind = "churn", at = "0s", for = "24s", rate = 50, skew = 1.1 },
  { kind = "short_circuit", at = "1s", for = "44s", rate = 2 },
  { kind = "short_circuit", at = "1s", for = "22s", rate = 2, during_switch = true },
  { kind = "kill", at = "10s", for = "3s", target = "leader", count = 1 },
  { kind = "partition", at = "25s", for = "18s", target = "zone", count = 4 },
]
`

// For the public feeders on real processes, run `go test ./internal/commands -run PublicFeeders -processes`.
var onProcesses = flag.Bool("processes", false, "take the public feeders through their storm on real processes, in real time")

func TestPublicFeedersHoldEveryPromiseInAStorm(t *testing.T) {
	sweeptest.Long(t)
	const data = "../../../shared/data/"
	if _, err := os.Stat(data); err != nil {
		t.Skip("needs ../shared/data")
	}
	program := filepath.Join(t.TempDir(), "epochrelay")
	if *onProcesses {
		built, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../../cmd/epochrelay").CombinedOutput()
		require.NoError(t, err, "%s", built)
	}
	for _, c := range []struct{ model, sites string }{
		{model: "opendss/13Bus/IEEE13Nodeckt.dss --source-mva 60", sites: "675 680 633"},
		{model: "opendss/123Bus/IEEE123Master.dss --source-mva 60", sites: "48 65 83 30"},
		{model: "opendss/8500-Node/Master.dss", sites: "l3029502"},
		{model: "pandapower/mv_oberrhein.json --source-mva 1000 --line-z0z1 3 --vector-group Dyn --inverter-limit 1.2 --propose-transfers"},
	} {
		t.Run(filepath.Dir(strings.Fields(c.model)[0]), func(t *testing.T) {
			t.Parallel()
			succeeds := func(args ...string) string {
				var said strings.Builder
				require.Zero(t, Converse(args, nil, &said, &said), "%s", &said)
				return said.String()
			}
			scenario := savedAs(t, "storm.toml", feederStorm)
			gridFile, out := filepath.Join(filepath.Dir(scenario), "grid.toml"), t.TempDir()
			command := append(strings.Fields("import "+data+c.model), "--out", gridFile)
			if c.sites != "" {
				list := "site,bus,kind,kva,support\n" + regexp.MustCompile(`(\w+) ?`).ReplaceAllString(c.sites, "pv-$1,$1,solar,400,no\n")
				command = append(command, "--sites", savedAs(t, "sites.csv", list))
			}
			succeeds(command...)
			require.Contains(t, succeeds("plan", gridFile, "--out", t.TempDir()), "Proven")
			if *onProcesses {
				said, err := exec.CommandContext(t.Context(), program, "run", scenario, "--out", out).CombinedOutput()
				require.NoError(t, err, "%s", said)
			} else {
				succeeds("sim", scenario, "--out", out)
			}

			var report struct {
				Promises map[string]struct{ Checked int }
				Untested []string
			}
			text, err := os.ReadFile(filepath.Join(out, "report.json"))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &report))
			require.Empty(t, report.Untested)
			for _, promise := range strings.Fields("P1 P2 P3 P4 P5 P6") {
				require.Positive(t, report.Promises[promise].Checked, promise)
			}
		})
	}
}
