package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func TestARenamedSiteFollowsItsOwnOrIsRefused(t *testing.T) {
	const (
		small = "\nNew Generator.small bus1=d kv=12.47 kw=100 kva=200 xdpp=0.3"
		large = "\nNew Generator.large bus1=d kv=12.47 kw=300 kva=400 xdpp=0.2"
	)
	stiffer, moved, twin := strings.Replace(large, "0.2", "0.1", 1), strings.Replace(large, "=d", "=a", 1), strings.Replace(large, "large", "small", 1)
	one, both := map[string]string{"large": "mill"}, map[string]string{"large": "mill", "small": "barn"}
	for name, c := range map[string]struct {
		was, is string
		// names has an empty one for a site that is taken out.
		names   map[string]string
		want    []string
		refusal string
	}{
		"reordered":        {small + large, stiffer + small, both, []string{"mill d 400 0.1", "barn d 200 0.3"}, ""},
		"fellow taken out": {small + large, small + large, map[string]string{"large": "mill", "small": ""}, []string{"mill d 400 0.2", "small d 200 0.3"}, ""},
		"fellow removed":   {small + large, large, one, []string{"mill d 400 0.2"}, ""},
		"moved":            {small + large, small + moved, one, []string{"mill a 400 0.2", "small d 200 0.3"}, ""},
		"removed":          {small + large, small, one, nil, "site mill may be one that the model no longer has on bus d"},
		"twins":            {twin + large, stiffer + twin, both, nil, "site mill may be the model's site large"},
	} {
		t.Run(name, func(t *testing.T) {
			i := importingOf(t, save(t, "m.dss", editable+c.was), "")
			g := i.grid()
			for s := range g.Sites {
				if own, renamed := c.names[g.Sites[s].Name]; renamed {
					g.Sites[s].Name = own
				}
			}
			g.Sites = slices.DeleteFunc(g.Sites, func(s grid.Site) bool { return s.Name == "" })
			require.NoError(t, g.WriteFile(i.out))
			i.edit(i.model, c.was, c.is)
			if c.refusal != "" {
				_, err := i.again()
				require.ErrorContains(t, err, c.refusal)
				return
			}
			for range 2 {
				i.mustAgain()
				g, machines := i.grid(), []string{}
				for _, s := range g.Sites {
					if s.Kind == grid.Machine {
						machines = append(machines, fmt.Sprintf("%s %s %g %g", s.Name, g.Buses[s.Bus].Name, s.KVA, s.XPU))
					}
				}
				require.ElementsMatch(t, c.want, machines)
			}
		})
	}
}

func TestARenamedSiteKeepsItsEditsUnlessItMayBeAnother(t *testing.T) {
	i := newImporting(t)
	i.edit(i.out, "name = 'roof'", "name = 'barn'")
	i.edit(i.out, "kva = 100.0", "kva = 150.0")
	for range 2 {
		i.mustAgain()
		sites := i.grid().Sites
		require.Equal(t, []any{1, "barn", 150.0}, []any{len(sites), sites[0].Name, sites[0].KVA})
	}
	i.edit(i.out, "kind = 'solar'", "kind = 'battery'")
	_, err := i.again()
	require.ErrorContains(t, err, "site barn may be the model's site roof")
}

func TestAnUpgradeKeepsNoRenamedSiteThatTheModelHasRemoved(t *testing.T) {
	i := newImporting(t)
	i.useFirstMarks()
	i.edit(i.out, "name = 'roof'", "name = 'barn'")
	i.edit(i.model, "kva=100", "kva=100 enabled=no")
	_, err := i.again()
	require.ErrorContains(t, err, "site barn may be one that the model no longer has")
	i.edit(i.out, "name = 'barn'", "name = 'roof'")
	i.edit(i.out, "[imported]", dairy)
	i.mustAgain()
	sites := i.grid().Sites
	require.Equal(t, []any{1, "dairy"}, []any{len(sites), sites[0].Name})
}

func TestAnUpgradeLowersNoSiteThatTheModelHasRenamed(t *testing.T) {
	for kva, refused := range map[string]bool{"100.0": false, "900.0": true} {
		i := newImporting(t)
		i.useFirstMarks()
		i.edit(i.out, "kva = 100.0", "kva = "+kva)
		i.edit(i.model, ".roof", ".barn")
		if refused {
			_, err := i.again()
			require.ErrorContains(t, err, "site roof, which is larger, may be the model's site barn")
		} else {
			require.Contains(t, i.mustAgain(), "site roof (100 kVA on bus b)")
		}
	}
}
