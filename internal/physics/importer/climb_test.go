package importer_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// narrowPlanner has a plan only if the last relay of a chain is on one of a few lines. Its gaps say how far off that is, and not which way.
type narrowPlanner struct{ from, to int }

func (narrowPlanner) Work() fault.Work { return 0 }

func (p narrowPlanner) Try(g *grid.Grid, _ bool) (bool, []importer.Gap) {
	last := len(g.Relays) - 1
	off := math.Max(float64(p.from-g.Relays[last].Line), float64(g.Relays[last].Line-p.to))
	if off <= 0 {
		return true, nil
	}
	return false, []importer.Gap{{Relay: last, Line: len(g.Lines) - 1, Short: 10 + off}}
}

func (narrowPlanner) Mend(*grid.Grid, map[int]bool) ([]grid.Relay, bool) { return nil, false }

func (narrowPlanner) Links(*grid.Grid) map[string]protection.Link { return nil }

func (narrowPlanner) FastTrips(*grid.Grid) importer.Speed { return importer.Speed{} }

func savedChain(t *testing.T) string {
	script := "new circuit.c basekv=11 bus1=b0 r1=0.06 x1=0.6 r0=0.06 x0=0.6\n"
	for i := range 200 {
		script += fmt.Sprintf("new line.l%d b%[1]d b%d r1=0.2 x1=0.35 r0=0.6 x0=1 length=0.05 units=km\nnew load.d%[1]d bus1=b%[2]d kv=11 kw=10\n", i, i+1)
	}
	path := filepath.Join(t.TempDir(), "m.dss")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o600))
	return path
}

func TestRelaysAreMovedUntilThePlannerSucceeds(t *testing.T) {
	g, _, err := importer.Read(savedChain(t), importer.Options{Planner: narrowPlanner{191, 196}})
	require.NoError(t, err)
	require.InDelta(t, 193.5, g.Relays[len(g.Relays)-1].Line, 2.5)
	require.Equal(t, grid.DefaultLimits().PrimaryS, g.Limits.PrimaryS)
	require.False(t, slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.NoBackup != "" }))
}

// costlyPlanner takes a minute for each try. It has a plan only up to 4 ohm, and if the head backs up no relay.
type costlyPlanner struct {
	narrowPlanner
	tries atomic.Int64
}

func (p *costlyPlanner) Work() fault.Work { return fault.Work(p.tries.Load()) * 60 * fault.WorkSecond }

func (p *costlyPlanner) Try(g *grid.Grid, _ bool) (bool, []importer.Gap) {
	p.tries.Add(1)
	if g.Limits.GroundFaultOhm <= 4 && g.Relays[1].NoBackup != "" {
		return true, nil
	}
	return false, []importer.Gap{{Line: g.Relays[1].Line, Ground: true, Short: 2}}
}

// The search is limited by counted work, so its result is the same on any machine. If that runs out, or the grid is too large, it
// gives up speed, reach and backups together, with a note. Of eight sets of limits, it takes the highest that has a plan, and
// wins back what backups and wires it can. Such a grid may give up more than it must.
func TestASearchThatWouldTakeTooLongConcedesWhatItMustButNoLimitOfTheUsers(t *testing.T) {
	planner := new(costlyPlanner)
	g, notes, err := importer.Read(savedChain(t), importer.Options{Planner: planner})
	require.NoError(t, err)
	require.Less(t, planner.tries.Load(), int64(20))
	require.InDelta(t, 3, g.Limits.GroundFaultOhm, 1)
	require.Equal(t, []bool{true, false}, []bool{g.Relays[1].NoBackup != "", g.Relays[2].NoBackup != ""})
	require.Regexp(t, `(?s)too long.*are 3 and 4 s.*no plan was found at 2 ohm`, strings.Join(notes, "\n"))

	g, notes, err = importer.Read(savedChain(t), importer.Options{Planner: new(costlyPlanner), GroundFaultOhm: new(20.0)})
	require.NoError(t, err)
	require.Equal(t, grid.DefaultLimits(), g.Limits)
	require.Contains(t, strings.Join(notes, "\n"), "no change to what is proposed")
}
