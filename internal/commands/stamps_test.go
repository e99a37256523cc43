package commands_test

import (
	"encoding/csv"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
)

func (o *office) plan(dir string) *plan.Plan {
	p, err := plan.Load(o.at(dir, plan.FileName))
	require.NoError(o, err)
	return p
}

// stamps gives those of a plan, once it has seen that the table beside it has the same.
func (o *office) stamps(dir string) map[string]plan.Stamp {
	stamps := map[string]plan.Stamp{}
	for _, zone := range o.plan(dir).Zones {
		for _, relay := range zone.Relays {
			stamps[relay.Name] = relay.Stamp
		}
	}
	rows, err := csv.NewReader(strings.NewReader(o.read(dir, groups.FileName))).ReadAll()
	require.NoError(o, err)
	for _, row := range rows[1:] {
		stamp := stamps[row[slices.Index(rows[0], "relay")]]
		require.Equal(o, strings.TrimPrefix(fmt.Sprint(stamp), "0"), row[slices.Index(rows[0], "stamp")])
	}
	return stamps
}

func TestAVerifiedTableHasThePlansStamps(t *testing.T) {
	o := newOffice(t)
	grids := []string{o.at("first.toml"), "../systemtest/testdata/modes.toml", "../systemtest/testdata/substations.toml"}
	for i, g := range grids[:sweeptest.Size(len(grids), 2)] {
		planned, verified := fmt.Sprint("planned", i), fmt.Sprint("verified", i)
		o.run(0, "plan", g, "--scheme", "leases", "--every-group", "--out", o.at(planned))
		o.run(0, "verify", g, "--groups", o.at(planned, groups.FileName), "--out", o.at(verified))
		require.Equal(t, o.stamps(planned), o.stamps(verified))
		require.NotContains(t, slices.Collect(maps.Values(o.stamps(planned))), plan.NoStamp)
		require.Empty(t, regexp.MustCompile(`\d\.\d{10,}`).FindString(o.read(planned, groups.FileName)))
	}
}

func TestNoPlanIsSavedBesideATableWithOtherStamps(t *testing.T) {
	o := newOffice(t)
	stamp, table := o.stamps("first")["F1.R1"], o.at("first", groups.FileName)
	stale := strings.ReplaceAll(o.read("first", groups.FileName), fmt.Sprintf(",%d\n", stamp), fmt.Sprintf(",%d\n", stamp/2+2))
	require.NoError(t, os.WriteFile(table, []byte(stale), 0o600))
	verify := []string{"verify", o.at("first.toml"), "--groups", table}
	require.Contains(t, o.run(0, verify...), "changed since the stamps were written")
	require.Contains(t, o.run(1, append(verify, "--out", o.at("first"))...), fmt.Sprint("that of these settings is ", stamp))
	o.run(0, append(verify, "--out", o.at("anew"))...)
	require.Equal(t, stamp, o.stamps("anew")["F1.R1"])
}

// One change in 65,535 has the digest of the settings that it replaces. Here the running plan is given that of the next.
//
// A relay's stamp must change with its settings, and `plan --after` and `amend` see to that. In any other plan, one relay in
// 65,535 keeps its stamp by chance. `begin` then refuses, and says what to do.
func TestNewSettingsNeverKeepTheirStamp(t *testing.T) {
	o := newOffice(t)
	const name = "F1.R1"
	o.grid("next", func(g *grid.Grid) { g.Limits.MaxLoad *= 1.3 })
	o.planAfter("next")
	clash, running := o.stamps("next")[name], o.plan("first")
	require.NotEqual(t, o.stamps("first")[name], clash)
	running.Zones[0].RelayNamed(name).Stamp = clash
	require.NoError(t, running.Seal())
	require.NoError(t, running.Save(o.at("first", plan.FileName)))
	require.NoError(t, os.RemoveAll(o.at("site")))
	o.deploy(0, "first", "first")
	require.Contains(t, o.begin(2, "first", "next", "first"), fmt.Sprint("give it the stamp ", clash+1))

	own := strings.ReplaceAll(o.read("next", groups.FileName), fmt.Sprintf(",%d\n", clash), fmt.Sprintf(",%d\n", clash+1))
	require.NoError(t, os.WriteFile(o.at("own.csv"), []byte(own), 0o600))
	o.run(0, "verify", o.at("next.toml"), "--groups", o.at("own.csv"), "--out", o.at("own"))
	require.Equal(t, clash+1, o.stamps("own")[name])

	o.planAfter("next")
	require.Equal(t, clash+1, o.stamps("next")[name])
	o.begin(0, "first", "next", "first")

	o.run(0, o.amendment("next", "amended")...)
	require.NotEqual(t, clash, o.stamps("amended")[name])
}

func TestAnAmendmentGivesAStampOnlyToARelayThatItLoads(t *testing.T) {
	o := newOffice(t)
	old := o.plan("first")
	for _, zone := range old.Zones {
		for r := range zone.Relays {
			zone.Relays[r].Stamp = plan.NoStamp
		}
	}
	require.NoError(t, old.Seal())
	require.NoError(t, old.Save(o.at("first", plan.FileName)))
	require.NoError(t, os.RemoveAll(o.at("site")))
	require.Contains(t, o.deploy(0, "first", "first"), "nothing checks which settings these relays hold")

	o.grid("next", func(g *grid.Grid) { g.Relays[0].CTRatio *= 2 })
	o.run(0, o.amendment("next", "next")...)
	loaded := map[string]bool{}
	for _, loading := range o.open().Rollout.Loadings {
		loaded[loading.Name] = true
	}
	stamps := o.stamps("next")
	require.True(t, loaded["F1.R1"] && len(loaded) < len(stamps))
	for name, stamp := range stamps {
		require.Equal(t, loaded[name], stamp != plan.NoStamp, name)
	}
}
