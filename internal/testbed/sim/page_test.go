package sim_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

const oneFeeder = `profile = "mixed"; feeders = 1; relays = 20; sites = 2; seed = 7; fire_risk = 1`

func openReport(t *testing.T, dir, ready string) *pagetest.Tab {
	tab := pagetest.NewTab(t)
	tab.Open("file://" + filepath.Join(dir, history.PageFile))
	tab.Await(fmt.Sprintf("document.querySelector(%q)", ready))
	return tab
}

func groupAt(t *testing.T, r *report.Report, relay string, atS float64) (group int) {
	tracks := r.Timelines[0].Relays
	i := slices.IndexFunc(tracks, func(track report.Track) bool { return track.Name == relay })
	require.GreaterOrEqual(t, i, 0, relay)
	for _, move := range tracks[i].Moves {
		if move.AtS <= atS {
			group = move.Group
		}
	}
	return group
}

// Without the order, a change begins with pairs that are wrong for an instant, and then waits for the relays that were paused.
//
// Where relays left a mode's order, the page names the pair that was out of order for longest, and the other relays that were
// late.
func TestAViolationOfAModesOrderNamesARelayThatLagged(t *testing.T) {
	dir := t.TempDir()
	tl := prepare(t, "12s", oneFeeder, `kind = "mode"; at = "1s"; for = "5s"`,
		`kind = "pause"; target = "relay"; count = 2; at = "990ms"; for = "400ms"`, `kind = "pause"; target = "relay"; count = 12; at = "5990ms"; for = "400ms"`)
	r := play(t, tl, sim.Options{Control: history.Unordered, Dir: dir})
	var rows [][]string
	text := openReport(t, dir, "#violations td").Eval(`JSON.stringify([...document.querySelectorAll('#violations tr')].slice(1).map(row => [...row.cells].map(cell => cell.textContent)))`)
	require.NoError(t, json.Unmarshal([]byte(fmt.Sprint(text)), &rows))

	pattern := regexp.MustCompile(`^for (\S+), Unproven: \S+ \S+ had (made its move to|gone back from) group \d+, and (\S+) \S+ not (?:its move to|from) (\d+)`)
	var ways []string
	for _, row := range rows {
		named := pattern.FindStringSubmatch(row[4])
		require.NotNil(t, named, row[4])
		lasted, err := time.ParseDuration(named[1])
		require.NoError(t, err)
		if lasted < 100*time.Millisecond {
			continue
		}
		fromS, err := strconv.ParseFloat(row[1], 64)
		require.NoError(t, err)
		wasThere := fmt.Sprint(groupAt(t, r, named[3], fromS+0.9*lasted.Seconds())) == named[4]
		assert.Equal(t, named[2] == "gone back from", wasThere, "it still lags near the end: %s", row[4])
		ways = append(ways, named[2])
	}
	assert.Equal(t, []string{"made its move to", "gone back from"}, ways, rows)
}

func TestOnlyARelayThatWasBypassedIsDrawnSo(t *testing.T) {
	dir := t.TempDir()
	play(t, prepare(t, "20s", oneFeeder, `kind = "mode"; at = "1s"; for = "15s"`, `kind = "bypass"; count = 4; at = "900ms"; for = "10s"`), sim.Options{Dir: dir})
	tab := openReport(t, dir, "#timeline .bars")
	// Each is the relay's name, as the page has it beside what is drawn at 5 s.
	const nameAt = `const nameAt = y => [...document.querySelectorAll('#timeline svg[role=img] > text')].find(text => Math.abs(text.getAttribute('y') - 6 - y) < 7).textContent;`
	blank := tab.Eval(`{` + nameAt + `
		const paint = [...document.querySelectorAll('#timeline .key')].find(key => key.textContent.includes('out of service')).querySelector('rect').getAttribute('fill');
		[...document.querySelectorAll('#timeline .bars')].filter(bar => bar.getAttribute('fill') === paint && bar.getBBox().width > 300).map(bar => nameAt(bar.getBBox().y)) }`)
	require.Len(t, blank, 1, "a zone lets one relay out at a time")
	assert.Equal(t, blank, tab.Eval(`{`+nameAt+`
		[...document.querySelectorAll('#timeline rect.failure')].filter(mark => mark.textContent.includes('bypass')).map(mark => nameAt(mark.getBBox().y)) }`))
	assert.Equal(t, 4.0, tab.Eval(`[...document.querySelectorAll('#timeline td')].filter(cell => cell.textContent.startsWith('breakdown of F1.R')).length`))
}
