package api_test

import (
	"bytes"
	"encoding/csv"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var historySeeds = flag.Int("history.seeds", 4, "how many `seeds` TestTheHistoryAgreesWithTheDevicesOwnLogs plays")

func spanning(from, to time.Time) string {
	return "?" + url.Values{"from": {from.Format(time.RFC3339Nano)}, "to": {to.Format(time.RFC3339Nano)}}.Encode()
}

func (c *cluster) history(from, to time.Time) (periods [][]record.Period) {
	for _, feeder := range decoded[struct{ Feeders []control.FeederHistory }](c, "GET", "/v1/history"+spanning(from, to), "").Feeders {
		periods = append(periods, feeder.Periods)
	}
	require.Len(c.t, periods, len(c.plan.Zones))
	return periods
}

// periodAt is the first feeder's, cut down to a millisecond.
func (c *cluster) periodAt(at time.Time) record.Period {
	return c.history(at, at.Add(time.Millisecond))[0][0]
}

var switchedLine = regexp.MustCompile(`time=(\S+) .*msg=switched relay=(\d+) group=(\d+)`)

// groupsDuring lists, for each relay of a zone, every group that its own log has it on in a period. The log cuts times down to milliseconds.
func (c *cluster) groupsDuring(zone *plan.Zone, p record.Period) [][]plan.Group {
	groups := make([][]plan.Group, len(zone.Relays))
	for r := range groups {
		groups[r] = []plan.Group{zone.Relays[r].Default()}
	}
	for _, match := range switchedLine.FindAllStringSubmatch(c.acts[zone.Index].String(), -1) {
		at, err := time.Parse(time.RFC3339, match[1])
		require.NoError(c.t, err)
		r, _ := strconv.Atoi(match[2])
		group, _ := strconv.Atoi(match[3])
		if !at.After(p.From) {
			groups[r] = nil
		}
		if at.Before(p.To) {
			groups[r] = slices.Compact(append(groups[r], plan.Group(group)))
		}
	}
	return groups
}

// requireTrue checks every instant of a feeder's periods, and adds up how long it had each mode.
func (c *cluster) requireTrue(zone *plan.Zone, periods []record.Period, from, to time.Time, lengths map[string]time.Duration) {
	fast, _ := zone.ModeNamed(plan.FastTrip)
	for _, p := range periods {
		require.True(c.t, p.From.Equal(from) && p.To.After(from), "%+v follows %v", p, from)
		from = p.To
		lengths[p.Achieved] += p.To.Sub(p.From)
		glimpse := p.Achieved == achieved.Partial && strings.Contains(p.Doubt, "too briefly")
		require.Equal(c.t, p.Achieved == "unknown" || glimpse, p.Doubt != "", "%+v", p)
		if namesGroups := p.Achieved == plan.FastTrip || p.Exceptions != nil; glimpse || !namesGroups {
			continue
		}
		for r, groups := range c.groupsDuring(zone, p) {
			name, end := zone.Relays[r].Name, zone.Ends(fast)[r]
			switch i := slices.IndexFunc(p.Exceptions, func(s achieved.Shortfall) bool { return s.Relay == name }); {
			case i < 0:
				require.Equal(c.t, []plan.Group{end}, groups, "%s in %+v", name, p)
			case p.Exceptions[i].Code == achieved.OtherGroup:
				require.Len(c.t, groups, 1, "%s in %+v", name, p)
				require.Equal(c.t, fmt.Sprintf("%s was on group %d, and not on %d", name, groups[0], end), p.Exceptions[i].Text)
			}
		}
	}
	require.True(c.t, from.Equal(to))
}

// fireDay is one seed of orders, visits and failures.
type fireDay struct {
	*cluster
	random *rand.Rand
	// given has the orders that were answered, by the instant just after.
	given map[time.Time]givenOrder
	// gatewayStops has their times, by zone.
	gatewayStops [2][]time.Time
}

type givenOrder struct {
	zone     int
	mode, by string
}

func (d *fireDay) wait(most time.Duration) { time.Sleep(time.Duration(d.random.Int64N(int64(most)))) }

func (d *fireDay) step() {
	zone := d.plan.Zones[d.random.IntN(len(d.plan.Zones))]
	r := d.random.IntN(len(zone.Relays))
	relay, agent := node.Relay(zone.Index, r), node.Agent(zone.Index, d.random.IntN(zone.Agents))
	switch d.random.IntN(8) {
	case 0, 1:
		o := givenOrder{zone.Index, []string{plan.Normal, plan.FastTrip, plan.FastTrip}[d.random.IntN(3)], fmt.Sprint("desk", d.random.Uint32())}
		if d.call("PUT", "/v1/zones/"+url.PathEscape(zone.Name)+"/mode?wait=3s&by="+o.by, fmt.Sprintf(`{"mode": %q}`, o.mode)).code == "" {
			d.given[time.Now().Add(time.Second)] = o
			time.Sleep(2 * time.Second)
		}
	case 2, 3:
		d.setAtPanel(relay, zone.Relays[r].Default())
		d.wait(3 * time.Second)
		d.call("DELETE", "/v1/relays/"+url.PathEscape(zone.Relays[r].Name)+"/hold?wait=3s", "")
	case 4:
		thaw := d.freeze(agent)
		d.wait(6 * time.Second)
		thaw()
	default:
		down := [][]node.ID{{relay}, {relay}, {agent}, {agent, relay}, node.Agents(zone), {operator}}[d.random.IntN(6)]
		d.outage(down, relay)
	}
	d.wait(8 * time.Second)
}

// outage stops some nodes for a while, in which a person may move a relay and put it back. An agent loses its last lines, as at a kill.
func (d *fireDay) outage(down []node.ID, relay node.ID) {
	if slices.Contains(down, relay) {
		d.gatewayStops[relay.Zone()] = append(d.gatewayStops[relay.Zone()], time.Now())
	}
	for _, id := range down {
		day := filepath.Join(d.recordOf(id), time.Now().UTC().Format("2006-01-02.jsonl"))
		before, unwritten := os.Stat(day)
		d.stops[id]()
		if lost := d.random.Int64N(500); unwritten == nil {
			require.NoError(d.t, os.Truncate(day, max(0, before.Size()-lost)))
		}
	}
	if was := d.relays[relay].Group(); d.random.IntN(3) == 0 {
		d.setAtPanel(relay, d.plan.Zones[relay.Zone()].Relays[relay.Index()].Default())
		time.Sleep(time.Second)
		d.setAtPanel(relay, was)
	}
	d.wait(8 * time.Second)
	for _, id := range down {
		d.start(id)
	}
}

// untold is the doubt that leads up to a stop of a zone's metered gateway, which takes with it all since its last answer.
func (d *fireDay) untold(zone int, periods []record.Period) (all time.Duration) {
	for i := range periods {
		p, longest := &periods[i], time.Duration(0)
		for _, at := range d.gatewayStops[zone] {
			if p.Doubt == "not every relay vouches for its group" && !at.After(p.To) {
				longest = max(longest, at.Sub(p.From))
			}
		}
		all += min(longest, node.MeteredSilence)
	}
	return all
}

func TestTheHistoryAgreesWithTheDevicesOwnLogs(t *testing.T) {
	for seed := range uint64(sweeptest.Size(*historySeeds, 1)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				network, metered := newLossy(w, seed), seed%4 >= 2
				if seed%2 == 1 {
					w = served{network}
				} else {
					w = network
				}
				d := &fireDay{random: rand.New(rand.NewPCG(seed, 7)), given: map[time.Time]givenOrder{}}
				d.cluster = deployedOn(t, w, withModes, func(_ *plan.Plan, inv *inventory.Inventory) {
					yard, err := inv.Find("yard")
					require.NoError(t, err)
					inv.Machines[yard].Metered = metered
				}).run()
				from := time.Now().Truncate(time.Millisecond)
				d.must("PUT", "/v1/mode"+longWait, fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, %q]}`, d.plan.Zones[0].Name, d.plan.Zones[1].Name))
				network.set(0.02*float64(seed%3), time.Duration(seed%5)*5*time.Millisecond)
				time.Sleep(10 * time.Second)
				for range 20 {
					d.step()
				}
				to := time.Now().Truncate(time.Millisecond)
				time.Sleep(70 * time.Second)

				lengths, history := map[string]time.Duration{}, d.history(from, to)
				for i, periods := range history {
					d.requireTrue(d.plan.Zones[i], periods, from, to, lengths)
					if metered {
						lengths["unknown"] -= d.untold(i, periods)
					}
				}
				for at, o := range d.given {
					p := history[o.zone][slices.IndexFunc(history[o.zone], func(p record.Period) bool { return p.To.After(at) })]
					if p.Ordered != "unknown" {
						require.Len(t, p.Orders, 1, "%+v", p)
						require.Equal(t, o, givenOrder{o.zone, p.Ordered, p.Orders[0].Given.By})
					}
				}
				t.Log(lengths)
				require.Positive(t, lengths[plan.FastTrip])
				require.Less(t, lengths["unknown"], to.Sub(from), "doubt is under half of what it says of two feeders")
				for _, periods := range d.history(to.Add(9*time.Second), to.Add(10*time.Second)) {
					require.Empty(t, periods[0].Doubt, "doubt ends with the failures")
				}
			})
		})
	}
}

const formula = `=HYPERLINK("x"),"` + "\n<img src=x onerror=\"window.run=1\">"

// lapseUnderAnOrder has a person take the first feeder's head out of fast trip for a second, under an order that is then cancelled.
func (c *cluster) lapseUnderAnOrder() (from, lapse, to time.Time) {
	from, head := amid(), node.Relay(0, 0)
	c.must("PUT", redFlag+"&reason="+url.QueryEscape(formula), c.firstOnly())
	amid()
	c.turn(head, fmt.Sprint("panel ", c.defaults()[0]))
	time.Sleep(time.Second)
	c.setAtPanel(head, c.inMode(plan.FastTrip)[0])
	time.Sleep(3 * time.Second)
	c.putBack(head)
	c.must("DELETE", "/v1/orders/red-flag?wait=30s&anyones=true&by=%2BBo", "")
	to = amid()
	periods := c.history(from, to)[0]
	c.requireTrue(c.plan.Zones[0], periods, from, to, map[string]time.Duration{})
	i := slices.IndexFunc(periods, func(p record.Period) bool { return p.Achieved == achieved.Partial })
	require.Positive(c.t, i, "the lapse is found")
	return from, periods[i].From, to
}

func TestTheHistoryIsTheSameFromEachAPIThroughRestartsLossesAndNewKeys(t *testing.T) {
	sweeptest.Long(t)
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		from, lapse, to := c.lapseUnderAnOrder()
		p := c.periodAt(lapse)
		require.Equal(t, []any{plan.FastTrip, achieved.Partial}, []any{p.Ordered, p.Achieved})
		require.Equal(t, []string{"red-flag", "Ada", "+Bo", c.nameOf(node.Relay(0, 0))}, []string{p.Orders[0].ID, p.Orders[0].Given.By, p.Orders[0].Cancelled.By, p.Exceptions[0].Relay})
		want := c.history(from, to)
		same := func(after string) {
			time.Sleep(5 * time.Second)
			for _, c.url = range c.urls {
				require.Equal(t, want, c.history(from, to), after)
			}
		}
		c.restart(append(c.agents(), operator, node.Operator(1))...)
		same("a restart")
		reload := func() {
			c.reloadAll()
			c.restart(node.Operator(1))
		}
		for _, step := range []func() error{func() error { return c.deployment.Announce(c.agents()) }, c.deployment.Switch, c.deployment.Retire} {
			require.NoError(t, step())
			reload()
			same("a step of a rotation")
		}
		to = amid()
		want = c.history(from, to)
		require.Empty(t, c.periodAt(to).Doubt)
		for _, id := range c.agents() {
			c.stops[id]()
			require.Equal(t, want, c.history(from, to), "with %s just lost", id)
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
			require.NoError(t, c.deployment.Revoke([]node.ID{id}))
			c.start(id)
			reload()
			time.Sleep(30 * time.Second)
			same("a new machine with a new key")
		}
		for _, id := range c.agents() {
			c.stops[id]()
		}
		p = c.periodAt(lapse)
		require.Equal(t, []string{"unknown", "the records of [a0.0 a0.1 a0.2] could not be read"}, []string{p.Achieved, p.Doubt})
	})
}

// Between 00:10 and 01:10 UTC, each agent takes the needless marks out of past days and its copies of them. That changes no
// answer. A file that an earlier version began stays as it is.
//
//reference:record Files
func TestEveryAgentThinsADayAlikeAndNoAnswerChanges(t *testing.T) {
	sweeptest.Long(t)
	inBubble(t, func(t *testing.T, w host.World) {
		time.Sleep(12*time.Hour - 2*time.Minute)
		c, day := runningModes(t, w).alone(), time.Now().UTC().Format("2006-01-02.jsonl")
		from, _, calm := c.lapseUnderAnOrder()
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		time.Sleep(20 * time.Second)
		leader := c.leader() // whose record then ends with that day, so that the others go on comparing it
		c.stops[leader]()
		time.Sleep(10 * time.Second)
		c.start(leader)
		fast := amid()
		time.Sleep(2 * time.Minute)
		to := amid()
		answers := func() []any { return []any{c.history(from, to)[0], c.recorded(calm), c.recorded(fast)} }
		sizes := func() (all []int64) {
			for _, pattern := range []string{day + "*", "copies/*/" + day + "*"} {
				paths, _ := filepath.Glob(filepath.Join(c.data, "a0.*", record.Folder, pattern))
				for _, path := range paths {
					info, err := os.Stat(path)
					require.NoError(t, err)
					all = append(all, info.Size())
				}
			}
			return all
		}
		want, whole := answers(), sizes()
		require.Len(t, c.history(fast, to)[0], 1, "midnight ends no period")

		time.Sleep(11 * time.Minute)
		require.Len(t, sizes(), len(whole), "no copy is set aside")
		for i, size := range sizes() {
			require.Less(t, size, whole[i])
		}
		require.Equal(t, want, answers())
		for _, id := range c.agents() {
			c.stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
			c.start(id)
			time.Sleep(30 * time.Second)
		}
		require.Equal(t, want, answers(), "after every disk is replaced")
	})
}

func TestARestoredHistoryIsWholeUpToItsBackup(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		from, _, to := c.lapseUnderAnOrder()
		want, restore := c.history(from, to), c.archive()
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		lost := amid()
		restore(nobody)
		c.beginRestored()
		now := amid()
		require.Equal(t, want, c.history(from, to))
		require.Equal(t, []string{"unknown", "the record is lost, since it was restored from a backup"}, []string{c.periodAt(lost).Achieved, c.periodAt(lost).Doubt})
		require.Equal(t, []string{plan.FastTrip, ""}, []string{c.periodAt(now).Achieved, c.periodAt(now).Doubt})
	})
}

// If a file, its end or its signatures are removed, a history goes by the other copies. It is `unknown` where none is signed.
//
//reference:record Edits
func TestAnEditedOrUnsignedRecordLeavesTheHistoryInDoubt(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, c.firstOnly())
		then := amid()
		editRecords(t, c.records(), "Ada", "Bob")
		require.Equal(t, "unknown", c.periodAt(then).Achieved)
		require.Contains(t, c.periodAt(then).Doubt, "edited or damaged")
		c.ageRecords(t)
		c.restart(c.agents()...)
		time.Sleep(10 * time.Second)
		now := amid()
		require.Equal(t, "unknown", c.periodAt(then).Achieved)
		require.Equal(t, "the record is not signed, like that of an earlier release; it has the log in fast-trip", c.periodAt(then).Doubt)
		require.Equal(t, []string{plan.FastTrip, "", "Ada"}, []string{c.periodAt(now).Achieved, c.periodAt(now).Doubt, c.periodAt(now).Orders[0].Given.By})
	})
}

func TestTheHistorySaysWhatAnOrderWaitedFor(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		tie := c.switchOf(plan.Restoration)
		c.must("PUT", "/v1/transfers/"+tie+longWait, "")
		c.call("PUT", redFlag, c.firstOnly())
		p := c.periodAt(amid())
		require.Equal(t, []any{plan.FastTrip, tie, "red-flag", achieved.Switch}, []any{p.Ordered, p.Achieved, p.Orders[0].ID, p.Exceptions[0].Code})
		c.call("DELETE", redFlag, "")
		c.must("DELETE", "/v1/transfers/"+tie+longWait, "")
		amid()

		_, silent := c.lastInFastTrip()
		c.stops[silent]()
		c.call("PUT", redFlag, c.firstOnly())
		p = c.periodAt(amid())
		require.Equal(t, []string{plan.FastTrip, "changing"}, []string{p.Ordered, p.Achieved})
		require.Contains(t, p.Exceptions, achieved.Of(c.nameOf(silent), achieved.Unheard, "does not vouch for a group at that time", ""))
	})
}

// A removed feeder's record is still searched by name, and its history is listed after the others. Times after its removal are
// in doubt. A new feeder under its name gets new nodes, and earlier times are answered from the old record.
//
//reference:rollout Amendments
func TestTheHistoryOutlastsAFeederThatGoesAndComesAgain(t *testing.T) {
	sweeptest.Long(t)
	duringRedFlag(t, func(t *testing.T, a *amender, g *grid.Grid) {
		feeders := func(at time.Time, query string) []control.FeederHistory {
			return decoded[struct{ Feeders []control.FeederHistory }](a.cluster, "GET", "/v1/history"+spanning(at, at.Add(time.Second))+query, "").Feeders
		}
		before := amid()
		want := feeders(before, "")
		a.amendTo(gridtest.WithoutFeeder(g, "F2"), "F6")
		gone := amid()
		require.ElementsMatch(t, want, feeders(before, ""))
		a.amendTo(g, "F6", "F2")
		require.Equal(t, want[1], feeders(before, "&zone=F2")[1])
		require.Equal(t, plan.FastTrip, want[1].Periods[0].Achieved)
		meanwhile := feeders(gone, "&zone=F2")
		require.Equal(t, []string{"unknown", "the feeder had been removed from the plan"}, []string{meanwhile[0].Periods[0].Achieved, meanwhile[1].Periods[0].Doubt})
	})
}

func TestTheHistorysTableKeepsUsersTextAsText(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		from, _, to := c.lapseUnderAnOrder()
		text := c.must("GET", "/v1/history.csv"+spanning(from, to), "")
		rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
		require.NoError(t, err)
		require.Len(t, rows, 1+len(slices.Concat(c.history(from, to)...)))
		lapse := rows[slices.IndexFunc(rows, func(row []string) bool { return row[5] == achieved.Partial })]
		require.Equal(t, []string{"red-flag", "Ada", "'" + formula, "'+Bo", c.nameOf(node.Relay(0, 0))}, lapse[6:11])

		for _, query := range []string{"", "?from=yesterday", spanning(to, from), spanning(from, from), spanning(to.Add(time.Hour), to.Add(2*time.Hour)), spanning(time.Time{}, to)} {
			require.EqualValues(t, "bad_request", c.call("GET", "/v1/history.csv"+query, "").code, query)
		}
		require.Equal(t, control.NotFound, c.call("GET", "/v1/history"+spanning(from, to)+"&zone=nowhere", "").code)
		untilNow := c.history(from, to.AddDate(1, 0, 0))[0]
		require.WithinDuration(t, time.Now(), untilNow[len(untilNow)-1].To, time.Second)
	})
}

func TestAFloodOfHistoriesIsPacedAndHoldsUpNoOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		n.spoil(100*time.Millisecond, 101*time.Millisecond, 0)
		path := "/v1/history.csv" + spanning(amid(), time.Now())
		require.Equal(t, 8, c.flood(40, "GET", func(int) string { return path }, func() { c.must("PUT", c.zone+"/mode"+longWait, fastTrip) }))
	})
}

func TestTheConsoleShowsAFeedersHistoryAndDownloadsIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab, downloads := pagetest.NewTab(t), t.TempDir()
		tab.SaveDownloads(downloads)
		c := runningModes(t, w)
		_, lapse, _ := c.lapseUnderAnOrder()
		c.pastForm(tab)
		const shown = `document.querySelector('#periods').textContent`
		press(tab, "Show history")
		tab.Await(shown + `.includes('newest first')`)
		for _, want := range []string{"red-flag by Ada (" + formula + "), later cancelled by +Bo", c.periodAt(lapse).Exceptions[0].Text, "In doubt: no leader's record"} {
			require.Contains(t, tab.Eval(shown), want)
		}
		require.Nil(t, tab.Eval(`window.run`))

		press(tab, "History as CSV")
		tab.Until("the download", func() bool {
			saved, _ := filepath.Glob(filepath.Join(downloads, "history-F1*.csv"))
			text, _ := os.ReadFile(strings.Join(saved, ""))
			return strings.HasPrefix(string(text), "\ufefffeeder,from,to,") && strings.Contains(string(text), ",fast-trip,partial,red-flag,Ada,")
		})
		tab.Reach(`document.querySelector('#history input')`)
		tab.Type("2026-02-31")
		press(tab, "Show history")
		tab.Await(shown + `.includes('no such date')`)
	})
}
