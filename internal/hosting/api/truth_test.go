package api_test

import (
	"encoding/json"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *cluster) turn(relay node.ID, knob string) {
	require.NoError(c.t, c.relays[relay].Knobs().Turn(knob))
}

func (c *cluster) agents() []node.ID {
	return []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)}
}

func (c *cluster) events(kind string) (events []*control.Event) {
	page := decoded[control.Page](c, "GET", "/v1/events?limit=1000&zone="+url.QueryEscape(c.plan.Zones[0].Name), "")
	return slices.DeleteFunc(page.Events, func(e *control.Event) bool { return e.Kind != kind })
}

func TestWhatIsNotKnownIsNull(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		c.start(operator)
		zone := decoded[object](c, "GET", c.zone, "")
		require.Subset(t, zone, object{"state": control.Unheard, "epoch": nil, "term": nil, "held": nil})
		require.NotContains(t, zone, "holds")

		for _, id := range c.agents() {
			c.start(id)
		}
		c.await("an empty zone", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").State == control.Unbegun })
		require.Regexp(t, `epochrelay_zone_unbegun{zone="F1.*} 1`, string(c.must("GET", "/metrics?", "")))
		require.Equal(t, control.NotCertified, c.call("PUT", c.zone+"/hold?wait=300ms", "").code)
		refusal := c.call("PUT", "/v1/begin?wait=1s", `{"zones": ["F2"]}`)
		require.Equal(t, control.NotBegun, refusal.code)
		name, _ := json.Marshal(c.plan.Zones[0].Name)
		begun := decoded[control.Begun](c, "PUT", "/v1/begin"+longWait, `{"zones": [`+string(name)+`]}`).Zones
		require.Equal(t, []bool{true, false}, []bool{begun[0].Begun, begun[0].Held})
		require.Subset(t, decoded[object](c, "GET", c.relay, ""), object{"group": nil, "epoch": nil, "round_trip_s": nil, "stale": true})
		require.Nil(t, decoded[control.Zone](c, "GET", c.zone, "").Sites[0].Output)
	})
}

// A zone that has lost its log begins held, with the holds that the API or a surviving disk remembers.
//
//reference:operations Beginning a zone
func TestAHoldIsNotLostWithTheDisks(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		before := decoded[control.Holding](c, "PUT", c.relay+"/hold"+longWait, "").Epochs[0].Epoch
		for _, id := range c.agents() {
			c.stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
		}
		for _, id := range c.agents() {
			c.start(id)
		}
		c.await("an empty zone", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").State == control.Unbegun })
		begun := decoded[control.Begun](c, "PUT", "/v1/begin"+longWait, `{"all": true}`).Zones
		require.Equal(t, []bool{true, true, false, false}, []bool{begun[0].Begun, begun[0].Held, begun[1].Begun, begun[1].Held})
		require.Greater(t, begun[0].Epoch.Epoch, before)
		require.True(t, decoded[control.Relay](c, "GET", c.relay, "").Held, "the API remembered it")
		require.Empty(t, c.events("released"))
		require.Len(t, c.events("begun"), 1)

		for r := range c.plan.Zones[0].Relays {
			c.commission(node.Relay(0, r))
		}
		c.must("DELETE", c.zone+"/hold", "")
		c.awaitGroups(append(c.defaults()[:1], c.fastest()[1:]...))
	})
}

// A record shows that a zone has run before, as does the mark that each relay's and site's node keeps. If only unreachable
// nodes have that mark, the hold `lost-log` comes when the first is heard.
//
//reference:operations Beginning a zone
func TestARecordAloneShowsThatAZoneHasRun(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		leader := c.leader()
		for _, stop := range c.stops {
			stop()
		}
		for _, id := range c.agents() {
			folder := filepath.Join(c.data, id.String())
			require.NoError(t, os.Remove(filepath.Join(folder, disk.SlotFile(0))))
			require.NoError(t, os.Remove(filepath.Join(folder, disk.SlotFile(1))))
			if id != leader { // as they would have within 10 s
				require.NoError(t, os.CopyFS(filepath.Join(folder, record.Folder, "copies", "early"), os.DirFS(filepath.Join(c.data, leader.String(), record.Folder))))
			}
			c.start(id)
		}
		c.start(operator)
		name, _ := json.Marshal(c.plan.Zones[0].Name)
		require.True(t, decoded[control.Begun](c, "PUT", "/v1/begin"+longWait, `{"zones": [`+string(name)+`]}`).Zones[0].Held)
	})
}

// The device's own groups, as the test reads them, are the truth for the record and the events.
//
// If a relay fell back while its node was frozen, `since` is when its timer ran out. The time until the next reading is in
// doubt.
//
//reference:record Answers
func TestTheRecordIsRightOrInDoubtAfterAGatewayFreezes(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		head, fast, slow := node.Relay(0, 0), c.fastest()[0], c.defaults()[0]
		type sample struct {
			at    time.Time
			group plan.Group
		}
		var truth []sample
		var frozen, fell time.Time
		watch := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if s := (sample{group: c.relays[head].Group(), at: time.Now()}); c.relays[head].Group() == s.group {
					if truth = append(truth, s); s.group == slow && fell.IsZero() && !frozen.IsZero() {
						fell = s.at
					}
				}
			}
		}
		watch(3 * time.Second)
		c.awaitGroups(c.fastest())
		thaw := c.freeze(head)
		frozen = time.Now()
		watch(3 * time.Second)
		leader := c.leader()
		c.stops[leader]()
		c.start(leader)
		watch(5 * time.Second)
		thaw()
		thawed := time.Now()
		watch(3 * time.Second)
		c.awaitGroups(c.fastest())

		recorded := func(at time.Time) record.Stay {
			return decoded[record.Stay](c, "GET", c.recordAt(at)+"&wait=30s", "")
		}
		last := truth[len(truth)-1]
		c.await("the record", func() bool { return recorded(last.at).Doubt == "" })
		for i, s := range truth {
			stay := recorded(s.at)
			require.True(t, stay.Group == s.group || stay.Doubt != "", "%v after the freeze it was on %d: %+v", s.at.Sub(frozen), s.group, stay)
			steady := i >= 2 && !slices.ContainsFunc(truth[max(0, i-2):min(len(truth), i+3)], func(near sample) bool { return near.group != s.group })
			if steady && s.at.Before(frozen.Add(-1500*time.Millisecond)) {
				require.Equal(t, []any{s.group, ""}, []any{stay.Group, stay.Doubt})
			}
		}
		stay := recorded(thawed.Add(-time.Second))
		require.Equal(t, slow, stay.Group)
		require.WithinDuration(t, fell, stay.Since, time.Second)

		switches := slices.DeleteFunc(c.events("switched"), func(e *control.Event) bool {
			return e.Relay != c.plan.Zones[0].Relays[0].Name || e.At.Before(frozen)
		})
		require.Equal(t, []int{int(slow), int(fast)}, []int{*switches[0].Group, *switches[len(switches)-1].Group})
		require.WithinDuration(t, fell, switches[0].At, time.Second)
		require.Contains(t, switches[0].Doubt, "reckoned")
	})
}

// Each change of group has an event, dated to within the links' delay. So has a fallback that is learned of later.
//
//reference:requests Events
func TestAFallbackWithNoLeaderStillHasItsEvent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		stopped := time.Now()
		for _, id := range c.agents() {
			c.stops[id]()
		}
		c.await("the fallbacks", func() bool { return slices.Equal(c.groups(), c.defaults()) })
		thaw := c.freeze(operator)
		for _, id := range c.agents() {
			c.start(id)
		}
		c.await("the fast groups", func() bool { return slices.Equal(c.groups(), c.fastest()) })
		thaw()
		c.awaitGroups(c.fastest())
		for r, relay := range c.plan.Zones[0].Relays {
			require.Equal(t, c.fastest()[r] != relay.Default(), slices.ContainsFunc(c.events("switched"), func(e *control.Event) bool {
				return e.Relay == relay.Name && e.At.After(stopped) && *e.Group == int(relay.Default())
			}), relay.Name)
		}
	})
}

func TestARelaySaysWhyItIsOnItsDefault(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		head, other := node.Relay(0, 0), node.Relay(0, 1)
		because := func(code, metric string) {
			t.Helper()
			c.await(code, func() bool {
				why := decoded[control.Relay](c, "GET", c.relay, "").Why
				return why != nil && why.Code == code
			})
			if metric != "" {
				require.Regexp(t, `epochrelay_`+metric+`{zone="F1.*} 1`, string(c.must("GET", "/metrics", "")))
				require.NotEmpty(t, decoded[control.Zone](c, "GET", c.zone, "").Attention)
			}
		}
		require.Nil(t, decoded[control.Relay](c, "GET", c.relay, "").Why)
		c.must("DELETE", c.relay+"/pass", "")
		because("not_commissioned", "relays_uncommissioned")
		c.must("PUT", c.relay+"/pass", `{"digest": "0000000000000001"}`)
		because("pass_changed", "relays_uncommissioned")
		c.commission(head)
		c.must("PUT", c.relay+"/hold", "")
		because("held", "zone_holds")
		c.must("DELETE", c.relay+"/hold", "")

		c.turn(other, "local on")
		because("zone_local", "relays_local")
		c.turn(other, "local off")
		c.awaitGroups(c.fastest())
		c.turn(head, "refuse on")
		because("unwritable", "relays_unwritable")
		c.turn(head, "refuse off")
		c.awaitGroups(c.fastest())

		c.turn(head, "watchdog never-falls-back")
		thaw := c.freeze(head)
		because("silent", "relays_silent")
		time.Sleep(plan.LongestFallback)
		thaw()
		c.await("its pass to be revoked", func() bool { return decoded[control.Relay](c, "GET", c.relay, "").Commissioning == "revoked" })
		because("pass_revoked", "relays_revoked")
		require.NotEmpty(t, slices.Concat(c.events("local")[1:], c.events("unwritable")[1:]), "each alert is raised and cleared")
	})
}

func TestASwitchBetweenCalmPollsIsDatedCloselyOrInDoubt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		usual := int(c.plan.Zones[0].Relays[0].Default())
		for visit := range 10 {
			time.Sleep(time.Second + 25*time.Millisecond) // so each falls elsewhere between two polls
			chosen, at := usual+1-visit%2, time.Now()
			c.turn(node.Relay(0, 0), "panel "+strconv.Itoa(chosen))
			time.Sleep(2 * time.Second)
			switches := c.events("switched")
			last := switches[len(switches)-1]
			require.Equal(t, chosen, *last.Group)
			if last.Doubt == "" {
				require.WithinDuration(t, at, last.At, 100*time.Millisecond)
			}
			c.turn(node.Relay(0, 0), "local off")
		}
	})
}
