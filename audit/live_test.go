package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/live"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// timed checks rest on a gateway or a device acting promptly, which a busy machine can prevent.
// The whole audit judges them; here the history's checks do, in virtual time.
var timed = []string{"P1 table", "P4 fallback", "record true"}

func testLive(t *testing.T, b *bench) {
	dir := filepath.Join(b.dir, "live")
	require.NoError(t, live.Audit{Program: b.program, Dir: dir, Short: true}.Run(t.Context()))
	p, entries, err := diary.Read(dir)
	require.NoError(t, err)
	sheet := diary.Check(p, entries)
	for _, name := range sheet.Failed() {
		require.Contains(t, timed, name, "%q", sheet.Score(name).Examples)
	}
	for name, forged := range forgedDiaries(p, entries) {
		require.Greater(t, diary.Check(p, forged).Score(name).Failed, sheet.Score(name).Failed, name)
	}
	idle := slices.DeleteFunc(slices.Clone(entries), func(e diary.Entry) bool { return e.Kind == diary.Group })
	require.Contains(t, diary.Check(p, idle).Failed(), "adapts")
}

// forgedDiaries gives, for each check, a good diary with an ending that must fail it.
func forgedDiaries(p *spec.Plan, good []diary.Entry) map[string][]diary.Entry {
	type entries = []diary.Entry
	var picture string
	for _, e := range good {
		if regexp.MustCompile(`^\{"name":"F1",.*"certificate"`).Match(e.Body) {
			picture = string(e.Body)
		}
	}
	exchange := func(op, node string, code int, body string) entries {
		return entries{{Kind: diary.Call, ID: -1, Op: op, Node: node, Value: 778, Code: 401}, {Kind: diary.Reply, ID: -1, Code: code, Body: []byte(body)}}
	}
	read := func(pattern, with string) entries {
		return exchange("zone", "", 200, regexp.MustCompile(pattern).ReplaceAllString(picture, with))
	}
	saved := exchange("status", "s1", 200, `{"epochs":[{"zone":"F1","epoch":1}]}`)
	fast := entries{{Kind: diary.Pickup, Node: "r0.0"}, {Kind: diary.Group, Node: "r0.0", Value: 1}}
	var lost, moved entries
	for _, agent := range []string{"a0.0", "a0.1", "a1.0", "a1.1"} {
		lost = append(lost, diary.Entry{Kind: diary.Fail, Op: "kill", Node: agent})
	}
	for i := range p.Sites {
		moved = append(moved, diary.Entry{Kind: diary.Cap, Node: fmt.Sprint("s", i), Value: 1000})
	}
	lost = append(lost, diary.Entry{T: time.Minute, Kind: diary.Settled})
	endings := map[string]entries{
		"P1 table":             slices.Concat(fast, moved),
		"P2 every zone":        saved,
		"P2 one log":           slices.Concat(saved, saved),
		"P2 never lost":        slices.Concat(saved, read(`"output":[\d.]+`, `"output":0.777`)),
		"P3 signatures":        read(`"groups":\[\d`, `"groups":[7`),
		"P3 one content":       read(`"groups":\[\d`, `"groups":[7`),
		"P3 epoch rises":       slices.Concat(read(`("default":\d+,"epoch":)\d+`, `${1}99999`), read(`("default":\d+,"epoch":)\d+`, `${1}1`)),
		"P3 group named":       exchange("record", "r0.0", 200, `{"group":1,"certificate":{"groups":[2]}}`),
		"P4 fallback":          slices.Concat(fast, lost),
		"P5 pickup":            {{Kind: diary.Select, Node: "r0.0", Value: 1}},
		"P6 release":           slices.Concat(moved, lost),
		"P6 permits":           slices.Concat(lost, exchange("permit", "s1", 504, "{}")),
		"convergence":          slices.Concat(lost, exchange("status", "s1", 504, "{}")),
		"hold kept":            slices.Concat(exchange("hold", "z0", 200, "{}"), fast),
		"one transfer":         moved,
		"record true":          slices.Concat(entries{{Kind: diary.Call, ID: -1, Op: "record", Node: "r0.0", Value: 1 << 30}}, exchange("", "", 200, `{"group":9}`)[1:]),
		"bad requests refused": exchange("bad", "", 200, "{}"),
		"answers readable":     exchange("zone", "", 500, "{}"),
		"secrets":              {{Kind: diary.Secret, Value: 1}},
		"no crash":             {{Kind: diary.Exited, Node: "a0.0"}},
	}
	for name, ending := range endings {
		forged := slices.Clone(good)
		for _, e := range ending {
			e.T += forged[len(forged)-1].T
			forged = append(forged, e)
		}
		endings[name] = forged
	}
	return endings
}
