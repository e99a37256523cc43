package spec

import (
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Groups is a groups.csv as the program writes it: what an engineer types into the relays.
type Groups [][]string

// ReadGroups reads a groups.csv.
func ReadGroups(path string) (Groups, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return csv.NewReader(file).ReadAll()
}

func (t Groups) cell(row []string, column string) string { return row[slices.Index(t[0], column)] }

// number is 0 for an empty cell.
func (t Groups) number(row []string, column string) float64 {
	value, _ := strconv.ParseFloat(t.cell(row, column), 64) // a bad one then differs from the plan's
	return value
}

// numbers leaves out the words in a cell, such as none.
func (t Groups) numbers(row []string, column string) (values []float64) {
	for field := range strings.FieldsSeq(t.cell(row, column)) {
		if value, err := strconv.ParseFloat(field, 64); err == nil {
			values = append(values, value)
		}
	}
	return values
}

// Of returns a relay's groups.
func (t Groups) Of(relay string) (ladder []Settings) {
	for _, row := range t[1:] {
		if t.cell(row, "relay") != relay {
			continue
		}
		for len(ladder) < int(t.number(row, "group")) {
			ladder = append(ladder, Settings{})
		}
		g := &ladder[len(ladder)-1]
		g.Reclosing.OpenS = t.numbers(row, "reclose_s")
		e := map[string]*element{"phase": &g.Phase, "ground": &g.Ground, "reverse_phase": &g.ReversePhase, "reverse_ground": &g.ReverseGround}[t.cell(row, "element")]
		if e == nil {
			continue // a group that does not trip
		}
		*e = element{Curve: t.cell(row, "curve"), PickupA: t.number(row, "pickup_a"), TMS: t.number(row, "tms"), BackstopS: t.number(row, "backstop_s")}
		for i := 1; i <= 2; i++ {
			if amps := t.number(row, fmt.Sprintf("stage%d_a", i)); amps > 0 {
				e.Stages = append(e.Stages, stage{amps, t.number(row, fmt.Sprintf("stage%d_s", i))})
			}
		}
	}
	return ladder
}

// Stamp returns a relay's, or 0 if it has none.
func (t Groups) Stamp(relay string) int {
	for _, row := range t[1:] {
		if t.cell(row, "relay") == relay {
			return int(t.number(row, "stamp"))
		}
	}
	return 0
}

// Typed leaves out of some groups what is the relay's own, and no setting: where its curves go flat.
func Typed(groups []Settings) (typed []Settings) {
	for _, g := range groups {
		if len(g.Reclosing.OpenS) == 0 {
			g.Reclosing.OpenS = nil
		}
		typed = append(typed, *g.On(new(Settings)))
	}
	return typed
}

// On gives the group as it would be on the relay that has another.
func (s Settings) On(other *Settings) *Settings {
	for _, e := range []*element{&s.Phase, &s.Ground, &s.ReversePhase, &s.ReverseGround} {
		e.FlatAt, e.FlatUpTo = other.Phase.FlatAt, other.Phase.FlatUpTo
	}
	s.Fuse = other.Fuse
	return &s
}

// NotExported lists the stamps, curves, pickups, time multipliers and stages that a table of settings export lacks, or has otherwise.
func (t Groups) NotExported(export Groups) (missing []string) {
	exported := map[string]bool{}
	for _, row := range export[1:] {
		exported[strings.Join([]string{export.cell(row, "relay"), export.cell(row, "group"), export.cell(row, "setting"), export.cell(row, "value")}, " ")] = true
	}
	for _, row := range t[1:] {
		due := []string{t.cell(row, "relay") + "  stamp " + t.cell(row, "stamp")}
		for _, column := range []string{"curve", "pickup_a", "tms", "backstop_s", "stage1_a", "stage1_s", "stage2_a", "stage2_s"} {
			if value := t.cell(row, column); value != "" {
				due = append(due, fmt.Sprintf("%s %s %s.%s %s", t.cell(row, "relay"), t.cell(row, "group"), t.cell(row, "element"), column, value))
			}
		}
		missing = append(missing, slices.DeleteFunc(due, func(value string) bool { return exported[value] })...)
	}
	return missing
}
