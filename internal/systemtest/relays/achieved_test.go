package relays_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestWhatAPlanCannotGiveOfAFastTripIsSaidEverywhere(t *testing.T) {
	_, p := rig.FourFeeders()
	zone := p.Zones[0]
	other := 1
	for ends := zone.Ends(zone.ForFastTrip()); zone.Relays[other].OnTie || !zone.Relays[other].Settings(ends[other]).Trips(); {
		other++
	}
	head, second := zone.Relays[0].Name, zone.Relays[other].Name
	for name, want := range map[string]struct {
		change          func(*plan.Zone, *plan.Mode)
		outcome, mode   string
		shortfall, says string
	}{
		"its head recloses":        {rig.Reclosing(0), "falls_short", achieved.Partial, "head_recloses " + head, head + " goes on reclosing"},
		"another device recloses":  {rig.Reclosing(other), "finished", achieved.Partial, "recloses " + second, second + " goes on reclosing"},
		"it only stops reclosing":  {rig.OnlyStopsReclosing, "falls_short", plan.NoReclose, "no_fast_trip", "its fuse is too slow (remedy: fit a smaller link)"},
		"a stored one is not fast": {func(z *plan.Zone, m *plan.Mode) { z.LongestS, m.LongestS = 3.5, 3.5 }, "falls_short", plan.NoReclose, "no_fast_trip", "make the plan again"},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Weakened(t, w, want.change)
				preview := rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip", "").Zones[0]
				require.Equal(t, []any{want.mode, []string{want.shortfall}}, []any{preview.Achieves, rig.CodesOf(preview.Shortfalls)})

				var answer reply.Ordering
				if a := c.Call("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip); want.outcome == "finished" {
					require.NoError(t, json.Unmarshal(a.Body, &answer))
				} else {
					require.Equal(t, reply.FallsShort, a.Code)
					answer.Zones, answer.Message = a.Refusal().Zones, a.Refusal().Message
				}
				require.Equal(t, []string{want.outcome, "finished", "finished", "finished"}, outcomesOf(answer.Zones))
				require.Equal(t, want.mode, answer.Zones[0].Achieved)
				require.Regexp(t, "^3 of 4 feeders are in fast-trip.*"+regexp.QuoteMeta(want.says), answer.Message)
				require.Equal(t, c.Plan.Zones[0].Ends(c.Plan.Zones[0].ForFastTrip()), c.Groups())
				c.RequireStanding(want.mode, want.mode, want.shortfall)

				require.Equal(t, "all 4 feeders are in normal", rig.Decoded[reply.Ordering](c, "PUT", "/v1/mode"+rig.LongWait, rig.Normal).Message)
			})
		})
	}
}

func TestAFeederWithFireRiskAndNoFastTripFailsEveryOrderThatLeavesItOut(t *testing.T) {
	for says, change := range map[string]func(*plan.Zone, *plan.Mode){
		"it has too few groups (remedy: give it more groups)": rig.WithNoFastTrip,
		"moves no relay": func(_ *plan.Zone, m *plan.Mode) { m.Moves, m.SideSteps = nil, nil },
	} {
		t.Run(says, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Weakened(t, w, change)
				name := c.Plan.Zones[0].Name
				for body, outcomes := range map[string][]string{
					rig.FastTrip: {"finished", "finished", "finished", "left_out"},
					fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, "F2"]}`, name): {"finished", "left_out"},
				} {
					failure := c.Call("PUT", "/v1/mode"+rig.LongWait, body).Refusal()
					require.Equal(t, []any{reply.FallsShort, outcomes}, []any{failure.Code, outcomesOf(failure.Zones)})
					require.Regexp(t, regexp.QuoteMeta(name)+": it is left out.*"+regexp.QuoteMeta(says), failure.Message)
					require.Contains(t, failure.Message, "still reclosing: "+c.Plan.Zones[0].Relays[0].Name)
				}
				alone := c.Call("PUT", c.Zone+"/mode", rig.FastTrip).Refusal()
				require.Equal(t, reply.NoSuchMode, alone.Code)
				require.Contains(t, alone.Message, says)
				for _, query := range []string{"", "&zone=F2&zone=" + url.QueryEscape(name)} {
					require.Contains(t, rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip"+query, "").Unproven[0], says)
				}
				zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
				require.Equal(t, plan.Normal, *zone.Mode)
				require.NotEmpty(t, zone.NoFastTrip.Remedy)
				require.Contains(t, zone.Attention[0].Text, says)
				require.Regexp(t, `epochrelay_zone_no_fast_trip{zone="F1 .*} 1`, string(c.Must("GET", "/metrics", "")))
			})
		})
	}
}

// An order for `fast-trip-head` leaves out a feeder with fire risk that has only `fast-trip`. It fails for that feeder, unless
// that is in fast trip already.
func TestAnOrderForEveryHeadFailsUntilAFeederWithoutThatModeIsInFastTrip(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, rig.WithOnlyTheOtherFastTrip)
		name, says := c.Plan.Zones[0].Name, "it has no fast-trip-head, which needs groups to spare and a head that sees every line (remedy: order fast-trip for it)"
		bodies := []string{`{"mode": "fast-trip-head"}`, fmt.Sprintf(`{"mode": "fast-trip-head", "zones": [%q, "F2"]}`, name)}
		require.Equal(t, []string{name + ": " + says}, rig.Decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip-head", "").Unproven)
		for _, body := range bodies {
			failure := c.Call("PUT", "/v1/mode"+rig.LongWait, body).Refusal()
			require.Equal(t, []any{reply.FallsShort, "finished"}, []any{failure.Code, failure.Zones[0].Outcome})
			require.Contains(t, failure.Message, name+": it is left out, since "+says)
		}
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		for _, body := range bodies {
			require.Contains(t, rig.Decoded[reply.Ordering](c, "PUT", "/v1/mode"+rig.LongWait, body).Message, name+": it has no fast-trip-head, and stays in fast-trip")
		}
		c.Turn(node.Relay(0, 0), fmt.Sprint("panel ", c.Plan.Zones[0].Relays[0].Default()))
		rig.Amid()
		require.Equal(t, reply.FallsShort, c.Call("PUT", "/v1/mode"+rig.LongWait, bodies[0]).Code)
	})
}

// An earlier release took that order, so its log may be in the mode at the upgrade. A beginning can put it there too.
//
// A mode in an earlier version's plan is judged by what its groups do, and not by its name.
func TestALogInAFastTripThatMovesNothingIsShownAsNormal(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, func(_ *plan.Zone, m *plan.Mode) { m.Moves, m.SideSteps = nil, nil })
		for _, id := range c.Agents() {
			c.Stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
		}
		c.Restart(c.Agents()...)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "fast-trip"}`)
		want := []string{"no_fast_trip"}
		for _, r := range c.Plan.Zones[0].Reclosers(0) {
			want = append(want, map[bool]string{true: "head_recloses ", false: "recloses "}[r == 0]+c.Plan.Zones[0].Relays[r].Name)
		}
		c.RequireStanding(plan.Normal, "", want...)
		c.Must("PUT", "/v1/mode"+rig.LongWait, rig.Normal)
		require.Equal(t, plan.Normal, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").OrderedMode)
	})
}

func TestAFeederHasFastTripOnlyWhileEveryRelayIsKnownToBeOnIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.FourFeeders, nil).Run()
		zone, head := c.Plan.Zones[0], node.Relay(0, 0)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.RequireStanding(plan.FastTrip, plan.FastTrip)

		c.Turn(head, fmt.Sprint("panel ", zone.Relays[0].Default()))
		c.Turn(head, "local off")
		c.RequireStanding(achieved.Partial, achieved.Partial, "other_group "+zone.Relays[0].Name)
		c.Must("DELETE", c.Relay+"/hold"+rig.LongWait, "")
		c.RequireStanding(plan.FastTrip, plan.FastTrip)

		c.Turn(head, "stamp 0")
		c.RequireStanding(achieved.Partial, "unknown", "wrong_settings "+zone.Relays[0].Name)
		require.Equal(t, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=1s", rig.FastTrip).Code)
		c.Turn(head, fmt.Sprint("stamp ", zone.Relays[0].Stamp))
		c.RequireStanding(plan.FastTrip, plan.FastTrip)

		spare := zone.Modes[zone.ForFastTrip()-1].Spares[0]
		name := zone.Relays[spare].Name
		c.Stops[node.Relay(0, spare)]()
		c.RequireStanding(achieved.Partial, "unknown", "unheard "+name)
		c.Call("PUT", c.Zone+"/mode?wait=2s", rig.Normal) // only a change that waits for it lets it be bypassed
		c.Must("PUT", "/v1/relays/"+url.PathEscape(name)+"/bypass"+rig.LongWait, "")
		answer := rig.Decoded[reply.Ordering](c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.RequireStanding(achieved.Partial, achieved.Partial, "bypassed "+name)
		require.Equal(t, achieved.Partial, answer.Zones[0].Achieved)
		require.Contains(t, answer.Message, name+" is bypassed")
	})
}
