package rig

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func Shows(text string) string {
	return "document.querySelector('body > div')?.textContent.includes(" + strconv.Quote(text) + ")"
}

// Open loads the console afresh.
func (c *Cluster) Open(tab *pagetest.Tab, fragment string) {
	address := c.URL
	if c.Virtual() {
		address = "http://" + tab.Gate(strings.TrimPrefix(c.URL, "http://"), c.World.Dial)
	}
	tab.Open(address + fragment)
}

// Drawn is true once the diagram's squares have these groups.
func (c *Cluster) Drawn(groups []plan.Group) string {
	var each []string
	for r, relay := range c.Plan.Zones[0].Relays {
		// A relay on an open tie is only in the table.
		each = append(each, fmt.Sprintf(`(%s || !%s && document.querySelectorAll('#relays tr')[%d]?.cells[1].textContent.startsWith('%d '))`,
			Shows(fmt.Sprintf("%s: group %d of", relay.Name, groups[r])), Shows(relay.Name+": group"), r+1, groups[r]))
	}
	return strings.Join(each, " && ")
}

// Press reaches a button with the Tab key, and presses it.
func Press(tab *pagetest.Tab, label string) {
	tab.Choose(fmt.Sprintf(`[...document.querySelectorAll('button, a')].find(b => (b.ariaLabel ?? b.textContent) === %q)`, label))
}

// Sign fills in the dialog of an order, and gives it.
func Sign(tab *pagetest.Tab, by, reason string) {
	tab.Reach(`document.querySelector('dialog [name=by]')`)
	tab.Type(by)
	tab.Press("Tab")
	tab.Type(reason)
	tab.Press("Enter")
	tab.Await(`!document.querySelector('dialog')`)
}

// Each job of the control room is done by keyboard alone, and meets a failure halfway.

func (c *Cluster) Operate(tab *pagetest.Tab) {
	c.Open(tab, "#token="+c.Tokens[api.Operate])
	tab.Await(Shows("feeders live"))
}

func (c *Cluster) OpenFeeder(tab *pagetest.Tab) {
	tab.Choose(`document.querySelector('.tile')`)
	tab.Await(`document.querySelector('#diagram')`)
}

func Outcome(state, text string) string {
	return "[...document.querySelectorAll('.outcome." + state + "')].some(o => o.textContent.includes(" + strconv.Quote(text) + "))"
}

// Timed reports the median and the longest time that act takes. prepare is not timed.
func Timed(b *testing.B, name string, prepare, act func(turn int)) {
	b.Run(name, func(b *testing.B) {
		var times []float64
		for b.Loop() {
			prepare(len(times))
			time.Sleep(rand.N(300 * time.Millisecond)) // so that it is at no fixed phase of the polling
			start := time.Now()
			act(len(times))
			times = append(times, time.Since(start).Seconds()*1000)
		}
		slices.Sort(times)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(times[len(times)/2], "median-ms")
		b.ReportMetric(times[len(times)-1], "longest-ms")
	})
}

// Says is true once the first element of a selector has a text.
func Says(selector, text string) string {
	return fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text)
}

func OnFourFeeders(t *testing.T, test func(*testing.T, *Cluster, *pagetest.Tab)) {
	InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := DeployedOn(t, w, FourFeeders, nil).Run()
		c.Operate(tab)
		test(t, c, tab)
	})
}

func RunningSideSteps(t testing.TB, w host.World) *Cluster {
	return DeployedOn(t, w, WithSideSteps, nil).Run()
}
