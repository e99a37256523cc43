package groups

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
)

// A group's reclosing and direction follow from the grid and its mode. They must be entered too, so the table
// gives them. If it states others it is refused, or one thing would be proven and another entered.

// `reclose_s` gives the open times with spaces between, or `none`. `fast_shots` is how many shots use the fast elements, and
// `directional` is `yes` or `no`. All are optional, and must match the grid, except that a fast trip does not reclose.
//
//reference:planning groups.csv
func shotColumns() []string { return []string{"reclose_s", "fast_shots", "directional"} }

// shotCells follows shotColumns. They are empty for a group that does not trip.
func (g *group) shotCells(relay *grid.Relay) []string {
	if g.rests {
		return make([]string, len(shotColumns()))
	}
	openS, fastShots := relay.OpenS, 0
	switch {
	case g.hasFastShots():
		fastShots = relay.FastShots
	case modes.TripsOnce(g.modes):
		openS = nil
	}
	directional := "no"
	if relay.Spec().Directional {
		directional = "yes"
	}
	return []string{listSeconds(openS), strconv.Itoa(fastShots), directional}
}

func listSeconds(all []float64) string {
	if len(all) == 0 {
		return none
	}
	return strings.Trim(fmt.Sprint(all), "[]")
}

// checkShots compares a row with its group, once all of that has been read.
func checkShots(row sheet.Row, g *group, relay *grid.Relay) {
	if len(g.fast) > 0 && !g.hasFastShots() {
		row.Failf("element", "this group has a row for a later fast shot, and none for the first")
	}
	for i, truth := range g.shotCells(relay) {
		column := shotColumns()[i]
		stated := strings.Fields(strings.ToLower(strings.ReplaceAll(row.Text(column), ",", ".")))
		if len(stated) > 0 && !g.rests && !slices.EqualFunc(stated, strings.Fields(truth), sameValue) {
			row.Failf(column, "the grid and this group's mode give %q; correct the cell, or empty it", truth)
		}
	}
}

func sameValue(a, b string) bool {
	x, xErr := strconv.ParseFloat(a, 64)
	y, yErr := strconv.ParseFloat(b, 64)
	return a == b || xErr == nil && yErr == nil && x == y
}
