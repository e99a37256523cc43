package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/replay"
	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

var orderForgeries = []forgery{
	{"order starts", `"starts_in_ns":`, `"starts_in_ns":1`},
	{"order starts", `"k":"stands"`, `"k":"load"`},
	{"order starts", `^(\{"t":2[5-9]\d{9},"k":"certified".*"3":)"cancelled"`, `$1"started"`}, // a new leader revives it
	{"order stands", `"ends_in_ns":`, `"ends_in_ns":1`},
	{"order stands", `"k":"cancel"`, `"k":"load"`},
	{"order held", `"k":"lift"`, `"k":"load"`},
	{"order kept", `^(\{"t":3\d{10},"k":)"adopted"(,"n":"r0\.0")`, `$1"active"$2,"group":1,"cause":"grant"`},
	{"mode reached", `^(\{"t":7\d{10},"k":)"active"`, `$1"load"`}, // no relay follows a start
	{"mode reached", `^(\{"t":4\d{10},"k":)"active"`, `$1"load"`}, // nor an end
	{"stall stops reclosing", `"k":"active"(,"n":"r1\.0".*"group":6)`, `"k":"load"$1`},
	{"side step", `^(\{"t":7\d{10},"k":"active","n":"r0\.0".*"group":)2`, `${1}6`},
}

var fireTieForgeries = []forgery{
	{"fed from fast trip", `("k":"certified","n":"a0.*"in":)5`, `${1}3`},
	{"order kept", later + `"k":"active","n":"r0\.0".*"group":)\d`, `${1}1`},
}

// testForgedSideSteps judges a good history by plans whose side steps are not what they must be.
func testForgedSideSteps(t *testing.T, dir, stream string) {
	for name, forge := range map[string]func(*spec.Settings){
		"faster":    func(s *spec.Settings) { s.Phase.TMS /= 2 },
		"reclosing": func(s *spec.Settings) { s.Reclosing.OpenS = []float64{2} },
	} {
		run, err := replay.Open(dir)
		require.NoError(t, err)
		for _, z := range run.Plan.Zones {
			for _, step := range z.Mode("fast-trip").SideSteps {
				forge(z.Relays[step.Relay].Settings(step.To))
			}
		}
		sheet := new(verdict.Sheet)
		require.NoError(t, run.Stream(0, strings.NewReader(stream), sheet))
		require.Contains(t, sheet.Failed(), "side step", name)
	}
}
