package commands

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const sampleGrid = "../physics/grid/testdata/v1.toml"

// faultsTable runs the command, and returns its header and each row's amps by the row's names.
func faultsTable(t *testing.T, file, options string) (string, map[string][]float64) {
	t.Helper()
	var stdout, stderr strings.Builder
	require.Zero(t, Main(append([]string{"faults", file, "--csv"}, strings.Fields(options)...), &stdout, &stderr), stderr.String())
	rows, err := csv.NewReader(strings.NewReader(stdout.String())).ReadAll()
	require.NoError(t, err)
	names := strings.Count(strings.Split(strings.Join(rows[0], ","), ",a,")[0], ",") + 1
	table := map[string][]float64{}
	for _, row := range rows[1:] {
		key := strings.Join(row[:names], " ")
		for _, cell := range row[names:] {
			amps, err := strconv.ParseFloat(cell, 64)
			require.NoError(t, err)
			table[key] = append(table[key], amps)
		}
	}
	return strings.Join(rows[0], ","), table
}

func TestFaultsPrintsEveryBus(t *testing.T) {
	header, table := faultsTable(t, sampleGrid, "--type all-phase --no-sites --load 0")
	require.Equal(t, "bus,a,b,c", header)
	require.Len(t, table, 6)
	require.InDeltaSlice(t, []float64{9965, 9965, 9965}, table["busbar"], 20, "7.2 kV over 0.7225 ohm")
	require.Equal(t, []float64{0, 0}, []float64{table["farm"][0], table["farm"][2]}, "it has phase B alone")

	_, infeed := faultsTable(t, sampleGrid, "--load 0")
	require.Greater(t, infeed["busbar"][0], table["busbar"][0]+300, "sites count unless told otherwise")
}

func TestFaultsShowsDirectionsAndShares(t *testing.T) {
	_, relays := faultsTable(t, sampleGrid, "--bus N1 --type bg --show relays")
	require.Greater(t, relays["n1 north-head"][5], 3000.0, "ground, forward")
	require.Greater(t, relays["n1 south-head"][6], 100.0, "the machine's ground current, in reverse")

	const place = "--line tie --at 0.2 --transfer north-to-south --type abc "
	_, total := faultsTable(t, sampleGrid, place)
	_, sources := faultsTable(t, sampleGrid, place+"--show sources")
	require.InEpsilon(t, total["tie"][0], sources["tie mill grid"][3]+sources["tie weir machine"][3]+sources["tie store battery"][3], 0.01)
}

func TestFaultsNamesABadOption(t *testing.T) {
	for options, want := range map[string]string{
		"--type abx":        `--type: fault type "abx" is none of`,
		"--bus nowhere":     `--bus: the grid has none named "nowhere"`,
		"--line tie":        `--line: "tie" is open`,
		"--at 0.2":          "--at: applies only with --line",
		"--ohm -1":          "--ohm: must be from 0",
		"--load NaN":        "--load: must be from 0",
		"--show everything": `--show: "everything" is none of`,
	} {
		var stdout, stderr strings.Builder
		require.Equal(t, exitBadInput, Main(append([]string{"faults", sampleGrid}, strings.Fields(options)...), &stdout, &stderr))
		require.Contains(t, stderr.String(), want)
		require.Empty(t, stdout.String())
	}
}

func TestFaultsMatchesThePublishedIEEE123Currents(t *testing.T) {
	const cases = "../../../shared/data/opendss/ShortCircuitCases/"
	reference, err := os.ReadFile(cases + "ieee123_all_phase_fault_amps.csv")
	if err != nil {
		t.Skip("the public feeders are not beside the repository")
	}
	rows, err := csv.NewReader(bytes.NewReader(reference)).ReadAll()
	require.NoError(t, err)
	require.Greater(t, len(rows), 60)
	_, table := faultsTable(t, cases+"IEEE123Master-SC.dss", "--type all-phase")
	for _, row := range rows[1:] {
		// The model's line to these nodes is shorter than the one behind the reference.
		if slices.Contains([]string{"81", "82", "83"}, row[0]) {
			continue
		}
		for phase, cell := range row[1:4] {
			want, err := strconv.ParseFloat(cell, 64)
			require.NoError(t, err)
			require.InDelta(t, want, table[row[0]][phase], 0.015*want, "node %s", row[0])
		}
	}
}

func TestFaultsInAnIslandAreHeldToTheBatterysLimit(t *testing.T) {
	const typed, place = "../physics/grid/testdata/v1-types.toml", "--island hill --no-sites --bus h1 --type abc "
	_, total := faultsTable(t, typed, place)
	require.InEpsilon(t, 111.1, total["h1"][0], 1e-3, "1.2 times 2 MVA at 12.47 kV")
	_, sources := faultsTable(t, typed, place+"--show sources")
	require.InEpsilon(t, total["h1"][0], sources["h1 hill grid-forming"][3], 1e-3)
}

func TestFaultsRefusesVoltsForKilovolts(t *testing.T) {
	text, err := os.ReadFile(sampleGrid)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "g.toml")
	require.NoError(t, os.WriteFile(path, bytes.Replace(text, []byte("leg_kv = 12.47"), []byte("leg_kv = 12470"), 1), 0o600))
	var stdout, stderr strings.Builder
	require.Equal(t, exitBadInput, Main([]string{"faults", path}, &stdout, &stderr))
	require.Contains(t, stderr.String(), `g.toml: [[load]] "town": leg_kv: 12470 kV does not suit bus "n2", which is at 12.47 kV`)
}
