package importer

import (
	"flag"
	"fmt"
	"math"
	"math/cmplx"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

var (
	engineLibrary = flag.String("engine", "", "libdss_capi.so, to compare with the OpenDSS engine itself")
	firstScript   = flag.Int("first-script", 0, "the seed of the first script to give to the engine")
	scriptCount   = flag.Int("scripts", recordedScripts, "how many scripts to give to the engine")
	recordEngine  = flag.Bool("record", false, "save the engine's answers as "+recordedAnswers)
)

const (
	recordedScripts = 630
	recordedAnswers = "testdata/engine.csv"
)

// engineAnswers runs testdata/engine.py, which needs numpy, on the scripts.
func engineAnswers(t *testing.T, paths []string) string {
	var all []byte
	for batch := range slices.Chunk(paths, 500) {
		command := exec.CommandContext(t.Context(), "python3", append([]string{"testdata/engine.py", *engineLibrary}, batch...)...)
		command.Stderr = os.Stderr
		out, err := command.Output()
		require.NoError(t, err)
		if all != nil {
			out = out[slices.Index(out, '\n')+1:]
		}
		all = append(all, out...)
	}
	if *recordEngine {
		require.NoError(t, os.WriteFile(recordedAnswers, all, 0o600))
	}
	return save(t, "engine.csv", string(all))
}

// Without -engine, this compares with the recorded answers of DSS C-API 0.14.5.
//
// Small circuits have their properties set, edited and reordered at random. Two faults at every bus must match the engine's to 0.01%
// and 0.1 A, with loads as impedances, and sites and controls off. The answers for 630 scripts are recorded. They leave out cables,
// which `everything.dss` has, and sites' currents, settled taps and devices' operate times.
func TestGeneratedScriptsAgreeWithTheEngine(t *testing.T) {
	folder, answers := t.TempDir(), recordedAnswers
	var paths []string
	for seed := *firstScript; seed < *firstScript+*scriptCount; seed++ {
		paths = append(paths, filepath.Join(folder, fmt.Sprintf("%d.dss", seed)))
		require.NoError(t, os.WriteFile(paths[len(paths)-1], []byte(generatedScript(seed)), 0o600))
	}
	if *engineLibrary != "" {
		answers = engineAnswers(t, paths)
	}
	table, err := sheet.Read(answers, "script", "bus")
	require.NoError(t, err)
	rows := map[string][]sheet.Row{}
	for _, row := range table.Rows {
		rows[row.Name("script")] = append(rows[row.Name("script")], row)
	}
	outcomes, particulars := map[string]int{}, regexp.MustCompile(`^.*dss(:\d+)?:?|=[^:]*|[-\d.]{2,}`)
	for _, path := range paths {
		g, notes, err := Read(path, Options{FixedTaps: true, CurrentsOnly: true})
		switch want := rows[filepath.Base(path)]; {
		case want == nil:
			outcomes["the engine refuses it"]++
		case err != nil:
			outcomes["refused: "+particulars.ReplaceAllString(err.Error(), "")]++
		case strings.Contains(strings.Join(notes, "\n"), "so it gives these other values"):
			outcomes["a whole copy, with a note"]++
		default:
			if difference := differenceFromEngine(g, want); difference != "" {
				text, _ := os.ReadFile(path)
				t.Errorf("%s: %s\n%s", filepath.Base(path), difference, text)
				outcomes["differs"]++
			} else {
				outcomes["agrees"]++
			}
		}
	}
	for outcome, count := range outcomes {
		t.Logf("%6d %s", count, outcome)
	}
	require.Greater(t, outcomes["agrees"], len(paths)*3/4)
}

func differenceFromEngine(g *grid.Grid, rows []sheet.Row) string {
	for _, row := range rows {
		var got [4]float64
		for _, part := range g.Parts() {
			for _, bus := range part.Buses {
				if g.Buses[bus].Name != row.Name("bus") {
					continue
				}
				solver := atPeak(part)
				for phase, amps := range solver.SolveBus(bus, fault.AllPhase, 0).Fault {
					got[phase] = cmplx.Abs(amps)
				}
				if phases := solver.Phases(bus); slices.Contains(phases[:], true) {
					first := slices.Index(phases[:], true)
					got[3] = cmplx.Abs(solver.SolveBus(bus, fault.AG+fault.Type(first), 5).Fault[first])
				}
			}
		}
		for i, column := range []string{"a", "b", "c", "ground"} {
			// The engine ties floating windings to ground by a few parts per million, which draws a fraction of an amp.
			if want := row.Number(column); math.Abs(got[i]-want) > 1e-4*want+0.1 {
				return fmt.Sprintf("bus %s, %s: %.7g A, and the engine gives %.7g A", row.Name("bus"), column, got[i], want)
			}
		}
	}
	return ""
}
