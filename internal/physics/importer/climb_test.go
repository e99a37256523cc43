package importer_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer"
)

// narrowPlanner has a plan only if the last relay of a chain is on one of a few lines. Its gaps say how far off that is, and not which way.
type narrowPlanner struct{ from, to int }

func (p narrowPlanner) Try(g *grid.Grid, _ bool) (bool, []importer.Gap) {
	last := len(g.Relays) - 1
	off := math.Max(float64(p.from-g.Relays[last].Line), float64(g.Relays[last].Line-p.to))
	if off <= 0 {
		return true, nil
	}
	return false, []importer.Gap{{Relay: last, Line: len(g.Lines) - 1, Short: 10 + off}}
}

func (narrowPlanner) Mend(*grid.Grid, map[int]bool) ([]grid.Relay, bool) { return nil, false }

func TestRelaysAreMovedUntilThePlannerSucceeds(t *testing.T) {
	script := "new circuit.c basekv=11 bus1=b0 r1=0.06 x1=0.6 r0=0.06 x0=0.6\n"
	for i := range 200 {
		script += fmt.Sprintf("new line.l%d b%[1]d b%d r1=0.2 x1=0.35 r0=0.6 x0=1 length=0.05 units=km\nnew load.d%[1]d bus1=b%[2]d kv=11 kw=10\n", i, i+1)
	}
	path := filepath.Join(t.TempDir(), "m.dss")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o600))
	g, _, err := importer.Read(path, importer.Options{Planner: narrowPlanner{191, 196}})
	require.NoError(t, err)
	require.InDelta(t, 193.5, g.Relays[len(g.Relays)-1].Line, 2.5)
	require.Equal(t, grid.DefaultLimits().PrimaryS, g.Limits.PrimaryS)
	require.False(t, slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.NoBackup != "" }))
}
