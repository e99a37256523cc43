package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// `--curves` names a CSV file with a row for each point of your devices' curves: `curve`, `seconds`, and either `multiple` or
// `amps`. A relay's or a recloser's curve is in multiples of its pickup, from 1 up. A fuse's is in amps, and is its minimum melt.
// `clearing_s` adds a fuse's total clearing. The rows may be in any order.
//
// The list of relays can name such a curve, and a fuse's then needs no `pickup_a`. It also stands in for one that a model names and
// does not hold: a CYME fuse's equipment, or the `TCC_Curve` of an OpenDSS relay or recloser.
//
// If the model, this list and `--types` give different points under one name, each device keeps those of its own input.
// The grid then gives all but one of the curves a new name, with a note.
//
//reference:import The list of curves
func readCurves(path string) (curves []draft.Curve, err error) {
	if path == "" {
		return nil, nil
	}
	table, err := sheet.Read(path, "curve", "seconds")
	if err != nil {
		return nil, err
	}
	places := map[string]int{}
	for _, row := range table.Rows {
		name := row.Name("curve")
		if _, known := places[draft.Key(name)]; !known {
			places[draft.Key(name)], curves = len(curves), append(curves, draft.Curve{Name: name, IsFuse: row.Filled("amps")})
		}
		readPoint(row, &curves[places[draft.Key(name)]])
	}
	if err := table.Done(); err != nil {
		return nil, err
	}
	for _, c := range curves {
		for _, points := range [][]protection.Point{c.Points, c.Clearing} {
			slices.SortStableFunc(points, func(p, q protection.Point) int { return cmp.Compare(p[0], q[0]) })
		}
		if _, builtIn := protection.ParseCurve(c.Name); builtIn {
			return nil, fmt.Errorf("%s: curve %q: that is the name of a built-in curve", path, c.Name)
		}
		if err := c.Element().Table.Validate(); err != nil {
			return nil, fmt.Errorf("%s: curve %q: %w", path, c.Name, err)
		}
	}
	return curves, nil
}

func readPoint(row sheet.Row, c *draft.Curve) {
	column, other := "multiple", "amps"
	if c.IsFuse {
		column, other = other, column
	}
	if row.Filled(other) {
		row.Failf(other, "a curve is either a fuse's, in amps, or a relay's, in multiples of its pickup")
	}
	at := row.Positive(column)
	c.Points = append(c.Points, protection.Point{at, row.Positive("seconds")})
	if c.IsFuse && row.Filled("clearing_s") {
		c.Clearing = append(c.Clearing, protection.Point{at, row.Positive("clearing_s")})
	}
}
