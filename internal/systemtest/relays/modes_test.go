package relays_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAnOrderForAModeSucceedsOnlyOnceEveryRelayHasMoved(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		preview := rig.Decoded[control.Preview](c, "GET", c.Zone+"/mode?mode=fast-trip", "").Zones[0]
		require.Equal(t, c.Fastest(), c.Groups(), "a preview moves nothing")
		require.Empty(t, preview.Obstacles)
		require.Greater(t, preview.Waves, 1)
		require.Len(t, rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip", "").Zones, 2)
		require.Equal(t, reply.NoSuchMode, c.Call("PUT", "/v1/mode", `{"mode": "fast"}`).Code)
		require.Equal(t, reply.NoSuchMode, c.Call("PUT", c.Zone+"/mode", fmt.Sprintf(`{"mode": %q}`, c.SwitchOf(plan.Island))).Code)
		require.EqualValues(t, "bad_request", c.Call("PUT", "/v1/mode", `{"mode": "fast-trip", "zones": []}`).Code)

		c.Must("PUT", c.Relay+"/hold?by=Ada", "")
		done := rig.Decoded[reply.Ordering](c, "PUT", "/v1/mode?wait=30s&by=Bo&reason=wind", rig.FastTrip)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		require.Equal(t, []any{2, "Ada"}, []any{len(done.Zones), done.Zones[0].Holds[0].By})
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, []any{plan.FastTrip, "Bo", "wind", "mode"}, []any{*zone.Mode, zone.ModeOrder.By, zone.ModeOrder.Reason, zone.Relays[0].Why.Code})
		during := c.VouchedInstant()
		require.Empty(t, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold", "").Unconfirmed, "a hold keeps the mode")
		c.Must("DELETE", c.Zone+"/hold", "")
		c.Must("DELETE", c.Relay+"/hold?by=Ada", "")
		require.Regexp(t, `epochrelay_zone_mode{mode="fast-trip",zone="F2"} 1`, string(c.Must("GET", "/metrics", "")))
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", "/v1/islands/"+c.SwitchOf(plan.Island), "").Code)
		c.Must("DELETE", "/v1/islands/"+c.SwitchOf(plan.Island), "")

		c.Must("PUT", "/v1/mode"+rig.LongWait, rig.Normal)
		c.AwaitGroups(c.Fastest())
		stay := rig.Decoded[query.Stay](c, "GET", c.RecordAt(during), "")
		require.Equal(t, []any{c.InMode(plan.FastTrip)[0], plan.FastTrip, ""}, []any{stay.Group, stay.Mode, stay.Doubt})
		metrics := string(c.Must("GET", "/metrics", ""))
		require.Regexp(t, `epochrelay_saving_seconds_count [1-9]`, metrics)
		require.Regexp(t, `epochrelay_settling_seconds_count [1-9]`, metrics)
	})
}

// A stalled change names its relay. If it is ordered back while a silent relay may have moved, the relays that moved before
// that one stay until it is heard or bypassed. For a new leader, any relay may have moved.
func TestAStalledChangeNamesItsRelay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		c.Stops[id]()
		c.Await("its silence", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Silent == 1 })
		require.Equal(t, []string{name + " is silent"}, rig.Decoded[control.Preview](c, "GET", c.Zone+"/mode?mode=fast-trip", "").Zones[0].Obstacles)
		var failure api.Failure
		require.NoError(t, json.Unmarshal(c.Call("PUT", "/v1/mode?wait=12s", rig.FastTrip).Body, &failure))
		require.Equal(t, []any{reply.NotFinished, "unfinished", "finished"}, []any{failure.Error.Code, failure.Error.Zones[0].Outcome, failure.Error.Zones[1].Outcome})
		require.Contains(t, failure.Error.Message, name+", which is silent")
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, []any{picture.Changing, true, name, "alarm"}, []any{*zone.Mode, zone.Change.Stalled, zone.Change.WaitsFor[0].Name, zone.Attention[0].Severity})
		for _, move := range zone.Moves {
			r := slices.IndexFunc(zone.Relays, func(r describe.Relay) bool { return r.Name == move.Relay })
			require.True(t, move.Made || c.Groups()[r] != move.To, "%+v", move)
			require.True(t, !move.Made || c.Groups()[r] > zone.Relays[r].Default, "%+v", move)
		}
		require.Len(t, c.Events("stalled"), 1)

		leader := c.Leader()
		c.Stops[leader]()
		c.Start(leader)
		c.Await("the same stall under a new leader", func() bool {
			next := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
			return next.Term != nil && *next.Term > *zone.Term && next.Change != nil && next.Change.Stalled
		})
		require.Len(t, c.Events("stalled"), 1)

		c.Start(id)
		c.AwaitGroups(c.InMode(plan.FastTrip))
	})
}

func TestASwitchIsPermittedOnlyOnItsOwnGroups(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		island, tie := "/v1/islands/"+c.SwitchOf(plan.Island), "/v1/transfers/"+c.SwitchOf(plan.Restoration)
		for path, other := range map[string]string{island: tie, tie: island} {
			s := rig.Decoded[sites.Standing](c, "PUT", path+rig.LongWait, "")
			require.Equal(t, c.InMode(s.Name), c.Groups())
			require.Equal(t, []any{true, "away"}, []any{s.Permitted, s.Position})
			require.Equal(t, reply.ModeRefused, c.Call("PUT", c.Zone+"/mode", rig.FastTrip).Code)
			require.Equal(t, reply.TransferConflict, c.Call("PUT", other+rig.LongWait, "").Code)
			require.Equal(t, reply.NotPermitted, c.Call("DELETE", other, "").Code, "that would be leave to close the line that both open")
			require.Equal(t, "home", rig.Decoded[sites.Standing](c, "DELETE", path+rig.LongWait, "").Position)
			for r, group := range c.Groups() {
				require.LessOrEqual(t, group, c.Defaults()[r])
			}
			c.AwaitGroups(c.Fastest())
		}

		c.Must("PUT", c.Zone+"/hold", "")
		require.Equal(t, reply.TransferDeclined, c.Call("PUT", island, "").Code)
		thaw := c.Freeze(c.MoverOf(c.SwitchOf(plan.Island)))
		c.Must("PUT", island+"?already=true", "")
		c.Await("the exposure", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Exposed == 1 })
		thaw()
		c.AwaitGroups(c.InMode(c.SwitchOf(plan.Island)))
		c.Await("its end", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Exposed == 0 })
	})
}

// With `begin --mode`, each zone that has the mode goes there, if its groups lie on a proven order and no switch is closed
// against it. A mode that is refused does not stand, and `ctl show zone` goes on saying what was read.
func TestBeginConfirmsAMode(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.LoseLog(0)
		require.Equal(t, reply.NoSuchMode, c.Call("PUT", "/v1/begin", `{"all": true, "mode": "fast"}`).Code)
		begun := time.Now()
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "fast-trip"}`)
		c.Await("the mode", func() bool {
			mode := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode
			return mode != nil && *mode == plan.FastTrip
		})
		require.False(t, slices.ContainsFunc(c.Events("switched"), func(e *picture.Event) bool { return e.At.After(begun) }))
		require.Equal(t, plan.Normal, *rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Mode, "a zone with a log is left alone")
	})
}

func TestEachPersonReleasesTheirOwnHold(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Must("PUT", c.Zone+"/hold?by=Ada&reason=pole+12", "")
		c.Must("PUT", c.Zone+"/hold?"+url.Values{"by": {rig.Markup}, "reason": {"@" + strings.Repeat("é", 199)}}.Encode(), "")
		c.Stops[rig.Operator]()
		c.Start(rig.Operator)
		c.Stops[c.Leader()]()
		c.Leader()
		require.Equal(t, []string{"Ada", rig.Markup}, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Why.Names)
		require.True(t, rig.Decoded[control.Holding](c, "DELETE", c.Zone+"/hold", "").Held, "a release with no name undoes neither")
		rest := rig.Decoded[control.Holding](c, "DELETE", c.Zone+"/hold?reason=%40done&by="+url.QueryEscape(rig.Markup), "")
		require.Equal(t, []any{true, 1, "Ada", "pole 12"}, []any{rest.Held, len(rest.Holds), rest.Holds[0].By, rest.Holds[0].Reason})
		require.Equal(t, c.Defaults(), c.Groups())
		require.False(t, rig.Decoded[control.Holding](c, "DELETE", c.Zone+"/hold?by=Ada", "").Held)
		c.AwaitGroups(c.Fastest())

		rows, err := csv.NewReader(strings.NewReader(string(c.Must("GET", "/v1/events.csv?around="+url.QueryEscape(time.Now().Format(time.RFC3339)), "")))).ReadAll()
		require.NoError(t, err)
		require.Equal(t, "gap", rows[1][2], "the API has not run for the whole span")
		released := rows[slices.IndexFunc(rows, func(row []string) bool { return row[2] == "released" })]
		require.Equal(t, []string{"'" + rig.Markup, "'@done"}, released[8:10])

		for i := range 100 {
			c.Must("PUT", fmt.Sprint(c.Relay, "/hold?reason=", strings.Repeat("x", 200), "&by=", i), "")
		}
		require.Equal(t, reply.TooManyHolds, c.Call("PUT", c.Zone+"/hold?by=Ada", "").Code)
		require.True(t, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold", "").Held)
	})
}

func TestARelayNamesWhatKeepsItOnItsGroup(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		zone := c.Plan.Zones[0]
		why := func(r int) *describe.Reason { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Relays[r].Why }
		raised := func(groups []plan.Group, but int) int {
			for r, group := range groups {
				if r != but && group > c.Fastest()[r] {
					return r
				}
			}
			require.Fail(t, "no relay is raised")
			return 0
		}
		c.Must("PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
		r := raised(c.Assigned(0), -1)
		require.Equal(t, []any{"sites", []string{zone.Sites[0].Name}}, []any{why(r).Code, why(r).Names})
		c.Must("PUT", c.Site+"/status", `{"connected": false}`)
		require.Nil(t, why(r))
		c.Must("PUT", c.Site+"/hold", "")
		require.Equal(t, []string{zone.Sites[0].Name + " (held)"}, why(r).Names)
		c.Must("DELETE", c.Site+"/hold", "")

		pair := zone.Pairs[slices.IndexFunc(zone.Pairs, func(p plan.Pair) bool { return p.Ordered })]
		c.Stops[node.Relay(0, pair.Primary)]()
		var trails *describe.Reason
		c.Await("the backup to trail it", func() bool { // its own lease may end first, and it is then resting
			trails = why(pair.Backup)
			return trails != nil && trails.Code != "resting"
		})
		require.Equal(t, []any{"neighbour", []string{zone.Relays[pair.Primary].Name}}, []any{trails.Code, trails.Names})

		found := rig.Decoded[lookup.Found](c, "GET", "/v1/search?q=f2", "").Found
		require.Equal(t, lookup.Thing{Kind: "zone", Name: "F2", Zone: "F2"}, found[0])
		require.Subset(t, found, []lookup.Thing{{Kind: "relay", Name: "F2.R3", Zone: "F2"}, {Kind: "transfer", Name: "F2-to-F1", Zone: "F2"}})
		require.Equal(t, []lookup.Thing{{Kind: "site", Name: "F2.solar1", Zone: "F2"}}, rig.Decoded[lookup.Found](c, "GET", "/v1/search?q=F2.solar1+", "").Found)
	})
}

// A new zone names any switch that it has not heard. Start that node, or withdraw the switch if it is in its normal position.
// The zone then goes on by itself.
func TestANewZoneNamesTheSwitchThatItWaitsFor(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.Planned("../testdata/substations.toml"), nil)
		for id := range c.Files {
			c.Start(id)
		}
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		// Each is withdrawn only once it is named, so the zone would wait for ever for one that is not.
		named := 0
		c.Await("its mode", func() bool {
			zone := rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F4", "")
			if zone.Change != nil && zone.Change.Stalled && len(zone.Change.WaitsFor) > 0 && strings.Contains(zone.Change.WaitsFor[0].Name, "-to-") {
				wait := zone.Change.WaitsFor[0]
				require.Contains(t, zone.Attention[0].Text, wait.Name+", which "+wait.Why)
				require.Contains(t, rig.Decoded[control.Preview](c, "GET", "/v1/zones/F4/mode?mode=normal", "").Zones[0].Obstacles, wait.Name+" "+wait.Why)
				c.Call("DELETE", "/v1/transfers/"+wait.Name+"?wait=500ms", "")
				named++
			}
			return zone.Mode != nil
		})
		require.Positive(t, named)
	})
}
