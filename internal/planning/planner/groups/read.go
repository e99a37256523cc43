package groups

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Read reads groups for a grid. An element with no row is off.
//
// There is a row for each element of each group, and an element with no row is off. `relay` is the grid's name. `group` counts from
// 1, the fastest, and the ladder's highest is the default. Devices that the grid fixes have no rows. A filled cell in an unknown
// column is an error, unless the column is named `note`.
//
//reference:planning groups.csv
func Read(path string, g *grid.Grid) (*Table, error) {
	rows, err := sheet.Read(path, "relay", "group", "element", "curve", "tms")
	if err != nil {
		return nil, err
	}
	t, byName := New(g), make(map[string]int, len(g.Relays))
	for index, relay := range g.Relays {
		byName[relay.Name] = index
	}
	t.listSwitches()
	for _, row := range rows.Rows {
		switch index, known := byName[row.Name("relay")]; {
		case versionOf(row) != firstVersion && versionOf(row) != version:
			row.Failf("version", "this build reads %d and %d", firstVersion, version)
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
	for _, row := range rows.Rows {
		index := byName[row.Name("relay")]
		checkShots(row, &t.relays[index][row.Int("group")-1], &g.Relays[index])
		t.readTimers(row, index)
		t.readStamp(row, g.Relays[index].Name)
	}
	if err := rows.Done(); err != nil {
		return nil, err
	}
	for index, ladder := range t.relays {
		for g := range ladder {
			if ladder[g].Phase.PickupA+ladder[g].Ground.PickupA+ladder[g].ReversePhase.PickupA+ladder[g].ReverseGround.PickupA == 0 && !ladder[g].rests {
				return nil, fmt.Errorf("%s: relay %q has a group %d but no group %d", path, t.g.Relays[index].Name, len(ladder), g+1)
			}
		}
		if err := checkModes(ladder); err != nil {
			return nil, fmt.Errorf("%s: relay %q: %w", path, t.g.Relays[index].Name, err)
		}
	}
	return t, nil
}

// `envelope` is optional. The group must be safe in that envelope or, without one, in at least one. `feeder`, `ct_ratio` and `type`
// are optional, and must match the grid.
//
//reference:planning groups.csv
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
	element := row.Choice("element", append(elementNames(), none)...)
	relay, place := &t.g.Relays[index], max(0, slices.Index(elementNames(), element))
	for _, stated := range [...][2]string{{"feeder", t.g.Feeders[relay.Feeder].Name}, {"type", relay.Spec().Name}} {
		if column, truth := stated[0], stated[1]; row.Text(column) != "" && row.Name(column) != truth {
			row.Failf(column, "the grid says %q", truth)
		}
	}
	t.readModes(row, g, relay.Feeder)
	if g.rests || element == none {
		if g.rests || slices.ContainsFunc(g.elements(), func(e *protection.Element) bool { return e.PickupA != 0 }) {
			row.Failf("element", "a group that does not trip has one row, with the element %s", none)
		}
		g.rests = true
		row.Text("ct_ratio") // it bears on nothing here
		return
	}
	if place >= ownElements {
		shots := (place-ownElements)/2 + 1
		if relay.FastShots == 0 {
			row.Failf("element", "the grid gives this relay no fast_shots")
		} else if shots > relay.FastShots {
			row.Failf("element", "the grid gives this relay fast_shots = %d", relay.FastShots)
		}
		g.fast = append(g.fast, make([]protection.Shot, max(0, shots-len(g.fast)))...)
	}
	e := g.elements()[place]
	if e.PickupA != 0 {
		row.Failf("element", "this relay and group have had a row for it already")
	}
	*e = t.readElement(row, relay.CTRatio)
	if err := (&protection.Settings{Phase: *e}).Validate(); err != nil {
		row.Failf("element", "%v", errors.Unwrap(err))
	}
}

// `curve` is built in or one of the grid's, and `tms` is its multiplier or dial. `stage1_a`, `stage1_secondary_a` and `stage1_s`
// give an optional definite-time stage, and likewise for `stage2` and up to 16. `adder_s` is added to the curve's time.
// `plan` writes that column, and any stage past the second, only if a setting needs it.
//
//reference:planning groups.csv
func (t *Table) readElement(row sheet.Row, ctRatio float64) protection.Element {
	if row.Text("ct_ratio") != "" && math.Abs(row.Ratio("ct_ratio")-ctRatio) > 1e-3*ctRatio {
		row.Failf("ct_ratio", "the grid says %g", ctRatio)
	}
	curve, table, known := t.g.CurveNamed(row.Name("curve"))
	if !known {
		row.Failf("curve", "%q is none of %v, and the grid has no [[curve]] of that name", curve, protection.BuiltIn())
	}
	e := protection.Element{
		Curve: curve, Table: table, PickupA: t.readAmps(row, "pickup", ctRatio),
		TMS: row.Positive("tms"), AdderS: row.NumberOr("adder_s", 0), BackstopS: t.readOptional(row, "backstop_s"),
	}
	if e.PickupA == 0 {
		row.Failf("pickup_a", "give it or pickup_secondary_a; for an element that is off, leave the row out")
	}
	for i := range protection.MaxStages {
		stage := stageName(i)
		if amps := t.readAmps(row, stage, ctRatio); amps != 0 || row.Text(stage+"_s") != "" {
			e.Stages = append(e.Stages, protection.Stage{PickupA: amps, DelayS: row.Number(stage + "_s")})
		}
	}
	return e
}

// readAmps gives a setting in primary amps, or 0 if both its cells are empty. If both are
// filled they must agree, or one value would be proven and the other typed into the relay.
// Where the secondary amps are rounded, it is those that are proven.
//
// Either of `pickup_a` and `pickup_secondary_a` will do. If both are given they must agree to 0.5%, and the secondary amps are
// proven.
//
//reference:planning groups.csv
func (t *Table) readAmps(row sheet.Row, setting string, ctRatio float64) float64 {
	primary, secondary := setting+"_a", setting+"_secondary_a"
	switch {
	case row.Text(secondary) == "":
		return t.readOptional(row, primary)
	case row.Text(primary) == "":
		return tidy(row.Positive(secondary) * ctRatio)
	}
	const roundingA, roundingShare, writtenA = 0.006, 0.005, 1e-6
	amps, entered := row.Positive(primary), row.Positive(secondary)
	switch apartA := math.Abs(amps/ctRatio - entered); {
	case apartA <= writtenA:
		return amps
	case apartA > min(roundingA, roundingShare*entered):
		row.Failf(secondary, "%s of %g is %.4g A secondary; correct one cell, or empty it", primary, amps, amps/ctRatio)
	}
	return tidy(entered * ctRatio)
}

// Ladders returns the ladders of one part, for the proof.
func (t *Table) Ladders(s *study.Study) ([]study.Ladder, error) {
	ladders := make([]study.Ladder, len(s.Part.Relays))
	for r, index := range s.Part.Relays {
		relay := &t.g.Relays[index]
		groups := slices.DeleteFunc(slices.Clone(t.relays[index]), func(g group) bool { return !g.isNormal() })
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
			ladders[r] = append(ladders[r], study.Group{Settings: rung.withShots(relay), Anchor: anchor})
		}
	}
	return ladders, nil
}

// withShots returns the group with its fast shots.
func (g *group) withShots(relay *grid.Relay) protection.Settings {
	s := g.Settings
	if relay.Fixed == nil && g.hasFastShots() {
		s.Reclosing = &protection.Reclosing{OpenS: relay.OpenS, Fast: g.fastShots(relay.FastShots)}
	}
	return s
}
