package commands_test

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func (o *office) put(name, text string) string {
	require.NoError(o, os.WriteFile(o.at(name), []byte(text), 0o600))
	return o.at(name)
}

func TestExportedSettingsMatchOnlyTheirOwnPlanAndAllOfIt(t *testing.T) {
	o := newOffice(t)
	o.run(0, "settings", "export", o.at("first"), "--out", o.at("all.csv"))
	require.Contains(t, o.run(0, "settings", "compare", o.at("first"), o.at("all.csv")), "No difference")

	o.run(0, "settings", "export", o.at("first"), "--only", "F1", "--out", o.at("some.csv"))
	o.run(0, "settings", "compare", o.at("first"), o.at("some.csv"), "--only", "F1.*")
	require.Contains(t, o.run(1, "settings", "compare", o.at("first"), o.at("some.csv")), "F2.R1: planned a relay, found nothing")
	require.Contains(t, o.run(2, "settings", "compare", o.at("first"), o.at("some.csv"), "--only", "F1,F7"), "F7")

	bare := o.put("bare.csv", regexp.MustCompile(`.*,stamp,.*\n`).ReplaceAllString(o.read("all.csv"), ""))
	o.run(1, "settings", "compare", o.at("first"), bare)
	o.run(0, "settings", "compare", o.at("first"), bare, "--no-stamp")

	o.grid("next", func(g *grid.Grid) { g.Limits.MaxLoad, g.Relays[1].Name = 1.3*g.Limits.MaxLoad, "=1+2" })
	o.run(0, "plan", o.at("next.toml"), "--out", o.at("next"))
	said := o.run(1, "settings", "compare", o.at("next"), o.at("all.csv"), "--no-stamp", "--out", o.at("differences.csv"))
	require.Contains(t, said, "F1.R1, stamp: planned")
	require.Contains(t, said, "F1.R2: planned nothing, found a relay")
	require.Contains(t, o.read("differences.csv"), "\n'=1+2,")
	o.run(0, "settings", "export", o.at("next"), "--out", o.at("next.csv"))
	require.NotContains(t, o.read("next.csv"), ",=1+2")
	o.run(0, "settings", "compare", o.at("next"), o.at("next.csv"))
	require.Contains(t, o.run(2, "settings", "compare", o.at("next"), o.at("next.csv"), "--grid", o.at("first.toml")), "is not for")
}

func TestTheManualsRelayTypeSuitsBothTemplates(t *testing.T) {
	o := newOffice(t)
	page, err := os.ReadFile("../../docs/settings.md")
	require.NoError(t, err)
	types := o.put("types.toml", "version = 1\n"+regexp.MustCompile("\\[\\[relay_type]][^`]*").FindString(string(page)))
	o.grid("sel", func(g *grid.Grid) {
		require.NoError(t, g.ReadTypes(types))
		at := slices.IndexFunc(g.RelayTypes, func(t *grid.RelayType) bool { return t.Name == "sel" })
		for i := range g.Relays {
			g.Relays[i].Type, g.Relays[i].CTRatio, g.Relays[i].Gateway = g.RelayTypes[at], 1000, ""
		}
	})
	o.run(0, "plan", o.at("sel.toml"), "--out", o.at("sel"))
	for _, name := range []string{"sel-351r", "sel-651r"} {
		require.Contains(t, o.run(2, "settings", "export", o.at("first"), "--template", name, "--out", o.at("misfit.csv")), "plan again")
		require.NoFileExists(t, o.at("misfit.csv"))
		o.run(0, "settings", "export", o.at("sel"), "--template", name, "--out", o.at("sel.csv"))
		require.Contains(t, o.read("sel.csv"), "F1,F1.R1,1,CTR,1000,")
		o.run(0, "settings", "compare", o.at("sel"), o.at("sel.csv"), "--template", "sel="+o.put("copy.toml", o.run(0, "settings", "template", name)))
		o.run(1, "settings", "compare", o.at("sel"), o.at("sel.csv"))
	}
}

func TestAStepRefusesAReadingThatIsStaleOrDiffers(t *testing.T) {
	o := newOffice(t)
	o.grid("next", func(g *grid.Grid) { g.Relays[0].CTRatio *= 2 })
	o.run(0, o.amendment("next", "next")...)
	o.upTo(deploy.LoadRelays)
	step := func(plan, readAt string) string {
		o.run(0, "settings", "export", o.at(plan), "--out", o.at("found.csv"))
		text := strings.Replace(strings.ReplaceAll(o.read("found.csv"), "\n", ","+readAt+"\n"), "note,"+readAt, "note,read_at", 1)
		return o.run(2, "rollout", "step", o.at("site"), strconv.Itoa(o.open().Rollout.Taken+1), "--found", o.put("found.csv", text))
	}
	require.Contains(t, step("next", ""), "has no read_at")
	require.Contains(t, step("next", "2001-01-01T00:00:00Z"), "read it again")
	require.Contains(t, step("next", "2999-01-01T00:00:00Z"), "read it again")
	require.Contains(t, step("first", time.Now().Format(time.RFC3339)), "F1.R1, ct_ratio: planned")
}

func TestAStepRefusesAnyDifferenceThatWasFound(t *testing.T) {
	o := newOffice(t)
	o.grid("next", func(g *grid.Grid) { g.Relays[0].CTRatio *= 2 })
	o.run(0, o.amendment("next", "next")...)
	o.upTo(deploy.ChangeSites)
	o.run(0, "settings", "export", o.at("first"), "--out", o.at("found.csv"))
	o.replace("found.csv", "F1.R2,", "r0.1,")
	said := o.run(2, "rollout", "step", o.at("site"), strconv.Itoa(o.open().Rollout.Taken+1), "--found", o.at("found.csv"))
	require.Contains(t, said, "F1.R1, ct_ratio: planned", "its wave is over")
	require.Contains(t, said, "r0.1: planned nothing")
}
