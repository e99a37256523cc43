package api_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *cluster) recorded(at time.Time) record.Stay {
	return decoded[record.Stay](c, "GET", c.recordAt(at)+"&wait=10s", "")
}

// amid returns an instant after which nothing happens until the record has it.
func amid() time.Time {
	time.Sleep(3 * time.Second)
	defer time.Sleep(12 * time.Second)
	return time.Now().Truncate(time.Millisecond)
}

// `ClockSkewed` names an agent that is outvoted, or every agent if the time is not sure. The record then has `doubt` for that
// time, and no earlier answer changes.
//
//reference:record Clocks
func TestWrongClocksChangeNoAnswerOfTheRecord(t *testing.T) {
	for _, wrong := range []int{1, 3} {
		t.Run(fmt.Sprint(wrong, " a minute slow"), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := running(t, w).alone()
				boxes := c.boxes(nil)
				c.awaitGroups(c.fastest())
				before := amid()
				answer := c.recorded(before)
				require.Equal(t, []any{c.fastest()[0], "", false}, []any{answer.Group, answer.Doubt, answer.HeldUnknown})

				time.Sleep(25 * time.Second)
				for i := range wrong {
					boxes[(c.leader().Index()+i)%3].wrong.Store(int64(-time.Minute))
				}
				c.awaitSeries("agents_clock_skewed", wrong)
				require.Contains(t, c.notices(), fmt.Sprint("agent ", c.leader(), " has a time of day"))
				c.must("PUT", c.relay+"/hold"+longWait, "")
				during := amid()
				time.Sleep(20 * time.Second)
				require.Equal(t, answer, c.recorded(before))
				held := c.recorded(during)
				require.Equal(t, []bool{wrong > 1, wrong > 1}, []bool{held.Doubt != "", held.HeldUnknown}, "only one clock is outvoted")
				require.True(t, held.Doubt != "" || held.Group == c.defaults()[0] && held.Held)

				for _, b := range boxes {
					b.wrong.Store(0)
				}
				c.awaitSeries("agents_clock_skewed", 0)
				after := c.recorded(amid())
				require.Equal(t, []any{c.defaults()[0], "", true}, []any{after.Group, after.Doubt, after.Held && !after.HeldUnknown})
			})
		})
	}
}

func TestAFullDiskRaisesAnAlarmAndItsGapIsKnown(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w).alone()
		boxes := c.boxes(nil)
		c.awaitGroups(c.fastest())
		leader := boxes[c.leader().Index()]
		follower := boxes[(c.leader().Index()+1)%3]
		follower.fill(true)
		c.awaitSeries("agents_record_failing", 1)
		follower.fill(false)
		c.awaitSeries("agents_record_failing", 0)

		holdAWhile := func() time.Time {
			leader.fill(true)
			c.must("PUT", c.relay+"/hold"+longWait, "")
			defer c.must("DELETE", c.relay+"/hold"+longWait, "")
			c.awaitSeries("agents_record_failing", 1)
			require.Contains(t, c.notices(), fmt.Sprint("{alarm agent ", leader.id, " cannot write the record"))
			return amid()
		}
		kept := holdAWhile()
		leader.fill(false)
		c.awaitSeries("agents_record_failing", 0)
		stay := c.recorded(kept)
		require.Equal(t, []any{c.defaults()[0], "", true}, []any{stay.Group, stay.Doubt, stay.Held}, "it is written once there is room")

		c.awaitGroups(c.fastest())
		lost := holdAWhile()
		c.awaitGroups(c.fastest())
		c.must("PUT", c.relay+"/hold"+longWait, "")
		leader.crash(0)
		leader.fill(false)
		leader.start()
		amid()
		stay = c.recorded(lost)
		require.Contains(t, stay.Doubt, "no leader's record")
		require.True(t, stay.HeldUnknown)
	})
}

// The event `missed` says that over 256 changes of group or 32 orders went by while the API was cut off. For one relay, it says
// that a report was lost or that its node has restarted.
//
//reference:requests Events
func TestSwitchesThatNeverArriveLeaveAnEvent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newLossy(w, 1)
		c, head := running(t, network), node.Relay(0, 0)
		network.set(1, 0)
		for _, group := range []int{2, 1, 2, 1} {
			c.turn(head, fmt.Sprint("panel ", group))
			time.Sleep(5 * time.Second)
		}
		network.set(0, 0)
		c.await("the gap", func() bool {
			return slices.ContainsFunc(c.events("missed"), func(e *control.Event) bool { return e.Relay == c.plan.Zones[0].Relays[0].Name && e.Doubt != "" })
		})
		require.NotEmpty(t, c.recorded(time.Now().Add(-17*time.Second)).Doubt)
	})
}

// pastForm is the console's panel for a past time, on the cluster's clock.
type pastForm struct{ *pagetest.Tab }

func (c *cluster) pastForm(tab *pagetest.Tab) pastForm {
	c.open(tab, "#"+url.Values{"token": {c.tokens[api.Read]}, "feeder": {c.plan.Zones[0].Name}}.Encode())
	tab.Await(`document.querySelector('#past input')`)
	tab.Eval(fmt.Sprintf(`Date.now = () => %d`, time.Now().UnixMilli()))
	return pastForm{tab}
}

// ask gives a time, presses a button, and returns the answer.
func (f pastForm) ask(button, text string) string {
	f.Eval(`lookedUp = undefined; draw()`)
	f.Reach(`document.querySelector('#past input')`)
	f.Type(text)
	press(f.Tab, button)
	const answer = `document.querySelector('#stay').textContent`
	f.Await(`!['', 'Looking…'].includes(` + answer + `)`)
	return f.Eval(answer).(string)
}

func (f pastForm) group(at time.Time) string {
	return f.ask("Which group?", at.Format("2006-01-02 15:04:05.000Z07:00"))
}

func TestTheConsoleSaysWhoMovedARelayAndEveryDoubt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c, head := running(t, w).alone(), node.Relay(0, 0)
		granted := amid()
		for _, id := range c.agents() {
			c.stops[id]()
		}
		time.Sleep(5 * time.Second)
		fallen := amid()
		c.restart(c.agents()...)
		c.awaitGroups(c.fastest())
		c.turn(head, "panel 2")
		chosen := amid()
		c.turn(head, "local off")
		c.awaitGroups(c.fastest())
		amid()
		leader := c.leader()
		c.stops[leader]()
		c.stops[c.agents()[(leader.Index()+1)%3]]()
		time.Sleep(8 * time.Second)
		dead := amid()

		form := c.pastForm(tab)
		require.Contains(t, form.group(granted), "signed by agents")
		for at, want := range map[time.Time][2]string{fallen: {record.ByFallback, "It fell back"}, chosen: {record.ByPerson, "A person chose"}} {
			stay, shown := c.recorded(at), form.group(at)
			require.Equal(t, []any{want[0], (*record.Certificate)(nil)}, []any{stay.MovedBy, stay.Certificate})
			require.Contains(t, shown, want[1])
			require.NotContains(t, shown, "signed")
		}
		require.Regexp(t, "PERHAPS.*on a default within 5 s.*could not be read", form.group(dead))
	})
}

func TestTheConsoleTakesOnlyTimesThatHaveBeen(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab, downloads := pagetest.NewTab(t), t.TempDir()
		tab.SaveDownloads(downloads)
		c, started := running(t, w).alone(), time.Now()
		time.Sleep(80 * time.Second)
		quiet := time.Now()
		time.Sleep(75 * time.Second)
		for id, stop := range c.stops {
			if id != operator {
				stop()
			}
		}
		time.Sleep(80 * time.Second)
		unheard := time.Now()
		require.EqualValues(t, "bad_request", c.call("GET", c.recordAt(time.Now().Add(time.Minute)), "").code)

		form := c.pastForm(tab)
		for text, want := range map[string]string{
			"2030-05-01 14:05": "in the future", "2026-02-31 14:05": "no such date", "2025-02-29 14:05Z": "no such date", "24:00": "no such date",
		} {
			require.Contains(t, form.ask("Which group?", text), want, text)
		}
		const layout = "2006-01-02 15:04:05Z07:00"
		require.Contains(t, form.ask("Events as CSV", "2030-05-01 14:05"), "in the future")
		require.Contains(t, form.ask("Events as CSV", quiet.Format(layout)), "There are no events")
		require.Contains(t, form.ask("Events as CSV", unheard.Format(layout)), "No events are known")
		require.Contains(t, form.ask("Events as CSV", started.Add(-time.Hour).Format(layout)), "No events are known")
		require.Contains(t, form.ask("Events as CSV", started.Format(layout)), "may be missing")
		var saved []string
		tab.Until("the one download", func() bool {
			saved, _ = filepath.Glob(filepath.Join(downloads, "*.csv"))
			text, _ := os.ReadFile(strings.Join(saved, ""))
			return strings.HasPrefix(string(text), "\ufefftime,zone,")
		})
		require.Regexp(t, `events-F1.*-2026-06-01T\d+\.000Z\.csv$`, saved[0])

		tab.InZone("Europe/Berlin")
		require.Contains(t, form.ask("Which group?", "2025-10-26 02:30"), "came twice")
		require.Equal(t, "2025-10-26T01:30:00.000Z", tab.Eval(`pastTime('2025-10-26 02:30+01:00').toISOString()`))

		// Just after midnight, on the browser's own calendar and in another zone.
		tab.Eval(`Date.now = () => new Date(2026, 2, 1, 0, 0, 9).getTime()`)
		for text, want := range map[string]string{"23:59:28": "1, 28, 23, 59, 28", "0:00:05": "2, 1, 0, 0, 5", "9:05": "1, 28, 9, 5"} {
			require.Equal(t, true, tab.Eval(fmt.Sprintf(`pastTime(%q).getTime() === new Date(2026, %s).getTime()`, text, want)), text)
		}
		tab.Eval(`Date.now = () => Date.parse('2026-03-01T22:00:09Z')`)
		require.Equal(t, "2026-03-01T21:59:28.000Z", tab.Eval(`pastTime('23:59:28+02:00').toISOString()`))
		require.Equal(t, "2026-03-01T22:00:05.000Z", tab.Eval(`pastTime('00:00:05+02:00').toISOString()`))
	})
}
