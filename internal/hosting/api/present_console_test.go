package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// shownTime is a script for a time as the console writes it, less its milliseconds.
func shownTime(at time.Time) string {
	return fmt.Sprintf("clock(%q).slice(0, -4)", at.UTC().Format(time.RFC3339Nano))
}

func runningOnANetwork(t testing.TB, w host.World) *cluster { return running(t, newNetwork(w)) }

// An order's outcome stays at the top of the page until it is dismissed. The page keeps checking it, and replaces its words
// with the present fact, such as "your hold stands". It marks them while it cannot check.
//
//reference:operations The console
func TestAHoldsOutcomeSaysThatItStands(t *testing.T) {
	inConsole(t, running, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		feeder, leased := c.plan.Zones[0].Name, node.Relay(0, 1)
		press(tab, "Hold "+feeder)
		sign(tab, "Ada", "pole 12")
		tab.Await(outcome("done", "certified"))
		c.must("PUT", c.zone+"/hold?by=Bo", "")
		tab.Await(outcome("done", "NOW: your hold stands, beside that of Bo") + " && !" + shows(outdated))
		c.must("DELETE", c.zone+"/hold?by=Ada&id="+c.holdsOf(0)[0].ID, "")
		tab.Await(outcome("past", outdated+": your hold does NOT stand; "+feeder+" is held only by Bo"))
		c.must("DELETE", c.zone+"/hold?by=Bo&id="+c.holdsOf(0)[0].ID, "")
		c.awaitGroups(c.fastest())

		c.stops[leased]()
		press(tab, "Hold "+feeder)
		sign(tab, "Ada", "pole 13")
		tab.Await(outcome("failed", c.plan.Zones[0].Relays[1].Name))
		c.start(leased)
		tab.Await(outcome("past", "NOW: your hold stands") + " && !" + shows(outdated) + " && !" + shows("is not known to be on its default"))
	})
}

// A hold that was not confirmed, and does not stand, has a button to repeat it.
//
//reference:operations The console
func TestAHoldThatAPartitionLostSaysSoAndCanBeRepeated(t *testing.T) {
	inConsole(t, runningOnANetwork, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		feeder := c.plan.Zones[0].Name
		heal := c.world.(*network).cut(c.agents()...)
		press(tab, "Hold "+feeder)
		sign(tab, "Ada", "pole 12")
		tab.Await(outcome("failed", "NOT CONFIRMED"))
		time.Sleep(5 * time.Second)
		heal()
		tab.Await(outcome("failed:not(.past)", "NOW: "+feeder+" is NOT held"))
		require.Empty(t, c.holdsOf(0))
		press(tab, "Repeat: Hold "+feeder)
		tab.Await(shows("1 operator's hold") + " && !" + shows("is NOT held"))
		require.Equal(t, "pole 12", c.holdsOf(0)[0].Reason)
	})
}

func TestTheConsolesTotalsAndOutcomesAreOfTheFeedersThatAreTicked(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := deployedOn(t, w, fourFeeders, nil).run()
		c.operate(tab)
		zones := decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip", "").Zones
		total := func(zones []control.ZonePreview) string {
			relays := 0
			for _, z := range zones {
				relays += z.Relays
			}
			return fmt.Sprintf(`document.querySelector('#total')?.textContent.startsWith('%d relays move')`, relays)
		}
		press(tab, "Order fast-trip")
		tab.Await(total(zones))
		for _, name := range []string{"F3", "F4"} {
			tab.Reach(`document.querySelector('dialog [value=` + name + `]')`)
			tab.Press("Space")
		}
		tab.Await(total(zones[:2]))
		id, _ := c.firstMover()
		c.stops[id]()
		sign(tab, "Ada", "wind")
		tab.Await(outcome("failed", "Order fast-trip for "+zones[0].Zone+", F2: NOT CONFIRMED"))
		c.start(id)
		tab.Await(outcome("past", "NOW: all 2 are now in fast-trip"))
	})
}

func TestRepeatingAModeKeepsWhoOrderedItFirst(t *testing.T) {
	inConsole(t, runningModes, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		c.must("PUT", c.zone+"/mode"+longWait+"&by=Ada&reason=red+flag", fastTrip)
		press(tab, "Order fast-trip")
		tab.Await(`document.querySelector('dialog')?.textContent.includes('No relay moves.')`)
		sign(tab, "Bo", "")
		both := shows("last ordered by Ada at") + " && " + shows(": red flag; and again by Bo")
		tab.Await(both + " && " + outcome("done", "is in fast-trip") + " && !" + shows("has moved"))

		for range 40 { // which is more than the log remembers of other orders
			c.must("PUT", c.zone+"/mode"+longWait+"&by=Bo", fastTrip)
		}
		orders := decoded[control.Zone](c, "GET", c.zone, "").ModeOrders
		require.Equal(t, []any{2, "red flag"}, []any{len(orders), orders[0].Reason})
		c.must("PUT", c.zone+"/mode"+longWait+"&by=Cy", normal)
		tab.Await(shows("last ordered by Cy") + " && !" + shows("and again by"))
	})
}

// A hold's "Since" is when it was certified. If that is not known, it is when the hold was asked for, "or later".
//
//reference:operations The console
func TestTheConsoleDatesAHoldAndAFallbackByWhenTheyHappened(t *testing.T) {
	inConsole(t, runningOnANetwork, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		n, leased := c.world.(*network), node.Relay(0, 1)
		tab.Await(c.drawn(c.fastest()))
		reconnect := n.cut(leased)
		c.await("its fallback", func() bool { return c.groups()[1] == c.defaults()[1] })
		fell := time.Now()

		heal, held := n.cut(c.agents()...), make(chan []byte)
		go func() { held <- c.must("PUT", c.zone+"/hold"+longWait, "") }()
		time.Sleep(10 * time.Second)
		healed := time.Now()
		heal()
		<-held
		certified := decoded[control.Zone](c, "GET", c.zone, "").HoldDates[0].CertifiedAt
		require.WithinRange(t, certified, healed, time.Now())
		tab.Await(`document.querySelectorAll('#holds tr')[1]?.cells[3].textContent === ` + shownTime(certified))

		reconnect()
		tab.Await(fmt.Sprintf(`document.querySelector('.switch').textContent.includes('%s 1→')`, c.plan.Zones[0].Relays[1].Name))
		shown := tab.Eval(`Date.parse(document.querySelector('.switch b').textContent.replace(/.*at (.*): $/, '$1'))`)
		require.WithinDuration(t, fell, time.UnixMilli(int64(shown.(float64))), 200*time.Millisecond)
	})
}

func TestTheConsoleNamesWhatFallsShortOfFastTrip(t *testing.T) {
	for says, change := range map[string]func(*plan.Zone, *plan.Mode){
		"it has too few groups": withNoFastTrip, "its fuse is too slow": onlyStopsReclosing, "goes on reclosing": reclosing(0),
	} {
		t.Run(says, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				tab := pagetest.NewTab(t)
				c := weakened(t, w, change)
				c.operate(tab)
				press(tab, "Order fast-trip")
				tab.Await(fmt.Sprintf(`document.querySelector('dialog .alarm')?.textContent.includes(%q)`, says))
				sign(tab, "Ada", "wind")
				tab.Await(outcome("failed", "FALLS SHORT: 3 of 4 feeders") + " && " + outcome("failed", says) + " && " + shows("3 in fast-trip"))
				require.Contains(t, tab.Eval(`document.querySelector('#attention').textContent`), says)
				require.False(t, strings.HasPrefix(tab.Eval(`document.querySelector('.tile span').textContent`).(string), plan.FastTrip))
			})
		})
	}
}

func TestTheConsoleNamesAFeederThatAnOrderForEveryHeadLeavesOut(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		const says = "a head that sees every line"
		tab := pagetest.NewTab(t)
		weakened(t, w, withOnlyTheOtherFastTrip).operate(tab)
		press(tab, "Order fast-trip-head")
		tab.Await(fmt.Sprintf(`document.querySelector('dialog .alarm')?.textContent.includes(%q)`, says))
		sign(tab, "Ada", "wind")
		tab.Await(outcome("failed", "FALLS SHORT: 3 of 4 feeders") + " && " + outcome("failed", says))
	})
}

func TestASlowWriteIsNoFailedOne(t *testing.T) {
	const warning = "cannot write its data folder"
	for name, disk := range map[string]struct {
		takes         time.Duration
		works, warned bool
	}{"slow": {8 * time.Second, true, false}, "full": {0, false, true}, "hung": {time.Hour, true, true}} {
		t.Run(name, func(t *testing.T) {
			inConsole(t, runningModes, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
				id, _ := c.firstMover()
				gateway := c.nodes[id].Node
				memory := gateway.Setup.Memory
				gateway.Post(func(node.Time) {
					*memory = *node.NewMemory(nil, false, func(map[node.Fact]uint64) {
						time.AfterFunc(max(disk.takes, time.Second), func() { gateway.Post(func(node.Time) { memory.Stored(disk.works) }) })
					})
				})
				c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
				warned := false
				for end := time.Now().Add(40 * time.Second); time.Now().Before(end) && !warned; time.Sleep(250 * time.Millisecond) {
					warned = strings.Contains(string(c.must("GET", c.zone, "")), warning)
				}
				require.Equal(t, disk.warned, warned)
				tab.Await(fmt.Sprint(shows("the feeder is in fast-trip"), " && ", shows(warning), " === ", disk.warned))
			})
		})
	}
}
