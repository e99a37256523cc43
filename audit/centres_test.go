package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/live"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// timedCentres are the checks of the centres that a busy machine can break. The whole audit judges them.
var timedCentres = []string{"centre lost", "NAT followed", "control followed", "controls true", "shown protected", "points true", "machines true", "history true", "history kept", "mode recorded"}

func testCentres(t *testing.T, b *bench) {
	p, good := playShort(t, b, live.Centres, slices.Concat(timed, timedCentres))
	// The forgeries follow on from before the first failure, when the feeders are in normal and Bo has an order for tomorrow.
	good = good[:slices.IndexFunc(good, func(e diary.Entry) bool { return e.Kind == diary.Stopping })]
	zero, err := time.Parse(time.RFC3339Nano, good[0].Path)
	require.NoError(t, err)
	requireForgeriesFail(t, p, good, forgedCentres(p, zero.Add(good[len(good)-1].T)), diary.CentreChecks)
}

// forgedCentres gives endings for a good diary that ends at some time of day.
func forgedCentres(p *spec.Plan, end time.Time) map[string][]diary.Entry {
	type entries = []diary.Entry
	at := func(seconds int) string {
		return end.Add(time.Duration(seconds) * time.Second).Format(time.RFC3339Nano)
	}
	says := func(call diary.Entry, format string, args ...any) entries {
		call.T, call.Kind, call.ID = 1, diary.Call, -1
		return entries{call, {Kind: diary.Reply, ID: -1, Code: 200, Body: fmt.Appendf(nil, format, args...)}}
	}
	stand := func(times, outcome string) entries {
		call := diary.Entry{Op: diary.Stand, Node: "ada", Says: "x", Body: []byte(`{"zones":["F1"]` + times + `}`)}
		return says(call, `{"zones":[{"zone":"F1","outcome":%q}]}`, outcome)
	}
	zone := func(rest string) entries {
		return says(diary.Entry{Op: "zone"}, `{"name":"F1","state":"live",%s}`, rest)
	}
	history := func(toldMS int, achieved, rest string) entries {
		return says(diary.Entry{Op: diary.History, Value: toldMS}, `{"from":%q,"to":%q,"feeders":[{"feeder":"F1","periods":[{"from":%[1]q,"to":%[2]q,"achieved":%[3]q%[4]s}]},
			{"feeder":"F2","periods":[{"from":%[1]q,"to":%[2]q}]}]}`, at(1), at(59), achieved, rest)
	}
	points := func(input int) entries {
		flags := slices.Repeat([]byte{0x01}, 2*diary.Inputs)
		flags[input] = 0x81
		text, _ := json.Marshal(flags)
		return says(diary.Entry{Op: diary.Points}, `{"flags":%s}`, text)
	}
	dead := func(nodes ...string) (all entries) {
		for _, node := range nodes {
			all = append(all, diary.Entry{Kind: diary.Fail, Op: "kill", Node: node})
		}
		return all
	}
	var fast entries
	for _, move := range p.Zones[0].Mode("fast-trip").Moves {
		fast = append(fast, diary.Entry{Kind: diary.Group, Op: "grant", Node: fmt.Sprint("r0.", move.Relay), Value: move.To})
	}
	last, later := fast[len(fast)-1], entries{{T: time.Minute}}
	back := entries{{T: time.Second, Kind: diary.Group, Node: last.Node, Value: 1}}
	visit := entries{{T: 2 * time.Second, Kind: diary.Panel, Node: last.Node, Value: 1}, {T: 300 * time.Millisecond, Kind: diary.Panel, Node: last.Node, Value: last.Value}}
	dark := entries{{T: 2 * time.Second, Kind: diary.Power, Node: last.Node}, {T: time.Second, Kind: diary.Power, Node: last.Node, Value: last.Value}}
	met, timed := slices.Concat(fast, stand("", "finished")), slices.Concat(fast, stand(`,"until":"`+at(30)+`"`, "finished"))
	cancel, listed := says(diary.Entry{Op: diary.Cancel, Says: "x"}, "{}"), zone(`"orders":[{"id":"tomorrow","by":"user:bo"},{"id":"x","by":"user:ada"}]`)
	notFound := slices.Clone(cancel)
	notFound[1].Code = 404
	lapsed := slices.Concat(stand(`,"until":"`+at(0)+`"`, "")[:1], notFound)
	protected, vouched := zone(`"mode":"fast-trip"`), history(0, "fast-trip", "")
	canStop := func(machines string) entries {
		return says(diary.Entry{Op: diary.CanStop, Says: machines}, `{"safe":true}`)
	}
	machines := func(troubles string) entries {
		return says(diary.Entry{Op: diary.Machines}, `{"machines":[{"name":"pole","troubles":[%s]},{"name":"one"},{"name":"two"},{"name":"witness"},{"name":"field"},{"name":"yard"},{"name":"ridge"}]}`, troubles)
	}
	control := func(due int) entries {
		return says(diary.Entry{Op: diary.Control, Node: "z0", Value: due}, `{"status":0}`)
	}
	held := says(diary.Entry{Op: "hold", Node: "z0"}, "{}")
	refused := says(diary.Entry{Op: diary.Trespass, Code: 403, Path: "DELETE /orders/x?" + diary.DespiteHolds}, "{}")
	onAnother := entries{
		{Kind: diary.Call, ID: -1, Op: diary.Stand, Says: "y", Body: []byte(`{"mode":"fast-trip","zones":["F2"]}`)},
		{Kind: diary.Call, ID: -1, Op: diary.Cancel, Says: "y", Path: "DELETE /orders/y?" + diary.DespiteHolds},
	}
	settled, restored := entries{{Kind: diary.Settled}}, entries{{T: 1, Kind: diary.Backup}, {Kind: diary.Lost}}
	return withOutcomes(map[string]entries{
		"order stands":                     slices.Concat(met, back),
		"order stands: ends early":         slices.Concat(timed, back),
		"order stands: ends while held":    slices.Concat(timed, held, later, back),
		"hold keeps fast trip":             slices.Concat(met, held, cancel, back),
		"hold keeps fast trip: no right":   slices.Concat(met, held, refused, cancel, back),
		"hold keeps fast trip: on another": slices.Concat(met, held, onAnother, cancel, back),
		"order stands: restored":           slices.Concat(met, restored, back),
		"order called for: early":          fast,
		"order called for: cancelled":      slices.Concat(stand("", "scheduled"), cancel, fast),
		"order called for: lapsed":         slices.Concat(lapsed, fast),
		"order met":                        stand("", "finished"),
		"order met: in the list":           says(diary.Entry{Op: diary.Orders}, `{"orders":[{"id":"tomorrow","state":"met","zones":["F1"]}]}`),
		"orders listed: lost":              slices.Concat(met, restored, zone(`"orders":[{"id":"tomorrow"}]`)),
		"orders listed: back":              slices.Concat(met, cancel, listed),
		"orders listed: with no end":       slices.Concat(stand("", "")[:1], notFound, listed),
		"rights":                           says(diary.Entry{Op: diary.Trespass, Code: 403}, "{}"),
		"rights: by role alone":            says(diary.Entry{Op: diary.Trespass, Code: 403, Path: "DELETE /orders/x"}, `{"error":{"code":"unreachable"}}`),
		"rights: a trace":                  zone(`"hold_list":[{"id":"trespass"}]`),
		"names":                            zone(`"orders":[{"id":"tomorrow","by":"user:ada"}]`),
		"names: lapsed":                    slices.Concat(lapsed, zone(`"orders":[{"id":"x","by":"user:bo"}]`)),
		"names: in the history":            history(0, "unknown", `,"orders":[{"id":"tomorrow","given":{"by":"bo"}}]`),
		"shown protected: a person":        slices.Concat(fast, visit[:1], later, protected),
		"shown protected: silent":          slices.Concat(fast, dead("r0.1"), later, protected),
		"shown protected: metered":         slices.Concat(fast, entries{{Kind: diary.Placed, Node: "r0.1", Value: 1}}, dead("r0.1"), later, protected),
		"shown protected: to SCADA":        slices.Concat(fast, visit[:1], later, points(1)),
		"history true":                     slices.Concat(later, vouched),
		"history true: a person":           slices.Concat(fast, visit, later, vouched),
		"history true: no power":           slices.Concat(fast, dark, later, vouched),
		"history true: the future":         slices.Concat(fast, vouched),
		"history whole":                    history(0, "unknown", `},{"from":"`+at(58)+`","to":"`+at(59)+`"`),
		"history kept":                     slices.Concat(fast, later, vouched, restored, history(1<<30, "unknown", "")),
		"can-stop: a majority":             slices.Concat(dead("a0.0", "a1.1"), canStop("witness")),
		"can-stop: the last API":           slices.Concat(dead("o1"), canStop("one")),
		"can-stop: never":                  slices.Concat(settled, says(diary.Entry{Op: diary.CanStop, Says: "one"}, "{}")),
		"machines true: hidden":            slices.Concat(dead("r0.1"), later, machines("")),
		"machines true: made up":           slices.Concat(settled, machines("{}")),
		"points true: no leader":           slices.Concat(dead("a0.0", "a0.1"), later, points(6)),
		"points true: no API":              slices.Concat(dead("o0", "o1"), later, points(6)),
		"points true: normal":              slices.Concat(fast, later, points(6)),
		"controls true: no majority":       slices.Concat(dead("a0.0", "a0.1"), control(0)),
		"controls true: not refused":       control(9),
	}, "order timed", "order passed on", "centre lost", "backup keeps", "backup refused", "control followed", "NAT followed", "plan kept", "settings true", "waiver")
}
