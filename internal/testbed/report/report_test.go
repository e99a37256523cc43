package report_test

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

const hostile = `</script><img src=x onerror=alert(1)>`

func sample() *report.Report {
	r := &report.Report{Scenario: hostile, DurationS: 10, Window: report.Window{ToS: 10}}
	for _, f := range r.Findings() {
		f.Held = true
	}
	r.Promises.P1 = report.Verdict{Checked: 9, Violations: 1, Examples: []report.Violation{{AtS: 4, ForS: 2.5, Zone: "south", What: hostile}}}
	r.Faults = report.Faults{Count: 1, Tightest: []report.Margin{{
		Fault: "ag fault on L7", MarginS: -0.125,
		Primary: report.Timing{Relay: "R2", Group: 6, OperateS: 0.5}, Backup: report.Timing{Relay: "R1", Group: 1, OperateS: 0.375},
	}}}
	r.SettleMs.Switching = report.Waits{Unfinished: 1, Spread: report.Spread{
		Count: 4, P50: 12, P99: report.Infinite, Max: report.Infinite, Steps: []report.Step{{Ms: 12, Share: 0.5}, {Ms: 30, Share: 0.75}},
	}}
	tripping := protection.Settings{Phase: protection.Element{PickupA: 100}}
	zone := &plan.Zone{
		Relays: []plan.Relay{
			{Name: "never started", Ladder: []protection.Settings{tripping}},
			{Name: hostile, Ladder: []protection.Settings{tripping}, Others: []protection.Settings{tripping, {}}},
		},
		Modes: []plan.Mode{{Name: plan.FastTrip, Moves: []plan.Move{{Relay: 1, To: 2}}}, {Name: "island", Moves: []plan.Move{{Relay: 1, To: 3}}}},
	}
	busy := report.NewTrack(zone, 1)
	busy.Moves = []report.Move{{Group: 1}, {AtS: 4, Group: 3}, {AtS: 8, Group: 2}}
	r.Timelines = []*report.Timeline{
		{Zone: "north", UntilS: 10, Relays: []report.Track{report.NewTrack(zone, 0)}},
		{
			Zone: "south", UntilS: 10,
			Relays: []report.Track{busy},
			Marks:  []report.Mark{{FromS: 7, ToS: 9, Kind: report.FailureMark, Text: "partition"}},
		},
	}
	return r
}

func TestTheSummarySaysWhatWentWrong(t *testing.T) {
	var text strings.Builder
	sample().Summary(&text)
	for _, want := range []string{
		"BROKEN", "not put to the test", "never",
		"backup R1 (group 1, 0.375 s) undercuts by 0.125 s its primary R2 (group 6, 0.500 s)", "P1 at 4.000 s in south",
	} {
		assert.Contains(t, text.String(), want)
	}
	assert.NotContains(t, text.String(), "Every promise held")
}

// The page has the figures, the distribution of settle times, and any feeder's groups over time, with its faults and failures.
func TestThePageInABrowser(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, report.Write(dir, sample()))
	path := filepath.Join(dir, history.PageFile)

	whole := pagetest.Render(t, path, nil)
	assert.NotContains(t, whole, "<img")
	assert.NotContains(t, whole, "NaN")
	assert.Contains(t, whole, `class="verdict false"`)
	assert.Contains(t, whole, `class="series"`)
	assert.Contains(t, whole, `class="violation"`, "it opens on the feeder of the first violation")
	assert.Contains(t, whole, `class="failure"`)
	assert.Equal(t, 3, strings.Count(whole, `class="bars"`))

	zoomed := pagetest.Render(t, path, url.Values{"feeder": {"south"}, "from": {"3"}, "to": {"5"}})
	assert.NotContains(t, zoomed, `class="failure"`)
	assert.Equal(t, 2, strings.Count(zoomed, `class="bars"`))
}

// Groups are coloured by what they are for: a lease, normal's default, a mode, a bridge, or not tripping. A relay that is
// bypassed, dead or frozen is left blank.
func TestTheTimelineNamesGroupsByModeAndGivesViolationsTheirLength(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, report.Write(dir, sample()))
	tab := pagetest.NewTab(t)
	tab.Open("file://" + filepath.Join(dir, history.PageFile) + "#feeder=south&from=0&to=10")
	tab.Await(`document.querySelector('#timeline .bars')`)
	const barsByLegend = `[...document.querySelectorAll('#timeline .bars')].map(bar =>
		[...document.querySelectorAll('#timeline .key')].filter(key => key.querySelector('rect').getAttribute('fill') === bar.getAttribute('fill')).map(key => key.textContent).join())`
	assert.Equal(t, []any{"normal: default", "does not trip", "fast-trip"}, tab.Eval(barsByLegend))
	assert.Equal(t, "250", tab.Eval(`document.querySelector('#timeline .violation').getAttribute('width')`), "a quarter of the run")
	assert.Contains(t, tab.Eval(`document.querySelector('#violations').innerText`), "2.500")

	within := pagetest.Render(t, filepath.Join(dir, history.PageFile), url.Values{"feeder": {"south"}, "from": {"5"}, "to": {"6"}})
	assert.Contains(t, within, `class="violation"`)
}

func TestEveryViolationCanBeReachedByKeyboard(t *testing.T) {
	r, dir := sample(), t.TempDir()
	for i := range 44 {
		r.Promises.P1.Later = append(r.Promises.P1.Later, report.Violation{AtS: 5 + float64(i)/10, Zone: "north", What: fmt.Sprint("breach ", i+2)})
	}
	require.NoError(t, report.Write(dir, r))
	tab := pagetest.NewTab(t)
	tab.Open("file://" + filepath.Join(dir, history.PageFile))
	tab.Reach(`document.querySelectorAll('#violations button')[1]`)
	tab.Press("Enter")
	tab.Press("Enter")
	tab.Await(`document.querySelector('#violations').textContent.includes('41 to 45 of 45')`)
	tab.Reach(`document.querySelector('#violations tr:last-child button')`)
	tab.Press("Enter")
	tab.Await(`location.hash.includes('feeder=north&from=8.8') && document.querySelector('#timeline').textContent.includes('breach 45')`)
}

// Drag the timeline to zoom. The page's address keeps the view.
func TestTheTimelineKeepsFocusFollowsItsAddressAndPrintsWhole(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, report.Write(dir, sample()))
	tab := pagetest.NewTab(t)
	tab.Open("file://" + filepath.Join(dir, history.PageFile) + "#feeder=south&from=0&to=10")
	tab.Reach(`document.querySelector('#timeline input')`)
	tab.Eval(`document.activeElement.value = 3, document.activeElement.dispatchEvent(new Event('change'))`)
	assert.Equal(t, true, tab.Eval(`location.hash.includes('from=3&to=10') && document.activeElement === document.querySelector('#timeline input')`))

	tab.Eval(`location.hash = 'feeder=south&from=1&to=2'`)
	tab.Await(`document.querySelector('#timeline input')?.value === '1'`)
	const colourAmong = `roleColours([{ moves: [], groups: %q.split(' ').map(role => ({ role })) }]).get('fast-trip')`
	assert.Equal(t, tab.Eval(fmt.Sprintf(colourAmong, "fast-trip")), tab.Eval(fmt.Sprintf(colourAmong, "bridge fast-trip")))

	tab.Eval(`document.querySelector('#timeline .controls > button').click()`)
	tab.OnPaper()
	tab.Eval(`document.body.style.width = '600px'`)
	assert.Equal(t, true, tab.Eval(`[...document.querySelectorAll('#timeline-view > div')].every(e => e.scrollWidth <= e.clientWidth && e.scrollHeight <= e.clientHeight)`))
	assert.Equal(t, "none", tab.Eval(`getComputedStyle(document.querySelector('#timeline .scroll')).maxHeight`))
}

// The page explains its words, and starts with the worst violation: the least margin, or else the longest. It lists every
// violation by promise and feeder, and shows each in its feeder's timeline.
func TestThePageExplainsItsWordsAndLeadsToTheWorstViolation(t *testing.T) {
	longest, deepest := sample(), sample()
	longest.Promises.P1.Later = []report.Violation{{AtS: 6, ForS: 3, Zone: "north"}, {AtS: 7, Zone: "south"}}
	deepest.Faults.Undercuts = []report.Margin{{AtS: 8, Zone: "north", MarginS: -1}, {AtS: 4, Zone: "south", MarginS: 0.1}}
	for address, r := range map[string]*report.Report{"feeder=north&from=5.5&to=9.5": longest, "feeder=north&from=7.5&to=8.5": deepest} {
		dir, tab := t.TempDir(), pagetest.NewTab(t)
		require.NoError(t, report.Write(dir, r))
		tab.Open("file://" + filepath.Join(dir, history.PageFile))
		tab.Await(`document.querySelector('#timeline input')`)
		tab.Reach(`document.querySelector('#worst button')`)
		tab.Press("Enter")
		tab.Await(fmt.Sprintf(`location.hash.includes(%q)`, address))
		assert.Subset(t, tab.Eval(`[...document.querySelectorAll('td')].map(cell => cell.textContent)`), []any{"Blocked", "Oracle", "Exposed", "Gain"})
	}
}
