package commands

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
)

// planned is what the plan command wrote for a small utility.
type planned struct {
	*testing.T
	dir, grid string
	rows      [][]string
}

func planSmallUtility(t *testing.T) *planned {
	return planText(t, "[grid]\nfeeders = 2\nrelays = 24\nsites = 12\nseed = 7\n", "--scheme", "leases")
}

func (p *planned) cell(row int, column string) *string {
	return &p.rows[row][slices.Index(p.rows[0], column)]
}

// verify runs the command on the rows as they now are.
func (p *planned) verify(options ...string) (status int, v verdict) {
	var text, stdout, stderr strings.Builder
	require.NoError(p, csv.NewWriter(&text).WriteAll(p.rows))
	path := filepath.Join(p.dir, "edited.csv")
	require.NoError(p, os.WriteFile(path, []byte(text.String()), 0o600))
	if status = Main(append([]string{"verify", p.grid, "--groups", path, "--json"}, options...), &stdout, &stderr); status != exitBadInput {
		require.NoError(p, json.Unmarshal([]byte(stdout.String()), &v))
	}
	return status, v
}

func TestVerifyRebuildsThePlanFromItsGroups(t *testing.T) {
	p, out := planSmallUtility(t), t.TempDir()
	status, v := p.verify("--out", out)
	require.Zero(t, status)
	require.NotEmpty(t, v.Transitions)
	rebuilt, err := plan.Load(filepath.Join(out, plan.FileName))
	require.NoError(t, err)

	var summary figures.Summary
	text, err := os.ReadFile(filepath.Join(p.dir, figures.FileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &summary))
	require.Equal(t, summary.Digest, rebuilt.Digest)
	require.Less(t, summary.OperateS.Adaptive, summary.OperateS.Fixed)
	require.Less(t, summary.BoundS.Fixed, summary.OperateS.Fixed)
	require.Less(t, summary.BoundS.Adaptive, summary.OperateS.Adaptive)
	require.Greater(t, summary.GroundOhm.Least.Fixed, 20.0)
	require.Greater(t, summary.PhaseOhm.Least.Adaptive, summary.PhaseOhm.Least.Fixed)
	require.GreaterOrEqual(t, summary.PhaseOhm.Median.Adaptive, summary.PhaseOhm.Median.Fixed)
}

func TestVerifyFindsWhereUnlabelledGroupsAreSafe(t *testing.T) {
	p := planSmallUtility(t)
	for row := range p.rows[1:] {
		*p.cell(row+1, "envelope") = ""
	}
	status, v := p.verify()
	require.Zero(t, status)
	require.Positive(t, v.OrderedPairs)
}

func TestVerifyPinpointsALoweredMultiplier(t *testing.T) {
	p, tried := planSmallUtility(t), 0
	for row := 1; row < len(p.rows); row += 3 {
		if relay := *p.cell(row, "relay"); !slices.Contains([]string{"F1.R1", "F1.R2", "F2.R2"}, relay) {
			continue
		}
		tms := p.cell(row, "tms")
		before := *tms
		value, err := strconv.ParseFloat(before, 64)
		require.NoError(t, err)
		*tms = fmt.Sprint(value * 0.7)
		status, v := p.verify()
		require.Equal(t, exitBroken, status, p.rows[row])
		margins := 0
		for _, failure := range v.Failures {
			require.Equal(t, *p.cell(row, "relay"), failure.Relay)
			if failure.MarginS != nil {
				margins++
				require.Equal(t, *p.cell(row, "group"), fmt.Sprint(failure.Group))
				require.Less(t, *failure.MarginS, 0.304)
				require.NotEmpty(t, failure.Primary+failure.Fault+failure.State)
			}
		}
		require.Positive(t, margins)
		*tms = before
		tried++
	}
	require.Greater(t, tried, 4)
}

func TestVerifyNamesTheTransferThatGroupsDoNotCover(t *testing.T) {
	p := planSmallUtility(t)
	p.rows = slices.DeleteFunc(p.rows, func(row []string) bool { return strings.HasPrefix(row[4], "reverse") })
	status, v := p.verify()
	require.Equal(t, exitBroken, status)
	require.Contains(t, v.Failures[0].State, "transfer")
	status, v = p.verify("--without-transfer", "F1-to-F2", "--without-transfer", "F2-to-F1")
	require.Zero(t, status)
	require.Len(t, v.Refused, 2)

	p.rows = slices.DeleteFunc(p.rows, func(row []string) bool { return row[1] == "F2.R1" })
	status, _ = p.verify()
	require.Equal(t, exitBadInput, status)
}

func TestVerifyRefusesAReverseElementThatNothingGrades(t *testing.T) {
	p := planSmallUtility(t)
	for _, row := range p.rows {
		if row[1] == "F1.R1" && row[4] == "phase" {
			p.rows = append(p.rows, slices.Replace(slices.Clone(row), 4, 5, "reverse_phase"))
		}
	}
	status, v := p.verify()
	require.Equal(t, exitBroken, status)
	require.Contains(t, v.Failures[0].Problem, "reverse element")
}

func (p *planned) read(name string) string {
	text, err := os.ReadFile(filepath.Join(p.dir, name))
	require.NoError(p, err)
	return string(text)
}

func TestVerifyRefusesAColumnThatItWouldNotRead(t *testing.T) {
	p := planSmallUtility(t)
	for row := range p.rows {
		p.rows[row] = append(p.rows[row], "")
	}
	*p.cell(0, "") = "highset_a"
	status, _ := p.verify()
	require.Zero(t, status)
	*p.cell(1, "highset_a") = "500"
	status, _ = p.verify()
	require.Equal(t, exitBadInput, status)
}

func TestVerifyLeavesNoOlderFileBesideItsPlan(t *testing.T) {
	p := planSmallUtility(t)
	before, old := p.read(groups.FileName), p.read(figures.FileName)
	p.rows = slices.DeleteFunc(p.rows, func(row []string) bool { return row[3] != "default" && row[3] != "envelope" })
	for row := range p.rows[1:] {
		*p.cell(row+1, "group") = "1"
	}
	status, v := p.verify("--out", p.dir)
	require.Zero(t, status)
	require.Equal(t, v.Relays, v.Groups)
	require.Less(t, len(p.read(groups.FileName)), len(before))
	require.NotEqual(t, old, p.read(figures.FileName))

	// The table that it reads stays as it is, notes and all.
	own, table := "Approved\n"+before, filepath.Join(p.dir, groups.FileName)
	require.NoError(t, os.WriteFile(table, []byte(own), 0o600))
	exitsWith(t, 0, "verify", p.grid, "--groups", table, "--out", p.dir)
	require.Equal(t, own, p.read(groups.FileName))
	require.Equal(t, old, p.read(figures.FileName))
}

func TestPlanSparesThePlanThatIsRunning(t *testing.T) {
	p := planSmallUtility(t)
	running := p.read(plan.FileName)
	exitsWith(t, exitBadInput, "plan", p.grid, "--scheme", "fixed", "--after", filepath.Join(p.dir, plan.FileName), "--after-grid", p.grid, "--out", p.dir)
	require.Equal(t, running, p.read(plan.FileName))
}

func TestEveryResultNamesWhatItLeavesOut(t *testing.T) {
	p := &planned{T: t, dir: t.TempDir()}
	p.grid = filepath.Join(p.dir, "grid.toml")
	require.NoError(t, os.WriteFile(p.grid, []byte("[grid]\nprofile = 'mixed'\nfeeders = 1\nrelays = 5\nsites = 1\ncontrol = 'report'\n"), 0o600))
	var planned, verified strings.Builder
	require.Zero(t, Main([]string{"plan", p.grid, "--out", p.dir}, &planned, &planned))
	require.Zero(t, Main([]string{"verify", p.grid, "--groups", filepath.Join(p.dir, groups.FileName), "--json"}, &verified, &verified))
	for _, text := range []string{planned.String(), verified.String(), p.read(figures.FileName), p.read("study.html")} {
		require.Regexp(t, `(?s)behind service transformers.*F1\.B1\.T1`, text)
	}
	require.Contains(t, planned.String(), "sites that do not wait for permits")
}

func TestKeepListsTheRelaysToLoadAndWhy(t *testing.T) {
	p := planLargeFuse(t)
	keep := func(kw string) string {
		grown := savedAs(t, "grown.toml", strings.Replace(textOf(t, p.grid), "kw = 1200", "kw = "+kw, 1))
		return exitsWith(t, 0, "plan", grown, "--keep", filepath.Join(p.dir, plan.FileName), "--out", t.TempDir())
	}
	require.Contains(t, keep("1220"), "To be loaded: 0 of 2 relays.")
	require.Regexp(t, `To be loaded: 2 of 2 relays.\n  head: group .*\n  main: group 1 can trip on cold load`, keep("1700"))
}
