package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// shownTime is a script for a time as the console writes it, less its milliseconds.
func shownTime(at time.Time) string {
	return fmt.Sprintf("clock(%q).slice(0, -4)", at.UTC().Format(time.RFC3339Nano))
}

func runningOnANetwork(t testing.TB, w host.World) *rig.Cluster {
	return rig.Running(t, rig.NewNetwork(w))
}

// An order's outcome stays at the top of the page until it is dismissed. The page keeps checking it, and replaces its words
// with the present fact, such as "your hold stands". It marks them while it cannot check.
func TestAHoldsOutcomeSaysThatItStands(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		feeder, leased := c.Plan.Zones[0].Name, node.Relay(0, 1)
		rig.Press(tab, "Hold "+feeder)
		rig.Sign(tab, "Ada", "pole 12")
		tab.Await(rig.Outcome("done", "certified"))
		c.Must("PUT", c.Zone+"/hold?by=Bo", "")
		tab.Await(rig.Outcome("done", "NOW: your hold stands, beside that of Bo") + " && !" + rig.Shows(outdated))
		c.Must("DELETE", c.Zone+"/hold?by=Ada&id="+c.HoldsOf(0)[0].ID, "")
		tab.Await(rig.Outcome("past", outdated+": your hold does NOT stand; "+feeder+" is held only by Bo"))
		c.Must("DELETE", c.Zone+"/hold?by=Bo&id="+c.HoldsOf(0)[0].ID, "")
		c.AwaitGroups(c.Fastest())

		c.Stops[leased]()
		rig.Press(tab, "Hold "+feeder)
		rig.Sign(tab, "Ada", "pole 13")
		tab.Await(rig.Outcome("failed", c.Plan.Zones[0].Relays[1].Name))
		c.Start(leased)
		tab.Await(rig.Outcome("past", "NOW: your hold stands") + " && !" + rig.Shows(outdated) + " && !" + rig.Shows("is not known to be on its default"))
	})
}

// A hold that was not confirmed, and does not stand, has a button to repeat it.
func TestAHoldThatAPartitionLostSaysSoAndCanBeRepeated(t *testing.T) {
	inConsole(t, runningOnANetwork, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		feeder := c.Plan.Zones[0].Name
		heal := c.World.(*rig.Network).Cut(c.Agents()...)
		rig.Press(tab, "Hold "+feeder)
		rig.Sign(tab, "Ada", "pole 12")
		tab.Await(rig.Outcome("failed", "NOT CONFIRMED"))
		time.Sleep(5 * time.Second)
		heal()
		tab.Await(rig.Outcome("failed:not(.past)", "NOW: "+feeder+" is NOT held"))
		require.Empty(t, c.HoldsOf(0))
		rig.Press(tab, "Repeat: Hold "+feeder)
		tab.Await(rig.Shows("1 operator's hold") + " && !" + rig.Shows("is NOT held"))
		require.Equal(t, "pole 12", c.HoldsOf(0)[0].Reason)
	})
}

func TestTheConsolesTotalsAndOutcomesAreOfTheFeedersThatAreTicked(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.DeployedOn(t, w, rig.FourFeeders, nil).Run()
		c.Operate(tab)
		zones := rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip", "").Zones
		total := func(zones []describe.ZonePreview) string {
			relays := 0
			for _, z := range zones {
				relays += z.Relays
			}
			return fmt.Sprintf(`document.querySelector('#total')?.textContent.startsWith('%d relays move')`, relays)
		}
		rig.Press(tab, "Order fast-trip")
		tab.Await(total(zones))
		for _, name := range []string{"F3", "F4"} {
			tab.Reach(`document.querySelector('dialog [value=` + name + `]')`)
			tab.Press("Space")
		}
		tab.Await(total(zones[:2]))
		id, _ := c.FirstMover()
		c.Stops[id]()
		rig.Sign(tab, "Ada", "wind")
		tab.Await(rig.Outcome("failed", "Order fast-trip for "+zones[0].Zone+", F2: NOT CONFIRMED"))
		c.Start(id)
		tab.Await(rig.Outcome("past", "NOW: all 2 are now in fast-trip"))
	})
}

func TestRepeatingAModeKeepsWhoOrderedItFirst(t *testing.T) {
	inConsole(t, rig.RunningModes, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait+"&by=Ada&reason=red+flag", rig.FastTrip)
		rig.Press(tab, "Order fast-trip")
		tab.Await(`document.querySelector('dialog')?.textContent.includes('No relay moves.')`)
		rig.Sign(tab, "Bo", "")
		both := rig.Shows("last ordered by Ada at") + " && " + rig.Shows(": red flag; and again by Bo")
		tab.Await(both + " && " + rig.Outcome("done", "is in fast-trip") + " && !" + rig.Shows("has moved"))

		for range 40 { // which is more than the log remembers of other orders
			c.Must("PUT", c.Zone+"/mode"+rig.LongWait+"&by=Bo", rig.FastTrip)
		}
		orders := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").ModeOrders
		require.Equal(t, []any{2, "red flag"}, []any{len(orders), orders[0].Reason})
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait+"&by=Cy", rig.Normal)
		tab.Await(rig.Shows("last ordered by Cy") + " && !" + rig.Shows("and again by"))
	})
}

// A hold's "Since" is when it was certified. If that is not known, it is when the hold was asked for, "or later".
func TestTheConsoleDatesAHoldAndAFallbackByWhenTheyHappened(t *testing.T) {
	inConsole(t, runningOnANetwork, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		n, leased := c.World.(*rig.Network), node.Relay(0, 1)
		tab.Await(c.Drawn(c.Fastest()))
		reconnect := n.Cut(leased)
		c.Await("its fallback", func() bool { return c.Groups()[1] == c.Defaults()[1] })
		fell := time.Now()

		heal, held := n.Cut(c.Agents()...), make(chan []byte)
		go func() { held <- c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "") }()
		time.Sleep(10 * time.Second)
		healed := time.Now()
		heal()
		<-held
		certified := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").HoldDates[0].CertifiedAt
		require.WithinRange(t, certified, healed, time.Now())
		tab.Await(`document.querySelectorAll('#holds tr')[1]?.cells[3].textContent === ` + shownTime(certified))

		reconnect()
		tab.Await(fmt.Sprintf(`document.querySelector('.switch').textContent.includes('%s 1→')`, c.Plan.Zones[0].Relays[1].Name))
		shown := tab.Eval(`Date.parse(document.querySelector('.switch b').textContent.replace(/.*at (.*): $/, '$1'))`)
		require.WithinDuration(t, fell, time.UnixMilli(int64(shown.(float64))), 200*time.Millisecond)
	})
}

func TestTheConsoleNamesWhatFallsShortOfFastTrip(t *testing.T) {
	for says, change := range map[string]func(*plan.Zone, *plan.Mode){
		"it has too few groups": rig.WithNoFastTrip, "its fuse is too slow": rig.OnlyStopsReclosing, "goes on reclosing": rig.Reclosing(0),
	} {
		t.Run(says, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				tab := pagetest.NewTab(t)
				c := rig.Weakened(t, w, change)
				c.Operate(tab)
				rig.Press(tab, "Order fast-trip")
				tab.Await(fmt.Sprintf(`document.querySelector('dialog .alarm')?.textContent.includes(%q)`, says))
				rig.Sign(tab, "Ada", "wind")
				tab.Await(rig.Outcome("failed", "FALLS SHORT: 3 of 4 feeders") + " && " + rig.Outcome("failed", says) + " && " + rig.Shows("3 in fast-trip"))
				require.Contains(t, tab.Eval(`document.querySelector('#attention').textContent`), says)
				require.False(t, strings.HasPrefix(tab.Eval(`document.querySelector('.tile span').textContent`).(string), plan.FastTrip))
			})
		})
	}
}

func TestTheConsoleNamesAFeederThatAnOrderForEveryHeadLeavesOut(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		const says = "a head that sees every line"
		tab := pagetest.NewTab(t)
		rig.Weakened(t, w, rig.WithOnlyTheOtherFastTrip).Operate(tab)
		rig.Press(tab, "Order fast-trip-head")
		tab.Await(fmt.Sprintf(`document.querySelector('dialog .alarm')?.textContent.includes(%q)`, says))
		rig.Sign(tab, "Ada", "wind")
		tab.Await(rig.Outcome("failed", "FALLS SHORT: 3 of 4 feeders") + " && " + rig.Outcome("failed", says))
	})
}

func TestASlowWriteIsNoFailedOne(t *testing.T) {
	const warning = "cannot write its data folder"
	for name, disk := range map[string]struct {
		takes         time.Duration
		works, warned bool
	}{"slow": {8 * time.Second, true, false}, "full": {0, false, true}, "hung": {time.Hour, true, true}} {
		t.Run(name, func(t *testing.T) {
			inConsole(t, rig.RunningModes, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
				id, _ := c.FirstMover()
				gateway := c.Nodes[id].Node
				memory := gateway.Setup.Memory
				gateway.Post(func(node.Time) {
					*memory = *node.NewMemory(nil, false, func(map[node.Fact]uint64) {
						time.AfterFunc(max(disk.takes, time.Second), func() { gateway.Post(func(node.Time) { memory.Stored(disk.works) }) })
					})
				})
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				warned := false
				for end := time.Now().Add(40 * time.Second); time.Now().Before(end) && !warned; time.Sleep(250 * time.Millisecond) {
					warned = strings.Contains(string(c.Must("GET", c.Zone, "")), warning)
				}
				require.Equal(t, disk.warned, warned)
				tab.Await(fmt.Sprint(rig.Shows("the feeder is in fast-trip"), " && ", rig.Shows(warning), " === ", disk.warned))
			})
		})
	}
}
