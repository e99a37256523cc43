package api_test

import (
	"encoding/csv"
	"encoding/json"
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
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const fastTrip, normal = `{"mode": "fast-trip"}`, `{"mode": "normal"}`

// markup is a name or a reason that a page or a spreadsheet might run.
const markup = `=1+1 <img src=x onerror="window.run=1">`

func runningModes(t testing.TB, w host.World) *cluster { return deployedOn(t, w, withModes, nil).run() }

// inMode gives the first feeder's groups in a mode.
func (c *cluster) inMode(name string) (groups []plan.Group) {
	zone := c.plan.Zones[0]
	number, found := zone.ModeNamed(name)
	require.True(c.t, found, "the test's grid has no %s", name)
	for _, path := range zone.Paths(&zone.Modes[number-1]) {
		groups = append(groups, path[len(path)-1])
	}
	return groups
}

// switchOf names a switch whose mode isolates the first feeder.
func (c *cluster) switchOf(kind plan.Kind) string {
	modes := c.plan.Zones[0].Modes
	i := slices.IndexFunc(modes, func(m plan.Mode) bool { return m.Kind == kind && m.Isolated })
	require.GreaterOrEqual(c.t, i, 0, "the test's grid has no %s", kind)
	return modes[i].Name
}

func (c *cluster) moverOf(mode string) node.ID {
	number, _ := c.plan.Zones[0].ModeNamed(mode)
	return node.Relay(0, c.plan.Zones[0].Modes[number-1].Moves[0].Relay)
}

// firstMover is a relay that later moves of fast trip wait for.
func (c *cluster) firstMover() (node.ID, string) {
	zone := c.plan.Zones[0]
	number, _ := zone.ModeNamed(plan.FastTrip)
	moves := zone.Modes[number-1].Moves
	later := slices.IndexFunc(moves, func(m plan.Move) bool { return len(m.After) > 0 })
	r := moves[moves[later].After[0]].Relay
	return node.Relay(0, r), zone.Relays[r].Name
}

func TestAnOrderForAModeSucceedsOnlyOnceEveryRelayHasMoved(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		preview := decoded[control.Preview](c, "GET", c.zone+"/mode?mode=fast-trip", "").Zones[0]
		require.Equal(t, c.fastest(), c.groups(), "a preview moves nothing")
		require.Empty(t, preview.Obstacles)
		require.Greater(t, preview.Waves, 1)
		require.Len(t, decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip", "").Zones, 2)
		require.Equal(t, control.NoSuchMode, c.call("PUT", "/v1/mode", `{"mode": "fast"}`).code)
		require.Equal(t, control.NoSuchMode, c.call("PUT", c.zone+"/mode", fmt.Sprintf(`{"mode": %q}`, c.switchOf(plan.Island))).code)
		require.EqualValues(t, "bad_request", c.call("PUT", "/v1/mode", `{"mode": "fast-trip", "zones": []}`).code)

		c.must("PUT", c.relay+"/hold?by=Ada", "")
		done := decoded[control.Ordering](c, "PUT", "/v1/mode?wait=30s&by=Bo&reason=wind", fastTrip)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())
		require.Equal(t, []any{2, "Ada"}, []any{len(done.Zones), done.Zones[0].Holds[0].By})
		zone := decoded[control.Zone](c, "GET", c.zone, "")
		require.Equal(t, []any{plan.FastTrip, "Bo", "wind", "mode"}, []any{*zone.Mode, zone.ModeOrder.By, zone.ModeOrder.Reason, zone.Relays[0].Why.Code})
		during := c.vouchedInstant()
		require.Empty(t, decoded[control.Holding](c, "PUT", c.zone+"/hold", "").Unconfirmed, "a hold keeps the mode")
		c.must("DELETE", c.zone+"/hold", "")
		c.must("DELETE", c.relay+"/hold?by=Ada", "")
		require.Regexp(t, `epochrelay_zone_mode{mode="fast-trip",zone="F2"} 1`, string(c.must("GET", "/metrics", "")))
		require.Equal(t, control.TransferDeclined, c.call("PUT", "/v1/islands/"+c.switchOf(plan.Island), "").code)
		c.must("DELETE", "/v1/islands/"+c.switchOf(plan.Island), "")

		c.must("PUT", "/v1/mode"+longWait, normal)
		c.awaitGroups(c.fastest())
		stay := decoded[record.Stay](c, "GET", c.recordAt(during), "")
		require.Equal(t, []any{c.inMode(plan.FastTrip)[0], plan.FastTrip, ""}, []any{stay.Group, stay.Mode, stay.Doubt})
		metrics := string(c.must("GET", "/metrics", ""))
		require.Regexp(t, `epochrelay_saving_seconds_count [1-9]`, metrics)
		require.Regexp(t, `epochrelay_settling_seconds_count [1-9]`, metrics)
	})
}

// A stalled change names its relay. If it is ordered back while a silent relay may have moved, the relays that moved before
// that one stay until it is heard or bypassed. For a new leader, any relay may have moved.
//
//reference:operations Modes
func TestAStalledChangeNamesItsRelay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		c.stops[id]()
		c.await("its silence", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").Silent == 1 })
		require.Equal(t, []string{name + " is silent"}, decoded[control.Preview](c, "GET", c.zone+"/mode?mode=fast-trip", "").Zones[0].Obstacles)
		var failure api.Failure
		require.NoError(t, json.Unmarshal(c.call("PUT", "/v1/mode?wait=12s", fastTrip).body, &failure))
		require.Equal(t, []any{control.NotFinished, "unfinished", "finished"}, []any{failure.Error.Code, failure.Error.Zones[0].Outcome, failure.Error.Zones[1].Outcome})
		require.Contains(t, failure.Error.Message, name+", which is silent")
		zone := decoded[control.Zone](c, "GET", c.zone, "")
		require.Equal(t, []any{control.Changing, true, name, "alarm"}, []any{*zone.Mode, zone.Change.Stalled, zone.Change.WaitsFor[0].Name, zone.Attention[0].Severity})
		for _, move := range zone.Moves {
			r := slices.IndexFunc(zone.Relays, func(r control.Relay) bool { return r.Name == move.Relay })
			require.True(t, move.Made || c.groups()[r] != move.To, "%+v", move)
			require.True(t, !move.Made || c.groups()[r] > zone.Relays[r].Default, "%+v", move)
		}
		require.Len(t, c.events("stalled"), 1)

		leader := c.leader()
		c.stops[leader]()
		c.start(leader)
		c.await("the same stall under a new leader", func() bool {
			next := decoded[control.Zone](c, "GET", c.zone, "")
			return next.Term != nil && *next.Term > *zone.Term && next.Change != nil && next.Change.Stalled
		})
		require.Len(t, c.events("stalled"), 1)

		c.start(id)
		c.awaitGroups(c.inMode(plan.FastTrip))
	})
}

func TestASwitchIsPermittedOnlyOnItsOwnGroups(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		island, tie := "/v1/islands/"+c.switchOf(plan.Island), "/v1/transfers/"+c.switchOf(plan.Restoration)
		for path, other := range map[string]string{island: tie, tie: island} {
			s := decoded[control.Standing](c, "PUT", path+longWait, "")
			require.Equal(t, c.inMode(s.Name), c.groups())
			require.Equal(t, []any{true, "away"}, []any{s.Permitted, s.Position})
			require.Equal(t, control.ModeRefused, c.call("PUT", c.zone+"/mode", fastTrip).code)
			require.Equal(t, control.TransferConflict, c.call("PUT", other+longWait, "").code)
			require.Equal(t, control.NotPermitted, c.call("DELETE", other, "").code, "that would be leave to close the line that both open")
			require.Equal(t, "home", decoded[control.Standing](c, "DELETE", path+longWait, "").Position)
			for r, group := range c.groups() {
				require.LessOrEqual(t, group, c.defaults()[r])
			}
			c.awaitGroups(c.fastest())
		}

		c.must("PUT", c.zone+"/hold", "")
		require.Equal(t, control.TransferDeclined, c.call("PUT", island, "").code)
		thaw := c.freeze(c.moverOf(c.switchOf(plan.Island)))
		c.must("PUT", island+"?already=true", "")
		c.await("the exposure", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").Exposed == 1 })
		thaw()
		c.awaitGroups(c.inMode(c.switchOf(plan.Island)))
		c.await("its end", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").Exposed == 0 })
	})
}

// loseLog starts the zone's agents again on empty disks, but for any that is kept, and some other nodes while they are down.
func (c *cluster) loseLog(kept node.ID, others ...node.ID) {
	for _, id := range c.agents() {
		if c.stops[id](); id != kept {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.data, id.String())))
		}
	}
	for _, id := range others {
		c.stops[id]()
	}
	for _, id := range append(others, c.agents()...) {
		c.start(id)
	}
}

// With `begin --mode`, each zone that has the mode goes there, if its groups lie on a proven order and no switch is closed
// against it. A mode that is refused does not stand, and `ctl show zone` goes on saying what was read.
//
//reference:operations Beginning a zone
func TestBeginConfirmsAMode(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.loseLog(0)
		require.Equal(t, control.NoSuchMode, c.call("PUT", "/v1/begin", `{"all": true, "mode": "fast"}`).code)
		begun := time.Now()
		c.must("PUT", "/v1/begin"+longWait, `{"all": true, "mode": "fast-trip"}`)
		c.await("the mode", func() bool {
			mode := decoded[control.Zone](c, "GET", c.zone, "").Mode
			return mode != nil && *mode == plan.FastTrip
		})
		require.False(t, slices.ContainsFunc(c.events("switched"), func(e *control.Event) bool { return e.At.After(begun) }))
		require.Equal(t, plan.Normal, *decoded[control.Zone](c, "GET", "/v1/zones/F2", "").Mode, "a zone with a log is left alone")
	})
}

func TestEachPersonReleasesTheirOwnHold(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		c.must("PUT", c.zone+"/hold?by=Ada&reason=pole+12", "")
		c.must("PUT", c.zone+"/hold?"+url.Values{"by": {markup}, "reason": {"@" + strings.Repeat("é", 199)}}.Encode(), "")
		c.stops[operator]()
		c.start(operator)
		c.stops[c.leader()]()
		c.leader()
		require.Equal(t, []string{"Ada", markup}, decoded[control.Relay](c, "GET", c.relay, "").Why.Names)
		require.True(t, decoded[control.Holding](c, "DELETE", c.zone+"/hold", "").Held, "a release with no name undoes neither")
		rest := decoded[control.Holding](c, "DELETE", c.zone+"/hold?reason=%40done&by="+url.QueryEscape(markup), "")
		require.Equal(t, []any{true, 1, "Ada", "pole 12"}, []any{rest.Held, len(rest.Holds), rest.Holds[0].By, rest.Holds[0].Reason})
		require.Equal(t, c.defaults(), c.groups())
		require.False(t, decoded[control.Holding](c, "DELETE", c.zone+"/hold?by=Ada", "").Held)
		c.awaitGroups(c.fastest())

		rows, err := csv.NewReader(strings.NewReader(string(c.must("GET", "/v1/events.csv?around="+url.QueryEscape(time.Now().Format(time.RFC3339)), "")))).ReadAll()
		require.NoError(t, err)
		require.Equal(t, "gap", rows[1][2], "the API has not run for the whole span")
		released := rows[slices.IndexFunc(rows, func(row []string) bool { return row[2] == "released" })]
		require.Equal(t, []string{"'" + markup, "'@done"}, released[8:10])

		for i := range 100 {
			c.must("PUT", fmt.Sprint(c.relay, "/hold?reason=", strings.Repeat("x", 200), "&by=", i), "")
		}
		require.Equal(t, control.TooManyHolds, c.call("PUT", c.zone+"/hold?by=Ada", "").code)
		require.True(t, decoded[control.Holding](c, "PUT", c.zone+"/hold", "").Held)
	})
}

func TestARelayNamesWhatKeepsItOnItsGroup(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		zone := c.plan.Zones[0]
		why := func(r int) *control.Reason { return decoded[control.Zone](c, "GET", c.zone, "").Relays[r].Why }
		raised := func(groups []plan.Group, but int) int {
			for r, group := range groups {
				if r != but && group > c.fastest()[r] {
					return r
				}
			}
			require.Fail(t, "no relay is raised")
			return 0
		}
		c.must("PUT", c.site+"/permit"+longWait, full)
		r := raised(c.assigned(0), -1)
		require.Equal(t, []any{"sites", []string{zone.Sites[0].Name}}, []any{why(r).Code, why(r).Names})
		c.must("PUT", c.site+"/status", `{"connected": false}`)
		require.Nil(t, why(r))
		c.must("PUT", c.site+"/hold", "")
		require.Equal(t, []string{zone.Sites[0].Name + " (held)"}, why(r).Names)
		c.must("DELETE", c.site+"/hold", "")

		pair := zone.Pairs[slices.IndexFunc(zone.Pairs, func(p plan.Pair) bool { return p.Ordered })]
		c.stops[node.Relay(0, pair.Primary)]()
		var trails *control.Reason
		c.await("the backup to trail it", func() bool { // its own lease may end first, and it is then resting
			trails = why(pair.Backup)
			return trails != nil && trails.Code != "resting"
		})
		require.Equal(t, []any{"neighbour", []string{zone.Relays[pair.Primary].Name}}, []any{trails.Code, trails.Names})

		found := decoded[control.Found](c, "GET", "/v1/search?q=f2", "").Found
		require.Equal(t, control.Thing{Kind: "zone", Name: "F2", Zone: "F2"}, found[0])
		require.Subset(t, found, []control.Thing{{Kind: "relay", Name: "F2.R3", Zone: "F2"}, {Kind: "transfer", Name: "F2-to-F1", Zone: "F2"}})
		require.Equal(t, []control.Thing{{Kind: "site", Name: "F2.solar1", Zone: "F2"}}, decoded[control.Found](c, "GET", "/v1/search?q=F2.solar1+", "").Found)
	})
}

// A new zone names any switch that it has not heard. Start that node, or withdraw the switch if it is in its normal position.
// The zone then goes on by itself.
//
//reference:operations Beginning a zone
func TestANewZoneNamesTheSwitchThatItWaitsFor(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, planned("testdata/substations.toml"), nil)
		for id := range c.files {
			c.start(id)
		}
		c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
		// Each is withdrawn only once it is named, so the zone would wait for ever for one that is not.
		named := 0
		c.await("its mode", func() bool {
			zone := decoded[control.Zone](c, "GET", "/v1/zones/F4", "")
			if zone.Change != nil && zone.Change.Stalled && len(zone.Change.WaitsFor) > 0 && strings.Contains(zone.Change.WaitsFor[0].Name, "-to-") {
				wait := zone.Change.WaitsFor[0]
				require.Contains(t, zone.Attention[0].Text, wait.Name+", which "+wait.Why)
				require.Contains(t, decoded[control.Preview](c, "GET", "/v1/zones/F4/mode?mode=normal", "").Zones[0].Obstacles, wait.Name+" "+wait.Why)
				c.call("DELETE", "/v1/transfers/"+wait.Name+"?wait=500ms", "")
				named++
			}
			return zone.Mode != nil
		})
		require.Positive(t, named)
	})
}
