package commands

import (
	"encoding/csv"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
)

// planLargeFuse plans that grid after some replacements in its text.
func planLargeFuse(t *testing.T, replacements ...string) *planned {
	text := textOf(t, "../planning/planner/testdata/large-fuse.toml")
	return planText(t, strings.NewReplacer(replacements...).Replace(text))
}

func planText(t *testing.T, text string, options ...string) *planned {
	p := &planned{T: t, dir: t.TempDir()}
	p.grid = filepath.Join(p.dir, "grid.toml")
	require.NoError(t, os.WriteFile(p.grid, []byte(text), 0o600))
	var output strings.Builder
	require.Zero(t, Main(append([]string{"plan", p.grid, "--out", p.dir}, options...), &output, &output), output.String())
	var err error
	p.rows, err = csv.NewReader(strings.NewReader(textOf(t, filepath.Join(p.dir, groups.FileName)))).ReadAll()
	require.NoError(t, err)
	return p
}

// The first two rows are the head's normal default.
const headPhase, headGround = 1, 2

func TestPlanVerifyAndStudyNameTheSameBand(t *testing.T) {
	p := planLargeFuse(t)
	stored, err := plan.Load(filepath.Join(p.dir, plan.FileName))
	require.NoError(t, err)
	band := stored.Zones[0].RelayNamed("big").Band
	require.NotNil(t, band)
	require.Nil(t, stored.Zones[0].RelayNamed("small").Band, "the head can wait for it")
	require.Equal(t, plan.TripsFast, stored.Zones[0].Guard(stored.Zones[0].ForFastTrip()))
	require.LessOrEqual(t, stored.Zones[0].LongestS, 2.0)

	status, v := p.verify()
	require.Zero(t, status)
	require.Equal(t, []figures.FuseBand{{Feeder: "moor", Fuse: "big", Band: *band}}, v.Bands)
	require.Equal(t, []string{"big (" + band.String() + ")"}, v.Coverage.LeftOut[0].Names)

	shown := pagetest.Render(t, filepath.Join(p.dir, studypage.FileName), url.Values{"relay": {"big"}})
	require.Contains(t, shown, "Fuses that a relay may beat")
	require.Contains(t, shown, "after the wait")
	require.NotContains(t, shown, `class="bad"`)
	require.NotContains(t, shown, "verdict false")
}

func TestNoFuseYieldsOnAFeederThatHasAPlanWithout(t *testing.T) {
	p := planLargeFuse(t, `"140T"`, `"65K"`, "ground_fault_ohm = 10", "ground_fault_ohm = 1", "kw = 1100, kvar = 360", "kw = 400, kvar = 100")
	status, v := p.verify()
	require.Zero(t, status)
	require.Empty(t, v.Bands)

	*p.cell(headGround, "pickup_a"), *p.cell(headGround, "pickup_secondary_a"), *p.cell(headGround, "tms"), *p.cell(headGround, "backstop_s") = "80", "", "15", "1.7"
	status, v = p.verify()
	require.Equal(t, exitBroken, status)
	require.Equal(t, "big", v.Failures[0].Primary)
}

func TestVerifyNamesAWiderBandAndRefusesOneBeyondTheWidest(t *testing.T) {
	p := planLargeFuse(t, "fire_risk = true", "fire_risk = false")
	*p.cell(headGround, "backstop_s") = "0.7"
	status, v := p.verify()
	require.Zero(t, status)
	require.InDelta(t, 0.5, v.Bands[0].WaitS, 0)

	*p.cell(headPhase, "backstop_s") = "0.3"
	status, v = p.verify()
	require.Equal(t, exitBroken, status)
	require.Equal(t, "big", v.Failures[0].Primary)
}

func TestSettingsThatFailGetTheirStudyAndLeaveThePlanAlone(t *testing.T) {
	p := planLargeFuse(t)
	proven, unproven := textOf(t, filepath.Join(p.dir, studypage.FileName)), filepath.Join(p.dir, studypage.UnprovenFileName)
	sound := *p.cell(headPhase, "backstop_s")
	*p.cell(headPhase, "backstop_s") = "0.05"
	status, _ := p.verify("--out", p.dir)
	require.Equal(t, exitBroken, status)
	require.Equal(t, proven, textOf(t, filepath.Join(p.dir, studypage.FileName)))

	shown := pagetest.Render(t, unproven, url.Values{"relay": {"main"}})
	for _, text := range []string{"Not proven", "trails main", "Time-current curves", `class="bad"`} {
		require.Contains(t, shown, text)
	}
	for _, text := range []string{"Approved", "is proven for", "Coordination table"} {
		require.NotContains(t, shown, text)
	}

	*p.cell(headPhase, "backstop_s") = sound
	status, _ = p.verify("--out", p.dir)
	require.Zero(t, status)
	require.NoFileExists(t, unproven)
}

func TestTheStudyFollowsItsAddressAndPrintsOnePair(t *testing.T) {
	p, tab := planLargeFuse(t), pagetest.NewTab(t)
	tab.OnPaper()
	tab.Open("file://" + filepath.Join(p.dir, studypage.FileName) + "#relay=big")
	tab.Await(`document.querySelector('#pair')?.textContent.includes('Settings of big')`)
	tab.Eval(`location.hash = 'relay=main'`)
	tab.Await(`document.querySelector('#pair')?.textContent.includes('Settings of main')`)
	require.Equal(t, true, tab.Eval(`[...document.querySelectorAll('table')].every(table => table.tHead)`), "headings repeat on each page")

	require.Contains(t, tab.Eval(`document.body.innerText`), "Every pair")
	alone := tab.Eval(`window.print = () => {}, printPair(), document.body.innerText`)
	require.Contains(t, alone, "Settings of main")
	require.Contains(t, alone, "Signature")
	require.NotContains(t, alone, "Every pair")
	require.NotContains(t, alone, "Fault levels")
}

func TestKeepDropsABandThatItsFeederNoLongerNeeds(t *testing.T) {
	running, mended := planLargeFuse(t), planLargeFuse(t, "140T", "65K", "kw = 1100", "kw = 300")
	output := exitsWith(t, 0, "plan", mended.grid, "--keep", filepath.Join(running.dir, plan.FileName), "--out", mended.dir)
	require.NotContains(t, output, "large fuses")
	require.Regexp(t, `To be loaded: .*\n  head: group 1 trails big`, output)
	exitsWith(t, 0, "verify", mended.grid, "--groups", filepath.Join(mended.dir, groups.FileName))
}

func TestCompareGivesTheSelectiveTimeOrSaysThatItHasNone(t *testing.T) {
	compare := func(grid string) string { return exitsWith(t, 0, "plan", grid, "--compare", "--out", t.TempDir()) }
	plain := savedAs(t, "plain.toml", "[grid]\nfeeders = 1\nrelays = 4\nsites = 2\nseed = 7\n")
	require.Regexp(t, `the same customers takes [1-9]\d+ ms`, compare(plain))
	require.Contains(t, compare(planLargeFuse(t).grid), "The plan is not compared")
}
