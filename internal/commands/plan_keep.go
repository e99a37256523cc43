package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// readRunning returns nil if no plan is named. With no grid of its own, the plan is running on g.
func readRunning(planFile, gridFile string, g *grid.Grid) (*planner.Running, error) {
	if planFile == "" {
		return nil, nil
	}
	p, planErr := plan.Load(planFile)
	var gridErr error
	if gridFile != "" {
		g, gridErr = scenario.ReadGrid(gridFile)
	}
	return &planner.Running{Grid: g, Plan: p}, errors.Join(planErr, gridErr)
}

// reasons gathers why relays do not keep their settings.
type reasons struct {
	mu  sync.Mutex
	why map[string]string
}

func newReasons() *reasons { return &reasons{why: map[string]string{}} }

func (r *reasons) add(relay, why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.why[relay] = why
}

func (r *reasons) of(relay string) string { return cmp.Or(r.why[relay], "it is designed afresh") }

// printReloads lists the relays that must be loaded to go from one plan to another.
func (r *reasons) printReloads(w io.Writer, from, to *planner.Running) {
	was, is, rewired := from.Loadings(), to.Loadings(), planner.Rewired(from.Grid, to.Grid)
	var lines []string
	for i := range to.Grid.Relays {
		name := to.Grid.Relays[i].Name
		switch old, known := was[name]; {
		case old == is[name]:
		case !known:
			lines = append(lines, name+": it is new")
		case rewired[name] || old.Entered == is[name].Entered:
			lines = append(lines, name+": its stamp changes, as it does with its CTs or its type")
		default:
			lines = append(lines, name+": "+r.of(name))
		}
	}
	fmt.Fprintf(w, "To be loaded: %d of %s.\n", len(lines), words.Count(len(is), "relay"))
	for _, line := range lines {
		fmt.Fprintln(w, " ", line)
	}
}
