package record_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// `ClockSkewed` names an agent that is outvoted, or every agent if the time is not sure. The record then has `doubt` for that
// time, and no earlier answer changes.
func TestWrongClocksChangeNoAnswerOfTheRecord(t *testing.T) {
	for _, wrong := range []int{1, 3} {
		t.Run(fmt.Sprint(wrong, " a minute slow"), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w).Alone()
				boxes := c.Boxes(nil)
				c.AwaitGroups(c.Fastest())
				before := rig.Amid()
				answer := c.Recorded(before)
				require.Equal(t, []any{c.Fastest()[0], "", false}, []any{answer.Group, answer.Doubt, answer.HeldUnknown})

				time.Sleep(25 * time.Second)
				for i := range wrong {
					boxes[(c.Leader().Index()+i)%3].Wrong.Store(int64(-time.Minute))
				}
				c.AwaitSeries("agents_clock_skewed", wrong)
				require.Contains(t, c.Notices(), fmt.Sprint("agent ", c.Leader(), " has a time of day"))
				c.Must("PUT", c.Relay+"/hold"+rig.LongWait, "")
				during := rig.Amid()
				time.Sleep(20 * time.Second)
				require.Equal(t, answer, c.Recorded(before))
				held := c.Recorded(during)
				require.Equal(t, []bool{wrong > 1, wrong > 1}, []bool{held.Doubt != "", held.HeldUnknown}, "only one clock is outvoted")
				require.True(t, held.Doubt != "" || held.Group == c.Defaults()[0] && held.Held)

				for _, b := range boxes {
					b.Wrong.Store(0)
				}
				c.AwaitSeries("agents_clock_skewed", 0)
				after := c.Recorded(rig.Amid())
				require.Equal(t, []any{c.Defaults()[0], "", true}, []any{after.Group, after.Doubt, after.Held && !after.HeldUnknown})
			})
		})
	}
}

func TestAFullDiskRaisesAnAlarmAndItsGapIsKnown(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w).Alone()
		boxes := c.Boxes(nil)
		c.AwaitGroups(c.Fastest())
		leader := boxes[c.Leader().Index()]
		follower := boxes[(c.Leader().Index()+1)%3]
		follower.Fill(true)
		c.AwaitSeries("agents_record_failing", 1)
		follower.Fill(false)
		c.AwaitSeries("agents_record_failing", 0)

		holdAWhile := func() time.Time {
			leader.Fill(true)
			c.Must("PUT", c.Relay+"/hold"+rig.LongWait, "")
			defer c.Must("DELETE", c.Relay+"/hold"+rig.LongWait, "")
			c.AwaitSeries("agents_record_failing", 1)
			require.Contains(t, c.Notices(), fmt.Sprint("{alarm agent ", leader.ID, " cannot write the record"))
			return rig.Amid()
		}
		kept := holdAWhile()
		leader.Fill(false)
		c.AwaitSeries("agents_record_failing", 0)
		stay := c.Recorded(kept)
		require.Equal(t, []any{c.Defaults()[0], "", true}, []any{stay.Group, stay.Doubt, stay.Held}, "it is written once there is room")

		c.AwaitGroups(c.Fastest())
		lost := holdAWhile()
		c.AwaitGroups(c.Fastest())
		c.Must("PUT", c.Relay+"/hold"+rig.LongWait, "")
		leader.Crash(0)
		leader.Fill(false)
		leader.Start()
		rig.Amid()
		stay = c.Recorded(lost)
		require.Contains(t, stay.Doubt, "no leader's record")
		require.True(t, stay.HeldUnknown)
	})
}

// The event `missed` says that over 256 changes of group or 32 orders went by while the API was cut off. For one relay, it says
// that a report was lost or that its node has restarted.
func TestSwitchesThatNeverArriveLeaveAnEvent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewLossy(w, 1)
		c, head := rig.Running(t, network), node.Relay(0, 0)
		network.Set(1, 0)
		for _, group := range []int{2, 1, 2, 1} {
			c.Turn(head, fmt.Sprint("panel ", group))
			time.Sleep(5 * time.Second)
		}
		network.Set(0, 0)
		c.Await("the gap", func() bool {
			return slices.ContainsFunc(c.Events("missed"), func(e *picture.Event) bool { return e.Relay == c.Plan.Zones[0].Relays[0].Name && e.Doubt != "" })
		})
		require.NotEmpty(t, c.Recorded(time.Now().Add(-17*time.Second)).Doubt)
	})
}

// ask gives a time, presses a button, and returns the answer.
func ask(f rig.PastForm, button, text string) string {
	f.Eval(`lookedUp = undefined; draw()`)
	f.Reach(`document.querySelector('#past input')`)
	f.Type(text)
	rig.Press(f.Tab, button)
	const answer = `document.querySelector('#stay').textContent`
	f.Await(`!['', 'Looking…'].includes(` + answer + `)`)
	return f.Eval(answer).(string)
}

func group(f rig.PastForm, at time.Time) string {
	return ask(f, "Which group?", at.Format("2006-01-02 15:04:05.000Z07:00"))
}

func TestTheConsoleSaysWhoMovedARelayAndEveryDoubt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c, head := rig.Running(t, w).Alone(), node.Relay(0, 0)
		granted := rig.Amid()
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		time.Sleep(5 * time.Second)
		fallen := rig.Amid()
		c.Restart(c.Agents()...)
		c.AwaitGroups(c.Fastest())
		c.Turn(head, "panel 2")
		chosen := rig.Amid()
		c.Turn(head, "local off")
		c.AwaitGroups(c.Fastest())
		rig.Amid()
		leader := c.Leader()
		c.Stops[leader]()
		c.Stops[c.Agents()[(leader.Index()+1)%3]]()
		time.Sleep(8 * time.Second)
		dead := rig.Amid()

		form := c.PastForm(tab)
		require.Contains(t, group(form, granted), "signed by agents")
		for at, want := range map[time.Time][2]string{fallen: {record.ByFallback, "It fell back"}, chosen: {record.ByPerson, "A person chose"}} {
			stay, shown := c.Recorded(at), group(form, at)
			require.Equal(t, []any{want[0], (*record.Certificate)(nil)}, []any{stay.MovedBy, stay.Certificate})
			require.Contains(t, shown, want[1])
			require.NotContains(t, shown, "signed")
		}
		require.Regexp(t, "PERHAPS.*keeps its mode, and any lease ends within 5 s.*could not be read", group(form, dead))
	})
}

func TestTheConsoleTakesOnlyTimesThatHaveBeen(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, downloads := pagetest.NewTab(t), t.TempDir()
		tab.SaveDownloads(downloads)
		c, started := rig.Running(t, w).Alone(), time.Now()
		time.Sleep(80 * time.Second)
		quiet := time.Now()
		time.Sleep(75 * time.Second)
		for id, stop := range c.Stops {
			if id != rig.Operator {
				stop()
			}
		}
		time.Sleep(80 * time.Second)
		unheard := time.Now()
		require.EqualValues(t, "bad_request", c.Call("GET", c.RecordAt(time.Now().Add(time.Minute)), "").Code)

		form := c.PastForm(tab)
		for text, want := range map[string]string{
			"2030-05-01 14:05": "in the future", "2026-02-31 14:05": "no such date", "2025-02-29 14:05Z": "no such date", "24:00": "no such date",
		} {
			require.Contains(t, ask(form, "Which group?", text), want, text)
		}
		const layout = "2006-01-02 15:04:05Z07:00"
		require.Contains(t, ask(form, "Events as CSV", "2030-05-01 14:05"), "in the future")
		require.Contains(t, ask(form, "Events as CSV", quiet.Format(layout)), "There are no events")
		require.Contains(t, ask(form, "Events as CSV", unheard.Format(layout)), "No events are known")
		require.Contains(t, ask(form, "Events as CSV", started.Add(-time.Hour).Format(layout)), "No events are known")
		require.Contains(t, ask(form, "Events as CSV", started.Format(layout)), "may be missing")
		var saved []string
		tab.Until("the one download", func() bool {
			saved, _ = filepath.Glob(filepath.Join(downloads, "*.csv"))
			text, _ := os.ReadFile(strings.Join(saved, ""))
			return strings.HasPrefix(string(text), "\ufefftime,zone,")
		})
		require.Regexp(t, `events-F1.*-2026-06-01T\d+\.000Z\.csv$`, saved[0])

		tab.InZone("Europe/Berlin")
		require.Contains(t, ask(form, "Which group?", "2025-10-26 02:30"), "came twice")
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
