package api_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// weakened runs four feeders with fire risk. The first one's fast trip is changed as another grid, or an earlier release, would have it.
func weakened(t testing.TB, w host.World, change func(*plan.Zone, *plan.Mode)) *cluster {
	return deployedOn(t, w, fourFeeders, func(p *plan.Plan, _ *inventory.Inventory) {
		text, err := json.Marshal(p.Zones[0])
		require.NoError(t, err)
		zone := new(plan.Zone)
		require.NoError(t, json.Unmarshal(text, zone))
		change(zone, &zone.Modes[zone.ForFastTrip()-1])
		p.Zones = append([]*plan.Zone{zone}, p.Zones[1:]...)
		require.NoError(t, p.Seal())
	}).run()
}

// reclosing has a relay go on reclosing in every mode.
func reclosing(r int) func(*plan.Zone, *plan.Mode) {
	return func(z *plan.Zone, _ *plan.Mode) {
		for i := range z.Relays[r].Others {
			z.Relays[r].Others[i].Reclosing = &protection.Reclosing{OpenS: []float64{2, 10}}
		}
	}
}

func onlyStopsReclosing(z *plan.Zone, m *plan.Mode) {
	m.Name, z.Lacks, z.Remedy = plan.NoReclose, []string{"fast-trip: its fuse is too slow"}, "fit a smaller link"
}

func withNoFastTrip(z *plan.Zone, _ *plan.Mode) {
	z.Modes = slices.DeleteFunc(z.Modes, func(m plan.Mode) bool { return plan.ForFire(m.Name) })
	z.Lacks, z.Remedy = []string{"fast-trip: it has too few groups"}, "give it more groups"
}

func codesOf(shortfalls []achieved.Shortfall) (codes []string) {
	for _, s := range shortfalls {
		codes = append(codes, strings.TrimSpace(string(s.Code)+" "+s.Relay))
	}
	return codes
}

// requireStanding wants the zone, the utility, the metrics, the last event and the record all to say the same of the first feeder.
func (c *cluster) requireStanding(mode, recorded string, shortfalls ...string) {
	c.t.Helper()
	then := amid()
	zone, metrics := decoded[control.Zone](c, "GET", c.zone, ""), string(c.must("GET", "/metrics", ""))
	for _, s := range []control.Summary{zone.Summary, decoded[struct{ Zones []control.Summary }](c, "GET", "/v1/utility", "").Zones[0]} {
		require.Equal(c.t, []any{mode, plan.FastTrip, shortfalls}, []any{*s.Mode, *s.OrderedMode, codesOf(s.Shortfalls)})
	}
	require.Contains(c.t, metrics, `epochrelay_zone_mode{mode="`+mode+`",zone="F1 `)
	require.Contains(c.t, metrics, `epochrelay_zone_mode_ordered{mode="fast-trip",zone="F1 `)
	require.Len(c.t, regexp.MustCompile(`(?m)^epochrelay_zone_mode_shortfall.*zone="F1 .* 1$`).FindAllString(metrics, -1), len(shortfalls))
	events := slices.DeleteFunc(c.events("mode"), func(e *control.Event) bool { return e.Zone != zone.Name })
	told := events[len(events)-1].Text
	require.Equal(c.t, mode == plan.FastTrip, strings.HasPrefix(told, "the feeder is in fast-trip"), told)
	for _, s := range zone.Shortfalls {
		require.Contains(c.t, told, s.Text)
		require.True(c.t, slices.ContainsFunc(zone.Attention, func(n control.Notice) bool { return strings.Contains(n.Text, s.Text) }), s.Text)
	}

	// A relay that is on its own group must not speak for the feeder.
	asked := node.Relay(0, len(zone.Relays)-1)
	offline, err := record.Query([]string{c.recordOf(c.agents()[0])}, asked, then)
	require.NoError(c.t, err)
	for _, stay := range []record.Stay{c.recorded(then), offline} {
		require.Equal(c.t, []any{recorded, plan.FastTrip}, []any{stay.Mode, stay.OrderedMode})
		require.Len(c.t, stay.Shortfalls, len(shortfalls))
		for i, s := range zone.Shortfalls {
			require.Equal(c.t, s.Relay, stay.Shortfalls[i].Relay)
		}
	}
}

func TestWhatAPlanCannotGiveOfAFastTripIsSaidEverywhere(t *testing.T) {
	_, p := fourFeeders()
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
		"its head recloses":        {reclosing(0), "falls_short", achieved.Partial, "head_recloses " + head, head + " goes on reclosing"},
		"another device recloses":  {reclosing(other), "finished", achieved.Partial, "recloses " + second, second + " goes on reclosing"},
		"it only stops reclosing":  {onlyStopsReclosing, "falls_short", plan.NoReclose, "no_fast_trip", "its fuse is too slow (remedy: fit a smaller link)"},
		"a stored one is not fast": {func(z *plan.Zone, m *plan.Mode) { z.LongestS, m.LongestS = 3.5, 3.5 }, "falls_short", plan.NoReclose, "no_fast_trip", "make the plan again"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := weakened(t, w, want.change)
				preview := decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip", "").Zones[0]
				require.Equal(t, []any{want.mode, []string{want.shortfall}}, []any{preview.Achieves, codesOf(preview.Shortfalls)})

				var answer control.Ordering
				if a := c.call("PUT", "/v1/mode"+longWait, fastTrip); want.outcome == "finished" {
					require.NoError(t, json.Unmarshal(a.body, &answer))
				} else {
					require.Equal(t, control.FallsShort, a.code)
					answer.Zones, answer.Message = a.refusal().Zones, a.refusal().Message
				}
				require.Equal(t, []string{want.outcome, "finished", "finished", "finished"}, outcomesOf(answer.Zones))
				require.Equal(t, want.mode, answer.Zones[0].Achieved)
				require.Regexp(t, "^3 of 4 feeders are in fast-trip.*"+regexp.QuoteMeta(want.says), answer.Message)
				require.Equal(t, c.plan.Zones[0].Ends(c.plan.Zones[0].ForFastTrip()), c.groups())
				c.requireStanding(want.mode, want.mode, want.shortfall)

				require.Equal(t, "all 4 feeders are in normal", decoded[control.Ordering](c, "PUT", "/v1/mode"+longWait, normal).Message)
			})
		})
	}
}

func TestAFeederWithFireRiskAndNoFastTripFailsEveryOrderThatLeavesItOut(t *testing.T) {
	for says, change := range map[string]func(*plan.Zone, *plan.Mode){
		"it has too few groups (remedy: give it more groups)": withNoFastTrip,
		"moves no relay": func(_ *plan.Zone, m *plan.Mode) { m.Moves, m.SideSteps = nil, nil },
	} {
		t.Run(says, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := weakened(t, w, change)
				name := c.plan.Zones[0].Name
				for body, outcomes := range map[string][]string{
					fastTrip: {"finished", "finished", "finished", "left_out"},
					fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, "F2"]}`, name): {"finished", "left_out"},
				} {
					failure := c.call("PUT", "/v1/mode"+longWait, body).refusal()
					require.Equal(t, []any{control.FallsShort, outcomes}, []any{failure.Code, outcomesOf(failure.Zones)})
					require.Regexp(t, regexp.QuoteMeta(name)+": it is left out.*"+regexp.QuoteMeta(says), failure.Message)
					require.Contains(t, failure.Message, "still reclosing: "+c.plan.Zones[0].Relays[0].Name)
				}
				alone := c.call("PUT", c.zone+"/mode", fastTrip).refusal()
				require.Equal(t, control.NoSuchMode, alone.Code)
				require.Contains(t, alone.Message, says)
				for _, query := range []string{"", "&zone=F2&zone=" + url.QueryEscape(name)} {
					require.Contains(t, decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip"+query, "").Unproven[0], says)
				}
				zone := decoded[control.Zone](c, "GET", c.zone, "")
				require.Equal(t, plan.Normal, *zone.Mode)
				require.NotEmpty(t, zone.NoFastTrip.Remedy)
				require.Contains(t, zone.Attention[0].Text, says)
				require.Regexp(t, `epochrelay_zone_no_fast_trip{zone="F1 .*} 1`, string(c.must("GET", "/metrics", "")))
			})
		})
	}
}

func withOnlyTheOtherFastTrip(z *plan.Zone, _ *plan.Mode) {
	z.Modes = slices.DeleteFunc(z.Modes, func(m plan.Mode) bool { return m.Name == plan.HeadAlone })
}

// An order for `fast-trip-head` leaves out a feeder with fire risk that has only `fast-trip`. It fails for that feeder, unless
// that is in fast trip already.
//
//reference:operations Modes
func TestAnOrderForEveryHeadFailsUntilAFeederWithoutThatModeIsInFastTrip(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := weakened(t, w, withOnlyTheOtherFastTrip)
		name, says := c.plan.Zones[0].Name, "it has no fast-trip-head, which needs groups to spare and a head that sees every line (remedy: order fast-trip for it)"
		bodies := []string{`{"mode": "fast-trip-head"}`, fmt.Sprintf(`{"mode": "fast-trip-head", "zones": [%q, "F2"]}`, name)}
		require.Equal(t, []string{name + ": " + says}, decoded[control.Preview](c, "GET", "/v1/mode?mode=fast-trip-head", "").Unproven)
		for _, body := range bodies {
			failure := c.call("PUT", "/v1/mode"+longWait, body).refusal()
			require.Equal(t, []any{control.FallsShort, "finished"}, []any{failure.Code, failure.Zones[0].Outcome})
			require.Contains(t, failure.Message, name+": it is left out, since "+says)
		}
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		for _, body := range bodies {
			require.Contains(t, decoded[control.Ordering](c, "PUT", "/v1/mode"+longWait, body).Message, name+": it has no fast-trip-head, and stays in fast-trip")
		}
		c.turn(node.Relay(0, 0), fmt.Sprint("panel ", c.plan.Zones[0].Relays[0].Default()))
		amid()
		require.Equal(t, control.FallsShort, c.call("PUT", "/v1/mode"+longWait, bodies[0]).code)
	})
}

// An earlier release took that order, so its log may be in the mode at the upgrade. A beginning can put it there too.
//
// A mode in an earlier version's plan is judged by what its groups do, and not by its name.
//
//reference:operations Modes
func TestALogInAFastTripThatMovesNothingIsShownAsNormal(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := weakened(t, w, func(_ *plan.Zone, m *plan.Mode) { m.Moves, m.SideSteps = nil, nil })
		for _, id := range c.agents() {
			c.stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
		}
		c.restart(c.agents()...)
		c.must("PUT", "/v1/begin"+longWait, `{"all": true, "mode": "fast-trip"}`)
		want := []string{"no_fast_trip"}
		for _, r := range c.plan.Zones[0].Reclosers(0) {
			want = append(want, map[bool]string{true: "head_recloses ", false: "recloses "}[r == 0]+c.plan.Zones[0].Relays[r].Name)
		}
		c.requireStanding(plan.Normal, "", want...)
		c.must("PUT", "/v1/mode"+longWait, normal)
		require.Equal(t, plan.Normal, *decoded[control.Zone](c, "GET", c.zone, "").OrderedMode)
	})
}

func TestAFeederHasFastTripOnlyWhileEveryRelayIsKnownToBeOnIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, fourFeeders, nil).run()
		zone, head := c.plan.Zones[0], node.Relay(0, 0)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.requireStanding(plan.FastTrip, plan.FastTrip)

		c.turn(head, fmt.Sprint("panel ", zone.Relays[0].Default()))
		c.turn(head, "local off")
		c.requireStanding(achieved.Partial, achieved.Partial, "other_group "+zone.Relays[0].Name)
		c.must("DELETE", c.relay+"/hold"+longWait, "")
		c.requireStanding(plan.FastTrip, plan.FastTrip)

		c.turn(head, "stamp 0")
		c.requireStanding(achieved.Partial, "unknown", "wrong_settings "+zone.Relays[0].Name)
		require.Equal(t, control.NotFinished, c.call("PUT", c.zone+"/mode?wait=1s", fastTrip).code)
		c.turn(head, fmt.Sprint("stamp ", zone.Relays[0].Stamp))
		c.requireStanding(plan.FastTrip, plan.FastTrip)

		spare := zone.Modes[zone.ForFastTrip()-1].Spares[0]
		name := zone.Relays[spare].Name
		c.stops[node.Relay(0, spare)]()
		c.requireStanding(achieved.Partial, "unknown", "unheard "+name)
		c.call("PUT", c.zone+"/mode?wait=2s", normal) // only a change that waits for it lets it be bypassed
		c.must("PUT", "/v1/relays/"+url.PathEscape(name)+"/bypass"+longWait, "")
		answer := decoded[control.Ordering](c, "PUT", c.zone+"/mode"+longWait, fastTrip)
		c.requireStanding(achieved.Partial, achieved.Partial, "bypassed "+name)
		require.Equal(t, achieved.Partial, answer.Zones[0].Achieved)
		require.Contains(t, answer.Message, name+" is bypassed")
	})
}
