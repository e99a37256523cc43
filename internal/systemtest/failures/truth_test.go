package failures_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestWhatIsNotKnownIsNull(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		c.Start(rig.Operator)
		zone := rig.Decoded[rig.Object](c, "GET", c.Zone, "")
		require.Subset(t, zone, rig.Object{"state": picture.Unheard, "epoch": nil, "term": nil, "held": nil})
		require.NotContains(t, zone, "holds")

		for _, id := range c.Agents() {
			c.Start(id)
		}
		c.Await("an empty zone", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").State == picture.Unbegun })
		require.Regexp(t, `epochrelay_zone_unbegun{zone="F1.*} 1`, string(c.Must("GET", "/metrics?", "")))
		require.Equal(t, reply.NotCertified, c.Call("PUT", c.Zone+"/hold?wait=300ms", "").Code)
		refusal := c.Call("PUT", "/v1/begin?wait=1s", `{"zones": ["F2"]}`)
		require.Equal(t, reply.NotBegun, refusal.Code)
		name, _ := json.Marshal(c.Plan.Zones[0].Name)
		begun := rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"zones": [`+string(name)+`]}`).Zones
		require.Equal(t, []bool{true, false}, []bool{begun[0].Begun, begun[0].Held})
		require.Subset(t, rig.Decoded[rig.Object](c, "GET", c.Relay, ""), rig.Object{"group": nil, "epoch": nil, "round_trip_s": nil, "stale": true})
		require.Nil(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Sites[0].Output)
	})
}

// A zone that has lost its log begins held, with the holds that the API or a surviving disk remembers.
func TestAHoldIsNotLostWithTheDisks(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		before := rig.Decoded[control.Holding](c, "PUT", c.Relay+"/hold"+rig.LongWait, "").Epochs[0].Epoch
		for _, id := range c.Agents() {
			c.Stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
		}
		for _, id := range c.Agents() {
			c.Start(id)
		}
		c.Await("an empty zone", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").State == picture.Unbegun })
		begun := rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"all": true}`).Zones
		require.Equal(t, []bool{true, true, false, false}, []bool{begun[0].Begun, begun[0].Held, begun[1].Begun, begun[1].Held})
		require.Greater(t, begun[0].Epoch.Epoch, before)
		require.True(t, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Held, "the API remembered it")
		require.Empty(t, c.Events("released"))
		require.Len(t, c.Events("begun"), 1)

		for r := range c.Plan.Zones[0].Relays {
			c.Commission(node.Relay(0, r))
		}
		c.Must("DELETE", c.Zone+"/hold", "")
		c.AwaitGroups(append(c.Defaults()[:1], c.Fastest()[1:]...))
	})
}

// A record shows that a zone has run before, as does the mark that each relay's and site's node keeps. If only unreachable
// nodes have that mark, the hold `lost-log` comes when the first is heard.
func TestARecordAloneShowsThatAZoneHasRun(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		leader := c.Leader()
		for _, stop := range c.Stops {
			stop()
		}
		for _, id := range c.Agents() {
			folder := filepath.Join(c.Data, id.String())
			require.NoError(t, os.Remove(filepath.Join(folder, disk.SlotFile(0))))
			require.NoError(t, os.Remove(filepath.Join(folder, disk.SlotFile(1))))
			if id != leader { // as they would have within 10 s
				require.NoError(t, os.CopyFS(filepath.Join(folder, record.Folder, "copies", "early"), os.DirFS(filepath.Join(c.Data, leader.String(), record.Folder))))
			}
			c.Start(id)
		}
		c.Start(rig.Operator)
		name, _ := json.Marshal(c.Plan.Zones[0].Name)
		require.True(t, rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"zones": [`+string(name)+`]}`).Zones[0].Held)
	})
}

// The device's own groups, as the test reads them, are the truth for the record and the events.
//
// If a relay fell back while its node was frozen, `since` is when its timer ran out. The time until the next reading is in
// doubt.
func TestTheRecordIsRightOrInDoubtAfterAGatewayFreezes(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		head, fast, slow := node.Relay(0, 0), c.Fastest()[0], c.Defaults()[0]
		type sample struct {
			at    time.Time
			group plan.Group
		}
		var truth []sample
		var frozen, fell time.Time
		watch := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				if s := (sample{group: c.Relays[head].Group(), at: time.Now()}); c.Relays[head].Group() == s.group {
					if truth = append(truth, s); s.group == slow && fell.IsZero() && !frozen.IsZero() {
						fell = s.at
					}
				}
			}
		}
		watch(3 * time.Second)
		c.AwaitGroups(c.Fastest())
		thaw := c.Freeze(head)
		frozen = time.Now()
		watch(3 * time.Second)
		leader := c.Leader()
		c.Stops[leader]()
		c.Start(leader)
		watch(5 * time.Second)
		thaw()
		thawed := time.Now()
		watch(3 * time.Second)
		c.AwaitGroups(c.Fastest())

		recorded := func(at time.Time) query.Stay {
			return rig.Decoded[query.Stay](c, "GET", c.RecordAt(at)+"&wait=30s", "")
		}
		last := truth[len(truth)-1]
		c.Await("the record", func() bool { return recorded(last.at).Doubt == "" })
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

		switches := slices.DeleteFunc(c.Events("switched"), func(e *picture.Event) bool {
			return e.Relay != c.Plan.Zones[0].Relays[0].Name || e.At.Before(frozen)
		})
		require.Equal(t, []int{int(slow), int(fast)}, []int{*switches[0].Group, *switches[len(switches)-1].Group})
		require.WithinDuration(t, fell, switches[0].At, time.Second)
		require.Contains(t, switches[0].Doubt, "reckoned")
	})
}

// Each change of group has an event, dated to within the links' delay. So has a fallback that is learned of later.
func TestAFallbackWithNoLeaderStillHasItsEvent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		stopped := time.Now()
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		c.Await("the fallbacks", func() bool { return slices.Equal(c.Groups(), c.Defaults()) })
		thaw := c.Freeze(rig.Operator)
		for _, id := range c.Agents() {
			c.Start(id)
		}
		c.Await("the fast groups", func() bool { return slices.Equal(c.Groups(), c.Fastest()) })
		thaw()
		c.AwaitGroups(c.Fastest())
		for r, relay := range c.Plan.Zones[0].Relays {
			require.Equal(t, c.Fastest()[r] != relay.Default(), slices.ContainsFunc(c.Events("switched"), func(e *picture.Event) bool {
				return e.Relay == relay.Name && e.At.After(stopped) && *e.Group == int(relay.Default())
			}), relay.Name)
		}
	})
}

func TestARelaySaysWhyItIsOnItsDefault(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		head, other := node.Relay(0, 0), node.Relay(0, 1)
		because := func(code, metric string) {
			t.Helper()
			c.Await(code, func() bool {
				why := rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Why
				return why != nil && why.Code == code
			})
			if metric != "" {
				require.Regexp(t, `epochrelay_`+metric+`{zone="F1.*} 1`, string(c.Must("GET", "/metrics", "")))
				require.NotEmpty(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Attention)
			}
		}
		require.Nil(t, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Why)
		c.Must("DELETE", c.Relay+"/pass", "")
		because("not_commissioned", "relays_uncommissioned")
		c.Must("PUT", c.Relay+"/pass", `{"digest": "0000000000000001"}`)
		because("pass_changed", "relays_uncommissioned")
		c.Commission(head)
		c.Must("PUT", c.Relay+"/hold", "")
		because("held", "zone_holds")
		c.Must("DELETE", c.Relay+"/hold", "")

		c.Turn(other, "local on")
		because("zone_local", "relays_local")
		c.Turn(other, "local off")
		c.AwaitGroups(c.Fastest())
		c.Turn(head, "refuse on")
		because("unwritable", "relays_unwritable")
		c.Turn(head, "refuse off")
		c.AwaitGroups(c.Fastest())

		c.Turn(head, "watchdog never-falls-back")
		thaw := c.Freeze(head)
		because("silent", "relays_silent")
		time.Sleep(plan.LongestFallback)
		thaw()
		c.Await("its pass to be revoked", func() bool { return rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Commissioning == "revoked" })
		because("pass_revoked", "relays_revoked")
		require.NotEmpty(t, slices.Concat(c.Events("local")[1:], c.Events("unwritable")[1:]), "each alert is raised and cleared")
	})
}

func TestASwitchBetweenCalmPollsIsDatedCloselyOrInDoubt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		usual := int(c.Plan.Zones[0].Relays[0].Default())
		for visit := range 10 {
			time.Sleep(time.Second + 25*time.Millisecond) // so each falls elsewhere between two polls
			chosen, at := usual+1-visit%2, time.Now()
			c.Turn(node.Relay(0, 0), "panel "+strconv.Itoa(chosen))
			time.Sleep(2 * time.Second)
			switches := c.Events("switched")
			last := switches[len(switches)-1]
			require.Equal(t, chosen, *last.Group)
			if last.Doubt == "" {
				require.WithinDuration(t, at, last.At, 100*time.Millisecond)
			}
			c.Turn(node.Relay(0, 0), "local off")
		}
	})
}
