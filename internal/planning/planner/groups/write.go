// Package groups reads and writes setting groups as a CSV table, with a row for each element
// of each group. Devices whose settings the grid fixes have no rows.
package groups

import (
	"io"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// FileName is what the table is called in an output directory.
const FileName = "groups.csv"

// version is in every row, since a spreadsheet keeps nothing else. A table typed by hand needs none.
const version = 1

// everywhere is the envelope of a default: every grid state and every transfer.
const everywhere = "default"

// stageCount is how many definite-time stages an element has room for, besides its backstop.
const stageCount = 2

func elementNames() []string { return []string{"phase", "ground", "reverse_phase", "reverse_ground"} }

func elements(s *protection.Settings) [4]*protection.Element {
	return [...]*protection.Element{&s.Phase, &s.Ground, &s.ReversePhase, &s.ReverseGround}
}

// Table holds a ladder for each of a grid's relays. Each part may be added from its own goroutine.
type Table struct {
	g      *grid.Grid
	relays [][]group
}

type group struct {
	protection.Settings
	// envelope is the key of the anchor that it is meant for, or empty.
	envelope string
}

// New returns an empty table.
func New(g *grid.Grid) *Table { return &Table{g: g, relays: make([][]group, len(g.Relays))} }

// Add takes in the ladders of one part.
func (t *Table) Add(s *study.Study, ladders []study.Ladder) {
	for r, ladder := range ladders {
		index := s.Part.Relays[r]
		if t.g.Relays[index].Fixed != nil {
			continue
		}
		for g, rung := range ladder {
			envelope := everywhere
			if keys := s.Anchors[rung.Anchor].Keys; g < len(ladder)-1 {
				envelope = keys[len(keys)-1]
			}
			t.relays[index] = append(t.relays[index], group{rung.Settings, envelope})
		}
	}
}

// Write writes the table, in primary and in secondary amps.
func (t *Table) Write(out io.Writer) error {
	w := sheet.NewWriter(out, "feeder", "relay", "group", "envelope", "element", "curve", "tms", "backstop_s", "ct_ratio",
		"pickup_a", "pickup_secondary_a", "stage1_a", "stage1_secondary_a", "stage1_s", "stage2_a", "stage2_secondary_a", "stage2_s", "version")
	for index, ladder := range t.relays {
		relay := &t.g.Relays[index]
		secondary := func(amps float64) float64 { return math.Round(amps/relay.CTRatio*1e4) / 1e4 }
		for g := range ladder {
			for i, e := range elements(&ladder[g].Settings) {
				if e.PickupA == 0 {
					continue
				}
				row := []any{
					t.g.Feeders[relay.Feeder].Name, relay.Name, g + 1, ladder[g].envelope, elementNames()[i],
					string(e.Curve), e.TMS, e.BackstopS, relay.CTRatio, e.PickupA, secondary(e.PickupA),
				}
				for _, stage := range e.Stages {
					row = append(row, stage.PickupA, secondary(stage.PickupA), stage.DelayS)
				}
				for range stageCount - len(e.Stages) {
					row = append(row, "", "", "")
				}
				w.Row(append(row, version)...)
			}
		}
	}
	return w.Flush()
}
