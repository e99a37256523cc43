package commands

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// feederStorm puts every promise to the test: churn, faults, a lost leader, and then a lost zone.
const feederStorm = `duration = "50s"
grid = { file = "grid.toml", control = "permit" }
network = { delay = "2ms", jitter = "1ms" }
event = [
  { kind = "churn", at = "0s", for = "24s", rate = 50, skew = 1.1 },
  { kind = "short_circuit", at = "1s", for = "44s", rate = 2 },
  { kind = "short_circuit", at = "1s", for = "22s", rate = 2, during_switch = true },
  { kind = "kill", at = "10s", for = "3s", target = "leader", count = 1 },
  { kind = "partition", at = "25s", for = "18s", target = "zone", count = 4 },
]
`

func TestPublicFeedersHoldEveryPromiseInAStorm(t *testing.T) {
	const data = "../../../shared/data/"
	if _, err := os.Stat(data); err != nil {
		t.Skip("needs ../shared/data")
	}
	for _, c := range []struct {
		model, sites string
		// boltedOnly is for a feeder that has a plan only for ground faults with no resistance.
		boltedOnly bool
	}{
		{model: "opendss/13Bus/IEEE13Nodeckt.dss --source-mva 60", sites: "675 680 633"},
		{model: "opendss/123Bus/IEEE123Master.dss --source-mva 60", sites: "48 65 83 30"},
		{model: "opendss/8500-Node/Master.dss", sites: "l3029502", boltedOnly: true},
		{model: "pandapower/mv_oberrhein.json --source-mva 1000 --line-z0z1 3 --vector-group Dyn --inverter-limit 1.2 --propose-transfers"},
	} {
		t.Run(filepath.Dir(strings.Fields(c.model)[0]), func(t *testing.T) {
			t.Parallel()
			scenario := savedAs(t, "storm.toml", feederStorm)
			gridFile, out := filepath.Join(filepath.Dir(scenario), "grid.toml"), t.TempDir()
			command := append(strings.Fields("import "+data+c.model), "--out", gridFile)
			if c.sites != "" {
				list := "site,bus,kind,kva,support\n" + regexp.MustCompile(`(\w+) ?`).ReplaceAllString(c.sites, "pv-$1,$1,solar,400,no\n")
				command = append(command, "--sites", savedAs(t, "sites.csv", list))
			}
			exitsWith(t, 0, command...)
			if c.boltedOnly {
				text, err := os.ReadFile(gridFile)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(gridFile, regexp.MustCompile("ground_fault_ohm = .*").ReplaceAll(text, []byte("ground_fault_ohm = 0")), 0o600))
			}
			exitsWith(t, 0, "sim", scenario, "--out", out)

			var report struct {
				Promises map[string]struct{ Checked int }
			}
			text, err := os.ReadFile(filepath.Join(out, "report.json"))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &report))
			for _, promise := range strings.Fields("P1 P2 P3 P4 P5 P6") {
				require.Positive(t, report.Promises[promise].Checked, promise)
			}
		})
	}
}
