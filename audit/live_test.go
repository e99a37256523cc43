package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/coverage"
	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/live"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// timed checks rest on a gateway or a device acting promptly, which a busy machine can prevent.
// The whole audit judges them; here the history's checks do, in virtual time.
//
// `go test ./audit` leaves unjudged the checks that a busy machine can break, unless `EPOCHRELAY_REAL_CLOCK` is set. `audit all` judges every check.
var timed = []string{
	"P1 table", "P4 fallback", "P6 release", "record true", "readings true", "events true", "metrics true", "sound relay passes",
	"P5 pickup" + diary.InTime, "P6 permits" + diary.InTime, "person wins" + diary.InTime, "commissioned" + diary.InTime,
	"hold shown" + diary.InTime, "abnormal shown" + diary.InTime,
}

// playShort wants no check to fail but those that a busy machine excuses. scripts/real-clock excuses none.
func playShort(t *testing.T, b *bench, part live.Part, excused []string) (*spec.Plan, []diary.Entry) {
	return playShortAs(t, b.audit(part, false), excused)
}

func playShortAs(t *testing.T, audit live.Audit, excused []string) (*spec.Plan, []diary.Entry) {
	if os.Getenv("EPOCHRELAY_REAL_CLOCK") != "" {
		excused = nil
	}
	dir := audit.Dir
	audit.Short, audit.Seed = true, 1
	require.NoError(t, audit.Run(t.Context()))
	p, entries, err := diary.Read(dir)
	require.NoError(t, err)
	sheet := diary.Check(p, entries)
	for _, name := range sheet.Failed() {
		assert.True(t, slices.Contains(excused, name), "%s: %q", name, sheet.Score(name).Examples)
	}
	assert.Subset(t, coverage.Checks(), sheet.Names(), "each check belongs to a promise")
	requireUnfinishedRefused(t, dir)
	return p, entries
}

// requireUnfinishedRefused cuts a diary short, as an interruption does.
func requireUnfinishedRefused(t *testing.T, dir string) {
	path := filepath.Join(dir, diary.File)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text[:1+bytes.LastIndexByte(text[:len(text)/2], '\n')], 0o600))
	_, err = judge(dir)
	require.ErrorContains(t, err, "has no end")
	require.NoError(t, os.WriteFile(path, text, 0o600))
}

func testLive(t *testing.T, b *bench) {
	p, entries := playShort(t, b, live.Failures, timed)
	brief := requireForgeriesFail(t, p, entries, forgedEndings(p, entries), diary.Checks)
	idle := slices.DeleteFunc(brief, func(e diary.Entry) bool { return e.Kind == diary.Group })
	require.Contains(t, diary.Check(p, idle).Failed(), "adapts")
}

// requireForgeriesFail adds each ending to a diary, which it returns in brief, and wants one for every check listed.
func requireForgeriesFail(t *testing.T, p *spec.Plan, entries []diary.Entry, endings map[string][]diary.Entry, checks []string) []diary.Entry {
	var shown []string
	// Long answers take most of the checker's time, and the forgeries bring their own.
	brief := slices.DeleteFunc(slices.Clone(entries), func(e diary.Entry) bool { return e.Kind == diary.Reply && len(e.Body) > 500 })
	sheet := diary.Check(p, brief)
	for title, ending := range endings {
		forged := slices.Clone(brief)
		for _, e := range ending {
			e.T += forged[len(forged)-1].T
			forged = append(forged, e)
		}
		name, _, _ := strings.Cut(title, ":")
		shown = append(shown, name)
		assert.Greater(t, diary.Check(p, forged).Score(name).Failed, sheet.Score(name).Failed, title)
	}
	require.Subset(t, shown, checks)
	return brief
}

// withOutcomes adds, for each of some checks, an outcome that was not the one due.
func withOutcomes(endings map[string][]diary.Entry, checks ...string) map[string][]diary.Entry {
	for _, name := range checks {
		endings[name] = []diary.Entry{{Kind: diary.Outcome, Op: name, Value: 1}}
	}
	return endings
}

// forgedEndings gives, for each check, endings for a good diary that must fail it. Their times are steps.
func forgedEndings(p *spec.Plan, good []diary.Entry) map[string][]diary.Entry {
	type entries = []diary.Entry
	var picture, metrics string
	for _, e := range good {
		if regexp.MustCompile(`^\{"name":"F1",.*"state":"live".*"certificate"`).Match(e.Body) {
			// Nothing is asked of a zone's speed while its links are slow.
			picture = regexp.MustCompile(`"round_trip_s":[^,]*`).ReplaceAllString(string(e.Body), `"round_trip_s":0`)
		} else if strings.Contains(string(e.Body), `zone_live{zone=\"F1\"} 1`) {
			metrics = string(e.Body)
		}
	}
	exchange := func(op, node string, code int, body string) entries {
		return entries{{Kind: diary.Call, ID: -1, Op: op, Node: node, Value: 778}, {Kind: diary.Reply, ID: -1, Code: code, Body: []byte(body)}}
	}
	read := func(pattern, with string) entries {
		return exchange("zone", "", 200, regexp.MustCompile(pattern).ReplaceAllString(picture, with))
	}
	// A leader need not have heard from any relay, so a forgery about one brings its own.
	showing := func(relay string) entries {
		return read(`"relays":\[.*\}\](,"sites")`, `"relays":[{"node":"r0.0",`+relay+`}]$1`)
	}
	saved := exchange("status", "s1", 200, `{"epochs":[{"zone":"F1","epoch":1}]}`)
	fast := entries{{Kind: diary.Pickup, Node: "r0.0"}, {Kind: diary.Group, Node: "r0.0", Value: 1}}
	var lost, moved entries
	for _, agent := range []string{"a0.0", "a0.1", "a1.0", "a1.1", "a1.2"} {
		lost = append(lost, diary.Entry{Kind: diary.Fail, Op: "kill", Node: agent})
	}
	for i := range p.Sites {
		moved = append(moved, diary.Entry{Kind: diary.Cap, Node: fmt.Sprint("s", i), Value: 1000})
	}
	lost = append(lost, diary.Entry{T: time.Minute, Kind: diary.Settled})
	event := func(body string) diary.Entry { return diary.Entry{Kind: diary.Event, Body: []byte(body)} }
	under := func(how, line string) entries {
		return entries{{Kind: diary.Fail, Op: how, Node: "s1"}, {Kind: diary.Line, Node: "s1", Body: []byte(line)}}
	}
	const certified, far = `{"epochs":[{"zone":"F1","epoch":1}],"unconfirmed":["F1.R3"]}`, `{"id":9000000000000000%d}`
	gap := event(`{"kind":"gap"}`)
	newLife := entries{{T: 1, Kind: diary.Started, Node: "o0"}, gap, event(fmt.Sprintf(far, 1))}
	later := entries{{T: time.Minute}}
	held := slices.Concat(later, exchange("hold", "r0.2", 200, certified), later)
	listed := exchange("events", "", 200, "{}")
	now := int((good[len(good)-1].T + time.Minute + time.Second).Milliseconds())
	var tops []int
	for _, r := range p.Zones[0].Relays {
		tops = append(tops, len(r.Ladder))
	}
	defaults, _ := json.Marshal(tops)
	afterPanel := func(node string, group int) entries {
		return entries{{Kind: diary.Panel, Node: node, Value: 3}, {Kind: diary.Group, Node: node, Value: group}}
	}
	pickedOnDefault := entries{{Kind: diary.Group, Node: "r0.0", Value: tops[0]}, {T: time.Minute, Kind: diary.Settled}, {Kind: diary.Pickup, Node: "r0.0", Value: 1}}
	job := func(op string, code int) entries {
		return entries{{Kind: diary.Call, ID: -1, Op: op, Node: "r0.2", Says: "x"}, {Kind: diary.Reply, ID: -1, Code: code, Body: []byte("{}")}, {T: 1}}
	}
	listing := func(holds string) entries {
		return exchange("zone", "", 200, `{"name":"F1","state":"live","hold_list":[`+holds+`]}`)
	}
	elsewhere := func(exchanged entries) entries {
		exchanged[0].Via = 1
		return exchanged
	}
	placed, own := job(diary.Place, 200), listing(`{"id":"x","by":"x-of-the-night-crew"}`)
	return map[string]entries{
		"holds stand: lost":          slices.Concat(placed, listing(`{"id":"y","by":"x-of-the-night-crew"}`)),
		"holds stand: another's":     slices.Concat(placed, job(diary.Meddle, 200)),
		"holds lifted":               slices.Concat(placed, job(diary.Lift, 200), own),
		"4xx changes nothing":        slices.Concat(job(diary.Place, 400), own),
		"4xx changes nothing: taken": slices.Concat(placed, job(diary.Meddle, 409), listing(`{"id":"x","by":"stranger"}`)),
		"P1 table":                   slices.Concat(fast, moved),
		"P2 every zone":              saved,
		"P2 one log":                 slices.Concat(saved, saved),
		"P2 never lost":              slices.Concat(saved, read(`"output":[\d.]+`, `"output":0.777`)),
		"P3 signatures":              read(`"groups":\[\d`, `"groups":[7`),
		"P3 one content":             slices.Concat(read("^", ""), read(`"groups":\[\d`, `"groups":[7`)),
		"P3 epoch rises":             slices.Concat(showing(`"epoch":9`), later, showing(`"epoch":1`)),
		"P3 epoch rises: other API":  slices.Concat(showing(`"epoch":9`), later, elsewhere(showing(`"epoch":1`))),
		"P3 group named":             exchange("record", "r0.0", 200, `{"group":1,"certificate":{"groups":[2]}}`),
		"P7 current: old":            slices.Concat(exchange("hold", "z0", 200, `{"epochs":[{"zone":"F1","epoch":9000000000000000}]}`), later, read("^", "")),
		"P7 current: deposed":        slices.Concat(lost, read("^", "")),
		"P7 unknown":                 showing(`"group":0`),
		"commissioned: leased":       {{Kind: diary.Group, Node: "r0.2", Value: 1}},
		"commissioned: left fast":    {{Kind: diary.Commissioned, Node: "r0.0", ID: 1}},
		"broken relay fails":         {{Kind: diary.Commissioned, Node: "r0.0", Code: 1}},
		"sound relay passes":         {{Kind: diary.Commissioned, Node: "r0.0", Value: 1}},
		"waits to be begun":          exchange(diary.Early, "", 200, "{}"),
		"begins held":                exchange("begin", "", 200, `{"zones":[{"zone":"F1","held":true}]}`),
		"P4 fallback":                slices.Concat(fast, lost),
		"P5 pickup":                  {{Kind: diary.Select, Node: "r0.0", Value: diary.Again}},
		"P5 pickup, in time":         {{Kind: diary.Select, Node: "r0.0", Value: diary.Late}},
		"P6 permits, in time":        slices.Concat(lost, exchange("permit", "s1", 504, `{"error":{"code":"unreachable"}}`)),
		"commissioned, in time":      {{Kind: diary.Commissioned, Node: "r0.0", Value: 1, ID: 1, Path: "by hand before it returns to service"}},
		"P6 release":                 slices.Concat(moved, lost),
		"P6 permits":                 slices.Concat(lost, exchange("permit", "s1", 504, "{}")),
		"convergence":                slices.Concat(lost, exchange("status", "s1", 504, "{}")),
		"hold kept":                  slices.Concat(exchange("hold", "z0", 200, "{}"), fast),
		"one transfer":               moved,
		"record true":                slices.Concat(entries{{Kind: diary.Call, ID: -1, Op: "record", Node: "r0.0", Value: 1 << 30}}, exchange("", "", 200, `{"group":9}`)[1:]),
		"bad requests refused":       exchange("bad", "", 200, "{}"),
		"P2 majority":                slices.Concat(lost, saved),
		"P2 majority: repeated":      slices.Concat(lost, exchange("status", "s1", 504, "{}"), saved),
		"P2 majority: refused":       slices.Concat(entries{{Kind: diary.Call, ID: -2, Op: "status", Node: "s1"}, {Kind: diary.Reply, ID: -2, Code: 409, Body: []byte("{}")}}, later, lost, saved),
		"five agents":                {{Kind: diary.Call, ID: -1, Code: 200}, {Kind: diary.Reply, ID: -1, Code: 504}},
		"fastest allowed: too slow":  read(`"groups":\[[\d,]*\](.*"relays":)\[.*`, `"groups":`+string(defaults)+`${1}[{"node":"r0.0"}]}`),
		"fastest allowed: too fast":  read(`"groups":\[\d(.*"sites":).*`, `"groups":[1${1}[{"node":"s12","held":true}]}`),
		"hold shown":                 slices.Concat(held, read("^", "")),
		"record held":                slices.Concat(held, entries{{Kind: diary.Call, ID: -1, Op: "record", Node: "r0.2", Value: now}}, exchange("", "", 200, "{}")[1:]),
		"record copied":              exchange("copies", "r0.0", 200, `{"group":9}`),
		"dwell":                      {{Kind: diary.Group, Node: "r1.2", Value: 2}, {Kind: diary.Group, Node: "r1.2", Value: 1}},
		"daily switches":             slices.Repeat(entries{{Kind: diary.Group, Node: "r1.3", Value: 1}}, 31),
		"dwell: panel":               append(entries{{T: time.Minute, Kind: diary.Group, Node: "r1.2", Value: 2}}, afterPanel("r1.2", 1)...),
		"daily switches: panel":      slices.Repeat(append(afterPanel("r1.3", 1), afterPanel("r1.3", 2)...), 16),
		"readings true: picked up":   slices.Concat(pickedOnDefault, showing(`"stale":true`)),
		"readings true: in a pickup": slices.Concat(fast, pickedOnDefault[1:], showing(`"stale":true`)),
		"readings true: deaf":        slices.Concat(fast, entries{{Kind: diary.Fail, Op: "deafen", Node: "r0.0"}}, later, showing(`"group":1`)),
		"epoch learned":              slices.Concat(read("^", ""), pickedOnDefault, showing(`"epoch":1`)),
		"retention":                  {{Kind: diary.Days, Body: []byte(`["2001-04-10.jsonl","2030-01-01.jsonl"]`)}},
		"readings true":              slices.Concat(lost, showing(`"group":1`)),
		"metrics true: lost":         slices.Concat(lost, exchange("metrics", "", 200, metrics)),
		"metrics true: held":         slices.Concat(held, exchange("metrics", "", 200, strings.ReplaceAll(metrics, `holds{zone=\"F1\"} `, `holds{zone=\"F1\"} -`))),
		"metrics explained":          slices.Concat(exchange("alerts", "", 200, `"epochrelay_unheard_of > 0"`), exchange("metrics", "", 200, metrics)),
		"health true":                slices.Concat(lost, exchange("readyz", "", 200, "{}")),
		"events true":                exchange("events", "", 200, `{"events":[{"kind":"switched","relay":"F1.R1","group":9}]}`),
		"events whole: repeated":     append(newLife, event(fmt.Sprintf(far, 1))),
		"events whole: false gap":    append(newLife, gap, event(fmt.Sprintf(far, 2))),
		"events whole: skipped":      slices.Concat(newLife, exchange("events", "", 200, `{"events":[`+fmt.Sprintf(far, 2)+`]}`), entries{event(fmt.Sprintf(far, 3))}),
		"events told: hold":          slices.Concat(later, exchange("release", "r0.2", 200, certified), held, listed),
		"events told: switch":        slices.Concat(lost, entries{{T: time.Second}}, fast, later, listed),
		"orders logged":              {{Kind: diary.Call, ID: -1, Path: "PUT /"}, {Kind: diary.Reply, ID: -1, Code: 404, Body: []byte("{}")}},
		"tls and tokens":             {{Kind: diary.Ran, Op: "tls and tokens", Code: 2}},
		"ctl":                        {{Kind: diary.Ran, Op: "ctl", Code: 2, Value: 3}},
		"start refused":              {{Kind: diary.Ran, Op: "start refused", Says: "mode", Body: []byte(`"panic"`)}},
		"replay ignored":             under(diary.Replay, `{"msg":"reported"}`),
		"other plan refused: heard":  under(diary.OtherPlan, `{"msg":"saved"}`),
		"other plan refused: untold": {{Kind: diary.Heal, Op: diary.OtherPlan, Node: "s1"}},
		"every check made":           {{Kind: diary.Whole}},
		"answers readable":           exchange("zone", "", 500, "{}"),
		"secrets":                    {{Kind: diary.Secret, Value: 1}},
		"no crash":                   {{Kind: diary.Exited, Node: "a0.0"}},
	}
}
