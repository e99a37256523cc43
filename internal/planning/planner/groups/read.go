package groups

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Read reads groups for a grid. An element with no row is off.
func Read(path string, g *grid.Grid) (*Table, error) {
	rows, err := sheet.Read(path, "relay", "group", "element", "curve", "tms")
	if err != nil {
		return nil, err
	}
	t, byName := New(g), make(map[string]int, len(g.Relays))
	for index, relay := range g.Relays {
		byName[relay.Name] = index
	}
	for _, row := range rows.Rows {
		switch index, known := byName[row.Name("relay")]; {
		case row.NumberOr("version", version) != version:
			row.Failf("version", "this build reads %d", version)
		case !known:
			row.Failf("relay", "the grid has no relay %q", row.Text("relay"))
		case g.Relays[index].Fixed != nil:
			row.Failf("relay", "%q takes its settings from the grid file", row.Text("relay"))
		default:
			t.readRow(row, index)
		}
		if err := rows.Err(); err != nil {
			return nil, err
		}
	}
	for index, ladder := range t.relays {
		for g := range ladder {
			if ladder[g].Phase.PickupA+ladder[g].Ground.PickupA+ladder[g].ReversePhase.PickupA+ladder[g].ReverseGround.PickupA == 0 {
				return nil, fmt.Errorf("%s: relay %q has a group %d but no group %d", path, t.g.Relays[index].Name, len(ladder), g+1)
			}
		}
	}
	return t, nil
}

func (t *Table) readRow(row sheet.Row, index int) {
	number := row.Int("group")
	if number < 1 || number > grid.MaxGroups {
		row.Failf("group", "%d is outside 1 to %d", number, grid.MaxGroups)
		return
	}
	ladder := &t.relays[index]
	*ladder = append(*ladder, make([]group, max(0, number-len(*ladder)))...)
	g := &(*ladder)[number-1]

	envelope := row.Choice("envelope", slices.Concat([]string{"", everywhere}, study.AnchorKeys())...)
	if envelope != "" && g.envelope != "" && envelope != g.envelope {
		row.Failf("envelope", "another row of this group says %q", g.envelope)
	} else if envelope != "" {
		g.envelope = envelope
	}
	row.Name("element")
	e := elements(&g.Settings)[max(0, slices.Index(elementNames(), row.Choice("element", elementNames()...)))]
	if e.PickupA != 0 {
		row.Failf("element", "this relay and group have had a row for it already")
	}
	*e = readElement(row, t.g.Relays[index].CTRatio)
	if err := g.Validate(); err != nil {
		row.Failf("element", "%v", err)
	}
}

func readElement(row sheet.Row, ctRatio float64) protection.Element {
	if row.Text("ct_ratio") != "" && math.Abs(row.Ratio("ct_ratio")-ctRatio) > 1e-3*ctRatio {
		row.Failf("ct_ratio", "the grid says %g", ctRatio)
	}
	names := []string{string(protection.Definite)}
	for _, curve := range protection.Curves() {
		names = append(names, string(curve))
	}
	row.Name("curve")
	e := protection.Element{
		Curve: protection.Curve(row.Choice("curve", names...)), PickupA: readAmps(row, "pickup", ctRatio),
		TMS: row.Positive("tms"), BackstopS: row.NumberOr("backstop_s", 0),
	}
	if e.PickupA == 0 {
		row.Failf("pickup_a", "give it or pickup_secondary_a; for an element that is off, leave the row out")
	}
	for i := range stageCount {
		stage := fmt.Sprintf("stage%d", i+1)
		if amps := readAmps(row, stage, ctRatio); amps != 0 || row.Text(stage+"_s") != "" {
			e.Stages = append(e.Stages, protection.Stage{PickupA: amps, DelayS: row.Number(stage + "_s")})
		}
	}
	return e
}

// readAmps gives a setting in primary amps, or 0 if both its cells are empty. If both are
// filled they must agree, or one value would be proven and the other typed into the relay.
func readAmps(row sheet.Row, setting string, ctRatio float64) float64 {
	primary, secondary := setting+"_a", setting+"_secondary_a"
	switch {
	case row.Text(secondary) == "":
		return row.NumberOr(primary, 0)
	case row.Text(primary) == "":
		return row.Positive(secondary) * ctRatio
	}
	const roundingA = 0.006
	amps := row.Positive(primary)
	if math.Abs(amps/ctRatio-row.Positive(secondary)) > roundingA {
		row.Failf(secondary, "%s of %g is %.4g A secondary; correct one cell, or empty it", primary, amps, amps/ctRatio)
	}
	return amps
}

// Ladders returns the ladders of one part, for the proof.
func (t *Table) Ladders(s *study.Study) ([]study.Ladder, error) {
	ladders := make([]study.Ladder, len(s.Part.Relays))
	for r, index := range s.Part.Relays {
		relay, groups := &t.g.Relays[index], t.relays[index]
		if relay.Fixed != nil {
			groups = []group{{Settings: *relay.Fixed}}
		}
		if len(groups) == 0 {
			return nil, fmt.Errorf("the table has no groups for relay %q", relay.Name)
		}
		for g, rung := range groups {
			if rung.envelope == everywhere && g < len(groups)-1 {
				return nil, fmt.Errorf("relay %q: group %d is marked %s, but the default is the highest group", relay.Name, g+1, everywhere)
			}
			anchor := slices.IndexFunc(s.Anchors, func(a study.Anchor) bool { return slices.Contains(a.Keys, rung.envelope) })
			if anchor < 0 {
				anchor = study.Unstated
			}
			ladders[r] = append(ladders[r], study.Group{Settings: rung.Settings, Anchor: anchor})
		}
	}
	return ladders, nil
}
