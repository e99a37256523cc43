package record_test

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
	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var historySeeds = flag.Int("history.seeds", 4, "how many `seeds` TestTheHistoryAgreesWithTheDevicesOwnLogs plays")

var switchedLine = regexp.MustCompile(`time=(\S+) .*msg=switched relay=(\d+) group=(\d+)`)

// groupsDuring lists, for each relay of a zone, every group that its own log has it on in a period. The log cuts times down to milliseconds.
func groupsDuring(c *rig.Cluster, zone *plan.Zone, p query.Period) [][]plan.Group {
	groups := make([][]plan.Group, len(zone.Relays))
	for r := range groups {
		groups[r] = []plan.Group{zone.Relays[r].Default()}
	}
	for _, match := range switchedLine.FindAllStringSubmatch(c.Acts[zone.Index].String(), -1) {
		at, err := time.Parse(time.RFC3339, match[1])
		require.NoError(c.T, err)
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
func requireTrue(c *rig.Cluster, zone *plan.Zone, periods []query.Period, from, to time.Time, lengths map[string]time.Duration) {
	fast, _ := zone.ModeNamed(plan.FastTrip)
	for _, p := range periods {
		require.True(c.T, p.From.Equal(from) && p.To.After(from), "%+v follows %v", p, from)
		from = p.To
		lengths[p.Achieved] += p.To.Sub(p.From)
		glimpse := p.Achieved == achieved.Partial && strings.Contains(p.Doubt, "too briefly")
		require.Equal(c.T, p.Achieved == "unknown" || glimpse, p.Doubt != "", "%+v", p)
		if namesGroups := p.Achieved == plan.FastTrip || p.Exceptions != nil; glimpse || !namesGroups {
			continue
		}
		for r, groups := range groupsDuring(c, zone, p) {
			name, end := zone.Relays[r].Name, zone.Ends(fast)[r]
			switch i := slices.IndexFunc(p.Exceptions, func(s achieved.Shortfall) bool { return s.Relay == name }); {
			case i < 0:
				require.Equal(c.T, []plan.Group{end}, groups, "%s in %+v", name, p)
			case p.Exceptions[i].Code == achieved.OtherGroup:
				require.Len(c.T, groups, 1, "%s in %+v", name, p)
				require.Equal(c.T, fmt.Sprintf("%s was on group %d, and not on %d", name, groups[0], end), p.Exceptions[i].Text)
			}
		}
	}
	require.True(c.T, from.Equal(to))
}

// fireDay is one seed of orders, visits and failures.
type fireDay struct {
	*rig.Cluster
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
	zone := d.Plan.Zones[d.random.IntN(len(d.Plan.Zones))]
	r := d.random.IntN(len(zone.Relays))
	relay, agent := node.Relay(zone.Index, r), node.Agent(zone.Index, d.random.IntN(zone.Agents))
	switch d.random.IntN(8) {
	case 0, 1:
		o := givenOrder{zone.Index, []string{plan.Normal, plan.FastTrip, plan.FastTrip}[d.random.IntN(3)], fmt.Sprint("desk", d.random.Uint32())}
		if d.Call("PUT", "/v1/zones/"+url.PathEscape(zone.Name)+"/mode?wait=3s&by="+o.by, fmt.Sprintf(`{"mode": %q}`, o.mode)).Code == "" {
			d.given[time.Now().Add(time.Second)] = o
			time.Sleep(2 * time.Second)
		}
	case 2, 3:
		d.SetAtPanel(relay, zone.Relays[r].Default())
		d.wait(3 * time.Second)
		d.Call("DELETE", "/v1/relays/"+url.PathEscape(zone.Relays[r].Name)+"/hold?wait=3s", "")
	case 4:
		thaw := d.Freeze(agent)
		d.wait(6 * time.Second)
		thaw()
	default:
		down := [][]node.ID{{relay}, {relay}, {agent}, {agent, relay}, node.Agents(zone), {rig.Operator}}[d.random.IntN(6)]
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
		day := filepath.Join(d.RecordOf(id), time.Now().UTC().Format("2006-01-02.jsonl"))
		before, unwritten := os.Stat(day)
		d.Stops[id]()
		if lost := d.random.Int64N(500); unwritten == nil {
			require.NoError(d.T, os.Truncate(day, max(0, before.Size()-lost)))
		}
	}
	if was := d.Relays[relay].Group(); d.random.IntN(3) == 0 {
		d.SetAtPanel(relay, d.Plan.Zones[relay.Zone()].Relays[relay.Index()].Default())
		time.Sleep(time.Second)
		d.SetAtPanel(relay, was)
	}
	d.wait(8 * time.Second)
	for _, id := range down {
		d.Start(id)
	}
}

// untold is the doubt that leads up to a stop of a zone's metered gateway, which takes with it all since its last answer.
func (d *fireDay) untold(zone int, periods []query.Period) (all time.Duration) {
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
			rig.InBubble(t, func(t *testing.T, w host.World) {
				network, metered := rig.NewLossy(w, seed), seed%4 >= 2
				if seed%2 == 1 {
					w = rig.Served{World: network}
				} else {
					w = network
				}
				d := &fireDay{random: rand.New(rand.NewPCG(seed, 7)), given: map[time.Time]givenOrder{}}
				d.Cluster = rig.DeployedOn(t, w, rig.WithModes, func(_ *plan.Plan, inv *inventory.Inventory) {
					yard, err := inv.Find("yard")
					require.NoError(t, err)
					inv.Machines[yard].Metered = metered
				}).Run()
				from := time.Now().Truncate(time.Millisecond)
				d.Must("PUT", "/v1/mode"+rig.LongWait, fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, %q]}`, d.Plan.Zones[0].Name, d.Plan.Zones[1].Name))
				network.Set(0.02*float64(seed%3), time.Duration(seed%5)*5*time.Millisecond)
				time.Sleep(10 * time.Second)
				for range 20 {
					d.step()
				}
				to := time.Now().Truncate(time.Millisecond)
				time.Sleep(70 * time.Second)

				lengths, history := map[string]time.Duration{}, d.History(from, to)
				for i, periods := range history {
					requireTrue(d.Cluster, d.Plan.Zones[i], periods, from, to, lengths)
					if metered {
						lengths["unknown"] -= d.untold(i, periods)
					}
				}
				for at, o := range d.given {
					p := history[o.zone][slices.IndexFunc(history[o.zone], func(p query.Period) bool { return p.To.After(at) })]
					if p.Ordered != "unknown" {
						require.Len(t, p.Orders, 1, "%+v", p)
						require.Equal(t, o, givenOrder{o.zone, p.Ordered, p.Orders[0].Given.By})
					}
				}
				t.Log(lengths)
				require.Positive(t, lengths[plan.FastTrip])
				require.Less(t, lengths["unknown"], to.Sub(from), "doubt is under half of what it says of two feeders")
				for _, periods := range d.History(to.Add(9*time.Second), to.Add(10*time.Second)) {
					require.Empty(t, periods[0].Doubt, "doubt ends with the failures")
				}
			})
		})
	}
}

const formula = `=HYPERLINK("x"),"` + "\n<img src=x onerror=\"window.run=1\">"

// lapseUnderAnOrder has a person take the first feeder's head out of fast trip for a second, under an order that is then cancelled.
func lapseUnderAnOrder(c *rig.Cluster) (from, lapse, to time.Time) {
	from, head := rig.Amid(), node.Relay(0, 0)
	c.Must("PUT", rig.RedFlag+"&reason="+url.QueryEscape(formula), c.FirstOnly())
	rig.Amid()
	c.Turn(head, fmt.Sprint("panel ", c.Defaults()[0]))
	time.Sleep(time.Second)
	c.SetAtPanel(head, c.InMode(plan.FastTrip)[0])
	time.Sleep(3 * time.Second)
	c.PutBack(head)
	c.Must("DELETE", "/v1/orders/red-flag?wait=30s&anyones=true&by=%2BBo", "")
	to = rig.Amid()
	periods := c.History(from, to)[0]
	requireTrue(c, c.Plan.Zones[0], periods, from, to, map[string]time.Duration{})
	i := slices.IndexFunc(periods, func(p query.Period) bool { return p.Achieved == achieved.Partial })
	require.Positive(c.T, i, "the lapse is found")
	return from, periods[i].From, to
}

func TestTheHistoryIsTheSameFromEachAPIThroughRestartsLossesAndNewKeys(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		from, lapse, to := lapseUnderAnOrder(c.Cluster)
		p := c.PeriodAt(lapse)
		require.Equal(t, []any{plan.FastTrip, achieved.Partial}, []any{p.Ordered, p.Achieved})
		require.Equal(t, []string{"red-flag", "Ada", "+Bo", c.NameOf(node.Relay(0, 0))}, []string{p.Orders[0].ID, p.Orders[0].Given.By, p.Orders[0].Cancelled.By, p.Exceptions[0].Relay})
		want := c.History(from, to)
		same := func(after string) {
			time.Sleep(5 * time.Second)
			for _, c.URL = range c.Urls {
				require.Equal(t, want, c.History(from, to), after)
			}
		}
		c.Restart(append(c.Agents(), rig.Operator, node.Operator(1))...)
		same("a restart")
		reload := func() {
			reloadAll(c.Cluster)
			c.Restart(node.Operator(1))
		}
		for _, step := range []func() error{func() error { return c.Deployment.Announce(c.Agents()) }, c.Deployment.Switch, c.Deployment.Retire} {
			require.NoError(t, step())
			reload()
			same("a step of a rotation")
		}
		to = rig.Amid()
		want = c.History(from, to)
		require.Empty(t, c.PeriodAt(to).Doubt)
		for _, id := range c.Agents() {
			c.Stops[id]()
			require.Equal(t, want, c.History(from, to), "with %s just lost", id)
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
			require.NoError(t, c.Deployment.Revoke([]node.ID{id}))
			c.Start(id)
			reload()
			time.Sleep(30 * time.Second)
			same("a new machine with a new key")
		}
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		p = c.PeriodAt(lapse)
		require.Equal(t, []string{"unknown", "the records of [a0.0 a0.1 a0.2] could not be read"}, []string{p.Achieved, p.Doubt})
	})
}

// Between 00:10 and 01:10 UTC, each agent takes the needless marks out of past days and its copies of them. That changes no
// answer. A file that an earlier version began stays as it is.
func TestEveryAgentThinsADayAlikeAndNoAnswerChanges(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		time.Sleep(12*time.Hour - 2*time.Minute)
		c, day := rig.RunningModes(t, w).Alone(), time.Now().UTC().Format("2006-01-02.jsonl")
		from, _, calm := lapseUnderAnOrder(c)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		time.Sleep(20 * time.Second)
		leader := c.Leader()
		c.Stops[leader]()
		time.Sleep(10 * time.Second)
		c.Start(leader)
		// The record of the one that stood in then ends with that day, so that the others go on comparing it.
		c.Await("the leader's return", func() bool { return c.Leader() == leader })
		time.Sleep(2 * time.Second)
		fast := rig.Amid()
		time.Sleep(2 * time.Minute)
		to := rig.Amid()
		answers := func() []any { return []any{c.History(from, to)[0], c.Recorded(calm), c.Recorded(fast)} }
		sizes := func() (all []int64) {
			for _, pattern := range []string{day + "*", "copies/*/" + day + "*"} {
				paths, _ := filepath.Glob(filepath.Join(c.Data, "a0.*", record.Folder, pattern))
				for _, path := range paths {
					info, err := os.Stat(path)
					require.NoError(t, err)
					all = append(all, info.Size())
				}
			}
			return all
		}
		want, whole := answers(), sizes()
		require.Len(t, c.History(fast, to)[0], 1, "midnight ends no period")

		time.Sleep(11 * time.Minute)
		require.Len(t, sizes(), len(whole), "no copy is set aside")
		for i, size := range sizes() {
			require.Less(t, size, whole[i])
		}
		require.Equal(t, want, answers())
		for _, id := range c.Agents() {
			c.Stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
			c.Start(id)
			time.Sleep(30 * time.Second)
		}
		require.Equal(t, want, answers(), "after every disk is replaced")
	})
}

func TestARestoredHistoryIsWholeUpToItsBackup(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		from, _, to := lapseUnderAnOrder(c)
		want, restore := c.History(from, to), c.Archive()
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		lost := rig.Amid()
		restore(rig.Nobody)
		c.BeginRestored()
		now := rig.Amid()
		require.Equal(t, want, c.History(from, to))
		require.Equal(t, []string{"unknown", "the record is lost, since it was restored from a backup"}, []string{c.PeriodAt(lost).Achieved, c.PeriodAt(lost).Doubt})
		require.Equal(t, []string{plan.FastTrip, ""}, []string{c.PeriodAt(now).Achieved, c.PeriodAt(now).Doubt})
	})
}

// If a file, its end or its signatures are removed, a history goes by the other copies. It is `unknown` where none is signed.
func TestAnEditedOrUnsignedRecordLeavesTheHistoryInDoubt(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		then := rig.Amid()
		editRecords(t, records(c), "Ada", "Bob")
		require.Equal(t, "unknown", c.PeriodAt(then).Achieved)
		require.Contains(t, c.PeriodAt(then).Doubt, "edited or damaged")
		ageRecords(c, t)
		c.Restart(c.Agents()...)
		time.Sleep(10 * time.Second)
		now := rig.Amid()
		require.Equal(t, "unknown", c.PeriodAt(then).Achieved)
		require.Equal(t, "the record is not signed, like that of an earlier release; it has the log in fast-trip", c.PeriodAt(then).Doubt)
		require.Equal(t, []string{plan.FastTrip, "", "Ada"}, []string{c.PeriodAt(now).Achieved, c.PeriodAt(now).Doubt, c.PeriodAt(now).Orders[0].Given.By})
	})
}

func TestTheHistorySaysWhatAnOrderWaitedFor(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		tie := c.SwitchOf(plan.Restoration)
		c.Must("PUT", "/v1/transfers/"+tie+rig.LongWait, "")
		c.Call("PUT", rig.RedFlag, c.FirstOnly())
		p := c.PeriodAt(rig.Amid())
		require.Equal(t, []any{plan.FastTrip, tie, "red-flag", achieved.Switch}, []any{p.Ordered, p.Achieved, p.Orders[0].ID, p.Exceptions[0].Code})
		c.Call("DELETE", rig.RedFlag, "")
		c.Must("DELETE", "/v1/transfers/"+tie+rig.LongWait, "")
		rig.Amid()

		_, silent := c.LastInFastTrip()
		c.Stops[silent]()
		c.Call("PUT", rig.RedFlag, c.FirstOnly())
		p = c.PeriodAt(rig.Amid())
		require.Equal(t, []string{plan.FastTrip, "changing"}, []string{p.Ordered, p.Achieved})
		require.Contains(t, p.Exceptions, achieved.Of(c.NameOf(silent), achieved.Unheard, "does not vouch for a group at that time", ""))
	})
}

// A removed feeder's record is still searched by name, and its history is listed after the others. Times after its removal are
// in doubt. A new feeder under its name gets new nodes, and earlier times are answered from the old record.
func TestTheHistoryOutlastsAFeederThatGoesAndComesAgain(t *testing.T) {
	sweeptest.Long(t)
	rig.DuringRedFlag(t, func(t *testing.T, a *rig.Amender, g *grid.Grid) {
		feeders := func(at time.Time, query string) []archive.FeederHistory {
			return rig.Decoded[struct{ Feeders []archive.FeederHistory }](a.Cluster, "GET", "/v1/history"+rig.Spanning(at, at.Add(time.Second))+query, "").Feeders
		}
		before := rig.Amid()
		want := feeders(before, "")
		a.AmendTo(gridtest.WithoutFeeder(g, "F2"), "F6")
		gone := rig.Amid()
		require.ElementsMatch(t, want, feeders(before, ""))
		a.AmendTo(g, "F6", "F2")
		require.Equal(t, want[1], feeders(before, "&zone=F2")[1])
		require.Equal(t, plan.FastTrip, want[1].Periods[0].Achieved)
		meanwhile := feeders(gone, "&zone=F2")
		require.Equal(t, []string{"unknown", "the feeder had been removed from the plan"}, []string{meanwhile[0].Periods[0].Achieved, meanwhile[1].Periods[0].Doubt})
	})
}

func TestTheHistorysTableKeepsUsersTextAsText(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		from, _, to := lapseUnderAnOrder(c)
		text := c.Must("GET", "/v1/history.csv"+rig.Spanning(from, to), "")
		rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
		require.NoError(t, err)
		require.Len(t, rows, 1+len(slices.Concat(c.History(from, to)...)))
		lapse := rows[slices.IndexFunc(rows, func(row []string) bool { return row[5] == achieved.Partial })]
		require.Equal(t, []string{"red-flag", "Ada", "'" + formula, "'+Bo", c.NameOf(node.Relay(0, 0))}, lapse[6:11])

		for _, query := range []string{"", "?from=yesterday", rig.Spanning(to, from), rig.Spanning(from, from), rig.Spanning(to.Add(time.Hour), to.Add(2*time.Hour)), rig.Spanning(time.Time{}, to)} {
			require.EqualValues(t, "bad_request", c.Call("GET", "/v1/history.csv"+query, "").Code, query)
		}
		require.Equal(t, reply.NotFound, c.Call("GET", "/v1/history"+rig.Spanning(from, to)+"&zone=nowhere", "").Code)
		untilNow := c.History(from, to.AddDate(1, 0, 0))[0]
		require.WithinDuration(t, time.Now(), untilNow[len(untilNow)-1].To, time.Second)
	})
}

func TestAFloodOfHistoriesIsPacedAndHoldsUpNoOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		n.Spoil(100*time.Millisecond, 101*time.Millisecond, 0)
		path := "/v1/history.csv" + rig.Spanning(rig.Amid(), time.Now())
		require.Equal(t, 8, c.Flood(40, "GET", func(int) string { return path }, func() { c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip) }))
	})
}

func TestTheConsoleShowsAFeedersHistoryAndDownloadsIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, downloads := pagetest.NewTab(t), t.TempDir()
		tab.SaveDownloads(downloads)
		c := rig.RunningModes(t, w)
		_, lapse, _ := lapseUnderAnOrder(c)
		c.PastForm(tab)
		const shown = `document.querySelector('#periods').textContent`
		rig.Press(tab, "Show history")
		tab.Await(shown + `.includes('newest first')`)
		for _, want := range []string{"red-flag by Ada (" + formula + "), later cancelled by +Bo", c.PeriodAt(lapse).Exceptions[0].Text, "In doubt: no leader's record"} {
			require.Contains(t, tab.Eval(shown), want)
		}
		require.Nil(t, tab.Eval(`window.run`))

		rig.Press(tab, "History as CSV")
		tab.Until("the download", func() bool {
			saved, _ := filepath.Glob(filepath.Join(downloads, "history-F1*.csv"))
			text, _ := os.ReadFile(strings.Join(saved, ""))
			return strings.HasPrefix(string(text), "\ufefffeeder,from,to,") && strings.Contains(string(text), ",fast-trip,partial,red-flag,Ada,")
		})
		tab.Reach(`document.querySelector('#history input')`)
		tab.Type("2026-02-31")
		rig.Press(tab, "Show history")
		tab.Await(shown + `.includes('no such date')`)
	})
}

func TestALeaderThatMakesWayVouchesUntilThen(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		leader := c.Leader()
		restart := c.Without(leader)
		time.Sleep(10 * time.Second)
		restart()
		from := rig.Amid()
		c.Await("the leader's return", func() bool { return c.Leader() == leader })
		time.Sleep(5 * time.Second)
		to := rig.Amid()
		time.Sleep(15 * time.Second)
		var unknown time.Duration
		for _, period := range c.History(from, to)[0] {
			if period.Achieved != "fast-trip" {
				unknown += period.To.Sub(period.From)
			}
		}
		require.Less(t, unknown, 500*time.Millisecond)
	})
}
