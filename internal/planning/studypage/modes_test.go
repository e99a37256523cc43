package studypage_test

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
)

// In a mode, a section's primary and backup are the first two relays that trip, on the way from the fault to the head, the tie or
// the battery. A relay is drawn with its bridge, its normal default and its backup. Where the mode gives up line fuses, a fuse's
// pair says so in place of a margin.
func TestTheStudyDrawsEachModesGroups(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Seed: 1, FireRisk: new(1.0), Islands: new(1.0)})
	require.NoError(t, err)
	g.Islands[0].Name, g.Islands[0].DeadTransfer = hostile, true
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), studypage.FileName)
	require.NoError(t, studypage.Write(path, g, p))
	drawn := func(mode string) string {
		document := pagetest.Render(t, path, url.Values{"mode": {mode}, "relay": {"F1.R4"}})
		for _, wrong := range []string{"NaN", "undefined", "<img"} {
			assert.NotContains(t, document, wrong)
		}
		_, modes, found := strings.Cut(document, `<div id="modes">`)
		require.True(t, found)
		return modes
	}

	fast := drawn("fast-trip")
	assert.Contains(t, fast, "F1.R1 in fast-trip", "the head backs up the lateral")
	assert.Equal(t, 4, strings.Count(fast, `class="active"`), "two relays on each of two plots")
	assert.Contains(t, fast, "backstop 0.34 s")
	assert.Contains(t, fast, "<td>does not trip</td>")
	assert.NotContains(t, drawn(hostile), "backup F1.R1 in", "an island is not fed through its head")
}

// It goes through every state, pair and group as a reader would, and notes which groups have been drawn in bold.
// It gives way after each pair, since one script that did them all could outlast the wait for its answer.
const everyChoice = `window.seenInBold = new Set(); window.everyPair = (function* () {
  const select = name => [...document.querySelectorAll('label')].find(l => l.firstChild.data === name).lastChild;
  function* each(name) {
    for (let i = 0; i < select(name).length; i++) {
      select(name).selectedIndex = i;
      select(name).dispatchEvent(new Event('change'));
      if (/NaN|undefined/.test(slot('feeder').innerHTML)) throw new Error(location.hash);
      yield;
    }
  }
  const note = () => document.querySelector('#groups ~ p:has(.key)').querySelectorAll('.key').forEach(key => seenInBold.add(/ (\S+).* on group (\d+)/.exec(key.textContent).slice(1).join()));
  for (const _ of each('Mode')) for (const _ of each('State')) for (const _ of each('Primary / backup')) {
    note();
    if (select('Mode').value === 'normal') for (const name of ['Primary on', 'Backup on']) for (const _ of each(name)) note();
    yield;
  }
})(); true`

// Either relay of a pair can be put on any of its groups. Those are tried on the same currents, so two groups that never meet may
// show less than the margin.
func TestAnyGroupAndModeOfAPairCanBeChosen(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Sites: 4, Seed: 1, FireRisk: new(1.0), Islands: new(1.0)})
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{EveryGroup: true})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), studypage.FileName)
	require.NoError(t, studypage.Write(path, g, p))
	tab := pagetest.NewTab(t)
	tab.Open("file://" + path)
	tab.Await(`document.querySelector('#groups')`)
	var all []string
	for _, relay := range p.Zones[0].Relays {
		for group := range relay.Groups() {
			all = append(all, fmt.Sprint(relay.Name, ",", group+1))
		}
	}
	assert.Greater(t, len(all), 2*len(g.Relays))
	for more := tab.Eval(everyChoice); more == true; {
		more = tab.Eval(`!everyPair.next().done`)
	}
	assert.ElementsMatch(t, all, tab.Eval(`[...seenInBold]`))

	// A backup on its group for fast trip undercuts a primary that is still on normal's default.
	head := &p.Zones[0].Relays[0]
	number, _ := p.Zones[0].ModeNamed(plan.FastTrip)
	way := p.Zones[0].LongPaths(&p.Zones[0].Modes[number-1])[0]
	assert.NotContains(t, pagetest.Render(t, path, url.Values{"relay": {head.Name}}), `class="bad"`)
	undercut := pagetest.Render(t, path, url.Values{"relay": {head.Name}, "groups": {fmt.Sprint("0,", way[len(way)-1])}})
	assert.Contains(t, undercut, `class="bad"`)
	assert.Regexp(t, `<span class="key"><svg[^>]*><rect [^>]*fill="#c75b00"[^>]*></rect></svg>backup F1.R1 on group \d \(fast-trip`, undercut, "a print drops backgrounds")
}
