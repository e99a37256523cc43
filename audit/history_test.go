package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/coverage"
	"github.com/epochrelay/epochrelay/audit/replay"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

type forgery struct{ check, pattern, with string }

// later opens a group that matches a record from 10 s on, when the first leaders are killed.
const later = `^(\{"t":\d{11,},`

// forgeries give, for each check, a substitution in a good history that must fail it.
var forgeries = []forgery{
	{"P1 table", `("k":"active".*"group":)\d`, `${1}1`},
	{"P1 margin", `("ahead":"[^"]*","phase_a":)`, `${1}9`},
	{"P1 reach", `"limit_s":\d`, `"limit_s":0.01`},
	{"P1 curve", `"operate_s":`, `"operate_s":1`},
	{"P1 not early", `"k":"pickup"`, `"k":"trip"`},
	{"P1 nearest trips", `"k":"pickup"(,"n":"r\d\.0")`, `"k":"trip"$1`},
	{"P1 no fault, no trip", `"k":"adopted"`, `"k":"trip"`},
	{"P2 on disk", `"k":"stored","n":"a0.[12]"`, `"k":"load"`},
	{"P2 acknowledged", `("k":"saved".*"seq":)`, `${1}9`},
	{"P2 as reported", `("k":"reported".*"output":)\d+`, `${1}1`},
	{"P2 never older", `("k":"certified".*"seq":)\d\d`, `${1}1`},
	{"P2 never lost", later + `"k":"certified".*)"changes":\[.*\]`, `$1"whole":true`},
	{"P2 one log", later + `"k":"certified".*?"epoch":)\d+`, `${1}4`},
	{"P3 signatures", `"groups":\[\d`, `"groups":[7`},
	{"P3 one content", `("k":"certified".*"epoch":)\d+`, `${1}4`},
	{"P3 one leader", `("k":"elected".*"term":)\d+`, `${1}2`},
	{"P3 epoch rises", later + `"k":"adopted".*"epoch":)\d+`, `${1}4`},
	{"P3 certified", `("k":"adopted".*"epoch":)`, `${1}9999`},
	{"P3 group named", `("k":"active".*"group":)2`, `${1}1`},
	{"P3 group named", `("k":"adopted".*"epoch":)\d+`, `${1}4`},
	{"P4 own fallback", `"cause":"grant"`, `"cause":"fallback"`},
	{"commissioned", `"k":"commissioned"`, `"k":"load"`},
	{"P4 fallback", `"k":"active"(.*"cause":"fallback")`, `"k":"load"$1`},
	{"P4 500 ms", `"k":"active"(.*"group":[123],"cause":"grant")`, `"k":"load"$1`},
	{"P5 pickup", `"k":"dropout"`, `"k":"load"`},
	{"P6 release", `^(\{"t":1[12]\d{10},"k":)"limited"`, `$1"load"`},
	{"transfer permit", `("k":"limited".*),"level":1`, `$1`},
	{"epoch learned", later + `"k":)"adopted"`, `$1"load"`},
	{"convergence", `"k":"saved"`, `"k":"load"`},
	{"convergence", `^(\{"t":1[2-4]\d{10},"k":)"(saved|recovered)"`, `$1"load"`},
}

var modeForgeries = []forgery{
	{"mode order", `"k":"active"(,"n":"r0\.[4-9]".*"cause":"grant")`, `"k":"load"$1`},
	{"mode order", `("k":"moved".*"position":)1`, `${1}2`},
	{"mode order", `("k":"moved".*"position":)1`, `${1}0`},
	{"mode reached", `("k":"ordered".*"text":")normal`, `${1}fast-trip`},
	{"switch permit", `,"away":true`, ``},
	{"P3 group named", `("k":"adopted".*"epoch":)\d+`, `${1}4`},
	{"P4 own fallback", later + `"k":"active".*"group":)\d(,"cause":"start")`, `${1}1$2`},
	{"P1 margin", `("ahead":"[^"]*","phase_a":)`, `${1}9`},
	{"person wins", `"k":"released"`, `"k":"load"`},
	{"person wins", `"k":"local"`, `"k":"load"`},
	{"P2 one log", `^(\{"t":1[5-9]\d{10},"k":"certified".*?"epoch":)\d+`, `${1}4`},
}

func testHistory(t *testing.T, b *bench) {
	dir, stream := forgeHistory(t, b, "failures", forgeries)
	t.Run("machines", func(t *testing.T) { testMachines(t, dir, stream) })
}

// forgeHistory plays a scenario, which must pass, and then each forgery of its history, which must not.
func forgeHistory(t *testing.T, b *bench, name string, forgeries []forgery) (dir, text string) {
	dir = filepath.Join(b.dir, "sim-"+name)
	require.NoError(t, b.play(t.Context(), "sim-"+name, "sim", name+".toml"))
	good, err := replay.Dir(dir)
	require.NoError(t, err)
	require.Empty(t, good.Failed())
	require.Subset(t, coverage.Checks(), good.Names(), "each check belongs to a promise")

	run, err := replay.Open(dir)
	require.NoError(t, err)
	stream, err := os.ReadFile(filepath.Join(dir, "history", "part-0000.jsonl"))
	require.NoError(t, err)
	require.ErrorContains(t, run.Stream(0, strings.NewReader(""), new(verdict.Sheet)), "no end")
	for _, f := range forgeries {
		t.Run(f.check, func(t *testing.T) {
			require.Positive(t, good.Score(f.check).Made)
			sheet := new(verdict.Sheet)
			_ = run.Stream(0, &forger{string(stream), regexp.MustCompile(f.pattern), f.with, "", func() bool { return sheet.Score(f.check).Failed > 0 }}, sheet)
			replay.Conclude(sheet)
			require.Contains(t, sheet.Failed(), f.check)
		})
	}
	return dir, string(stream)
}

// forger substitutes line by line, and ends the stream once the forgery has been caught.
type forger struct {
	rest          string
	pattern       *regexp.Regexp
	with, pending string
	caught        func() bool
}

func (f *forger) Read(p []byte) (int, error) {
	if f.pending == "" && !f.caught() {
		line, rest, found := strings.Cut(f.rest, "\n")
		if f.rest = rest; found {
			f.pending = f.pattern.ReplaceAllString(line, f.with) + "\n"
		}
	}
	n, err := strings.NewReader(f.pending).Read(p)
	f.pending = f.pending[n:]
	return n, err
}
