package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/live"
	"github.com/epochrelay/epochrelay/audit/replay"
	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// timedModes are the checks of modes that a busy machine can break. The whole audit judges them.
var timedModes = []string{"mode resumes", "stall named", "stall stops reclosing", "island followed", "mode recorded", "switch follows"}

func testModes(t *testing.T, b *bench) {
	p, entries := playShort(t, b, live.Modes, slices.Concat(timed, timedModes))
	// The forgeries follow on from before any person has been at a relay.
	entries = entries[:slices.IndexFunc(entries, func(e diary.Entry) bool { return e.Kind == diary.Local })]
	requireForgeriesFail(t, p, entries, forgedModes(p, entries[len(entries)-1].T), diary.ModeChecks)
}

// forgedModes gives endings for a good diary that ends in normal.
func forgedModes(p *spec.Plan, end time.Duration) map[string][]diary.Entry {
	type entries = []diary.Entry
	z := p.Zones[0]
	moves := func(m *spec.Mode) (made entries) {
		for _, move := range m.Moves {
			made = append(made, diary.Entry{Kind: diary.Group, Op: "grant", Node: fmt.Sprint("r0.", move.Relay), Value: move.To})
		}
		return made
	}
	exchange := func(call diary.Entry, body string) entries {
		call.T, call.Kind, call.ID = time.Minute, diary.Call, -1
		return entries{call, {Kind: diary.Reply, ID: -1, Code: 200, Body: []byte(body)}}
	}
	order := func(name string) entries {
		return exchange(diary.Entry{Op: "mode", Node: "z0", Says: name}, `{"zones":[{"zone":"F1"}]}`)
	}
	fast, island := moves(z.Mode("fast-trip")), z.Mode("F1.island")
	backwards := slices.Clone(fast)
	slices.Reverse(backwards)
	endings := map[string]entries{
		"mode order: backwards":        backwards,
		"mode order: closed early":     {{Kind: diary.Moved, Node: fmt.Sprint("s", island.Switch), Value: spec.Away}},
		"mode order: not isolated":     moves(island),
		"mode order: bypass off early": slices.Concat(entries{{Kind: diary.Bypass, Node: fast[0].Node, Value: 1}}, fast[1:], entries{{Kind: diary.Bypass, Node: fast[0].Node}}),
		"mode finished":                order("fast-trip"),
		"mode finished: not all":       slices.Concat(fast, exchange(diary.Entry{Op: "mode", Says: "fast-trip"}, `{"zones":[{"zone":"F1"}]}`)),
		"mode kept":                    append(order(spec.Normal), fast[0]),
		"mode shown":                   exchange(diary.Entry{Op: "zone"}, `{"name":"F1","state":"live","mode":"fast-trip"}`),
		"mode recorded":                exchange(diary.Entry{Op: "record", Node: "r0.0", Value: int((end + time.Second).Milliseconds())}, `{"mode":"fast-trip"}`),
		"begins above":                 exchange(diary.Entry{Op: "begin"}, `{"zones":[{"zone":"F1","begun":true,"epoch":9}]}`),
		"P8 refuses":                   {{Kind: diary.Ran, Op: "P8 refuses", Code: 1}},
	}
	var byHand entries
	for _, move := range fast {
		byHand = append(byHand, diary.Entry{Kind: diary.Local, Node: move.Node, Value: 1}, diary.Entry{Kind: diary.Panel, Node: move.Node, Value: move.Value},
			diary.Entry{Kind: diary.Local, Node: move.Node})
	}
	endings["release order"] = slices.Clone(byHand)
	for _, move := range z.Mode("fast-trip").Moves {
		endings["release order"] = append(endings["release order"], diary.Entry{Kind: diary.Group, Node: fmt.Sprint("r0.", move.Relay), Value: len(z.Relays[move.Relay].Ladder)})
	}
	endings["mode finished: a person's"] = slices.Concat(byHand, order(spec.Normal))
	endings["mode finished: in an error"] = entries{order("fast-trip")[0], {Kind: diary.Reply, ID: -1, Code: 504, Body: []byte(`{"error":{"zones":[{"zone":"F1","outcome":"finished"}]}}`)}}
	endings["begin keeps mode: moves"] = append(exchange(diary.Entry{Op: "begin"}, "{}"), fast[0])
	endings["begin keeps mode: names another"] = exchange(diary.Entry{Op: "begin"}, `{"zones":[{"zone":"F1","mode":"fast-trip"}]}`)
	endings["shortfalls: in neither fast trip"] = exchange(diary.Entry{Op: "zone"}, `{"name":"F2","state":"live","mode":"fast-trip","ordered_mode":"fast-trip-head"}`)
	endings["begins held"] = exchange(diary.Entry{Op: "begin", Value: 1}, `{"zones":[{"zone":"F1"}]}`)
	// The second feeder has a relay with a lease, and its transfers are not proven without this one.
	out := append(entries{{Kind: diary.Bypass, Node: "r1.6", Value: 1}}, exchange(diary.Entry{Op: "bypass", Node: "r1.6"}, "{}")...)
	out = append(out, diary.Entry{Kind: diary.Lost})
	supplying := p.Zones[1].Mode("F1-to-F2").Moves[0]
	endings["bypass kept: leased"] = slices.Concat(out, entries{{Kind: diary.Group, Node: "r1.4", Value: 1}})
	endings["bypass kept: not proven"] = slices.Concat(out, entries{{Kind: diary.Group, Node: fmt.Sprint("r1.", supplying.Relay), Value: supplying.To}})
	endings["bypass shown"] = slices.Concat(out, exchange(diary.Entry{Op: "zone"}, `{"name":"F2","state":"live","mode":"normal"}`))
	declared := exchange(diary.Entry{Op: diary.Declare, Node: "z1"}, "{}")
	endings["abnormal unleased"] = slices.Concat(declared, entries{{T: time.Second, Kind: diary.Group, Node: "r1.4", Value: 1}})
	endings["abnormal shown: hidden"] = slices.Concat(declared, exchange(diary.Entry{Op: "zone"}, `{"name":"F2","state":"live","mode":"normal"}`))
	endings["abnormal shown: made up"] = exchange(diary.Entry{Op: "zone"}, `{"name":"F1","state":"live","mode":"partial","shortfalls":[{"code":"abnormal"}]}`)
	forced := append(entries{{T: time.Minute, Kind: diary.Moved, Node: fmt.Sprint("s", island.Switch), Value: spec.Away, Code: 1}}, moves(island)...)
	endings["abnormal shown"+diary.InTime] = slices.Concat(forced, endings["abnormal shown: made up"])
	endings["hold shown"+diary.InTime] = slices.Concat(exchange(diary.Entry{Op: "hold", Node: "r0.0"}, "{}"), exchange(diary.Entry{Op: "release", Node: "r0.0"}, `{"held":true}`))
	forgeShortfalls(endings, z, fast, func(call diary.Entry, mode, shortfalls string) entries {
		body := fmt.Sprintf(`"mode":%q,"achieved":%[1]q,"ordered_mode":"fast-trip","shortfalls":[%s]`, mode, shortfalls)
		return exchange(call, `{"name":"F1","state":"live",`+body+`,"zones":[{"zone":"F1",`+body+`}]}`)
	}, end)
	return withOutcomes(endings, "mode resumes", "stall named", "stall stops reclosing", "busy refused", "island followed", "bypass", "bypass remembered", "preview", "holds apart", "datagrams private", "abnormal is no hold", "actions listed", "tag keeps fast trip")
}

// forgeShortfalls adds answers that hide an exception to a fast trip, or make one up. fast are its moves.
func forgeShortfalls(endings map[string][]diary.Entry, z *spec.Zone, fast []diary.Entry, says func(call diary.Entry, mode, shortfalls string) []diary.Entry, end time.Duration) {
	type entries = []diary.Entry
	zone, order := diary.Entry{Op: "zone"}, diary.Entry{Op: "mode", Node: "z0", Says: "fast-trip"}
	recorded := diary.Entry{Op: "record", Node: "r0.0", Value: int((end + time.Second).Milliseconds())}
	first, relay := fast[0].Node, z.Relays[z.Mode("fast-trip").Moves[0].Relay]
	named := func(code string) string { return fmt.Sprintf(`{"code":%q,"relay":%q}`, code, relay.Name) }
	person := entries{{Kind: diary.Local, T: time.Second, Node: first, Value: 1}, {Kind: diary.Panel, Node: first, Value: len(relay.Ladder)}}
	out := entries{{Kind: diary.Call, ID: -1, Op: "bypass", Node: first}, {Kind: diary.Reply, ID: -1, Code: 200, Body: []byte("{}")}}
	endings["shortfalls: none is named"] = slices.Concat(fast, says(zone, "partial", ""))
	endings["shortfalls: fast trip with one"] = slices.Concat(fast, says(zone, "fast-trip", named("unheard")))
	endings["shortfalls: a recloser is made up"] = slices.Concat(fast, says(order, "partial", named("recloses")))
	endings["shortfalls: the rest have not moved"] = says(zone, "partial", named("unheard"))
	endings["shortfalls: nor had they in the record"] = says(recorded, "partial", named("other_group"))
	endings["shortfalls: a person is hidden"] = slices.Concat(fast, person, says(zone, "fast-trip", ""))
	endings["shortfalls: a bypass is hidden"] = slices.Concat(fast, out, says(zone, "fast-trip", ""))
	endings["begin keeps mode: names a part of another"] = says(diary.Entry{Op: "begin"}, "partial", named("unheard"))
}

func testSwitchgear(t *testing.T, b *bench) {
	p, good := playShort(t, b, live.Switchgear, slices.Concat(timed, timedModes))
	type entries = []diary.Entry
	tie := fmt.Sprint("s", p.Zones[0].Mode("F1-to-F2").Switch)
	act := func(kind string, value int) diary.Entry {
		return diary.Entry{T: time.Second, Kind: kind, Node: tie, Value: value}
	}
	asked, closed := act(diary.Requested, 1), act(diary.Driven, spec.Away)
	requireForgeriesFail(t, p, good, withOutcomes(map[string]entries{
		"mode order":                 {asked, act(diary.Moved, spec.Away)},
		"switch permit: no request":  {asked, act(diary.Requested, 0), act(diary.Arrived, spec.Home), closed},
		"switch permit: no majority": {{Kind: diary.Fail, Op: "kill", Node: "a0.0"}, {Kind: diary.Fail, Op: "kill", Node: "a0.1"}, asked, closed},
		"switch held":                {asked, {Kind: diary.Call, ID: -1, Op: "hold", Node: "z0"}, {Kind: diary.Reply, ID: -1, Code: 200, Body: []byte("{}")}, closed},
		"switch steps":               {asked, closed},
		"switch told":                {{T: time.Second, Kind: diary.Call, ID: -1, Op: "transfer", Node: tie}, {Kind: diary.Reply, ID: -1, Code: 200, Body: []byte("{}")}},
	}, "permit logged", "switch follows", "switch left alone", "busy refused", "island followed"), diary.SwitchgearChecks)
}

// testLateOrders has every move take 600 ms more.
func testLateOrders(t *testing.T, dir, stream string) {
	run, err := replay.Open(dir)
	require.NoError(t, err)
	failed := func(forge func(*stamped)) []string {
		sheet := new(verdict.Sheet)
		require.NoError(t, run.Stream(0, strings.NewReader(restamp(t, stream, forge)), sheet))
		replay.Conclude(sheet)
		return sheet.Failed()
	}
	require.Contains(t, failed(func(r *stamped) {
		if r.is("active") && r.at > time.Second {
			r.at += 600 * time.Millisecond
		}
	}), "P4 500 ms, modes")

	// A machine that loses its power leaves no record of an injected failure.
	for _, dark := range []bool{false, true} {
		require.Equal(t, !dark, slices.Contains(failed(func(r *stamped) {
			if r.is("active") && r.at > 185*time.Second {
				r.rest = `"k":"load"}` + "\n"
			} else if dark && r.is("adopted") && r.at > 185*time.Second && r.at < 188*time.Second {
				r.rest = strings.Replace(r.rest, "adopted", "down", 1)
			}
		}), "P4 500 ms, modes"), "relays that do not follow the last orders, with nodes that are dark: %t", dark)
	}
}
