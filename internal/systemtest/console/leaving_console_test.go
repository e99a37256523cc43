package console_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestASearchAndADialogEndWithTheirPage(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		const search = `document.querySelector('[type=search]')`
		tab.Eval(`confirmOrder('Hold it', ''), location.hash = ''`)
		tab.Await(search + ` && !document.querySelector('dialog')`)
		tab.Reach(search)
		tab.Type("no such name")
		tab.Await(`!document.querySelector('.tile')`)
		showFeeder(c, tab, 0)
		tab.Eval(`location.hash = ''`)
		tab.Await(rig.Says(".tile", "normal"))
		require.Empty(t, tab.Eval(search+".value"))
		require.Equal(t, true, tab.Eval(`(s => s.color !== s.backgroundColor)(getComputedStyle(document.querySelector('header')))`), "a person's name can be read")
	})
}

func TestTheGravestNoticeComesFirst(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, _ *rig.Cluster, tab *pagetest.Tab) {
		require.Equal(t, "feeder's alarm, machine's alarm, feeder's warning, machine's warning", tab.Eval(`(() => {
			const notices = whose => ['warning', 'alarm'].map(severity => ({severity, text: whose + "'s " + severity}));
			const zones = notices('feeder').map(n => ({name: n.severity, state: 'live', attention: [n]}));
			return [...attention({zones, attention: notices('machine')}).querySelectorAll('tr')].map(row => row.cells[2].textContent).join(', ');
		})()`))
	})
}
