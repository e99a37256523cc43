package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// form is what a cell looks like.
type form int

const (
	wordy form = iota
	dated
	numeric
	// coded is one word with a digit, as most names of equipment are.
	coded
)

var (
	datePattern   = regexp.MustCompile(`^(\d{1,4}[-/.]\d\d?[-/.]\d{2,4}|\d\d?:\d\d)\b|^\d{4}-\d\d-\d\dT`)
	numberPattern = regexp.MustCompile(`^[-+.,]*\d[-+.,/:\deE]*$`)
	codePattern   = regexp.MustCompile(`^\S*\d\S*$`)
)

func formOf(cell string) form {
	switch {
	case datePattern.MatchString(cell):
		return dated
	case numberPattern.MatchString(cell):
		return numeric
	case codePattern.MatchString(cell):
		return coded
	}
	return wordy
}

// refuseRowsAbove refuses a line above the header that is no title. It is called once the rows below are read.
//
// A row above the header, where a sort may leave it, is an error. So is a title that cannot be told from a row: start that with `# `.
//
//reference:import CSV files
func (t *Table) refuseRowsAbove(text string, head header, required []int) error {
	lines := strings.Split(text[:head.end], "\n")[:head.line]
	spaced := func(number int) bool { return strings.Contains(lines[number-1], string(t.separator)+" ") }
	for _, row := range t.rowsAbove(text, head) {
		setApart := slices.ContainsFunc(lines[row.Line:], isEmpty) || spaced(row.Line) && !spaced(head.line)
		if t.couldHold(row, required, setApart, head) {
			return t.errAbove(row, head)
		}
	}
	return nil
}

func (t *Table) errAbove(row Row, head header) error {
	return fmt.Errorf("%s:%d: this row is above the header, which is on line %d; move the header to the top, or start a title with \"# \"", t.Path, row.Line, head.line)
}

func isEmpty(line string) bool { return strings.Trim(line, separators+" ") == "" }

// rowsAbove splits the lines above the header, but for those that are empty or marked as no data.
func (t *Table) rowsAbove(text string, head header) (rows []Row) {
	for i, line := range strings.Split(text[:head.end], "\n")[:max(0, head.line-1)] {
		marks := func(start string) bool { return strings.HasPrefix(strings.TrimLeft(line, `"`), start) }
		if isEmpty(line) || slices.ContainsFunc([]string{"# ", "sep=", "```"}, marks) {
			continue
		}
		reader := newReader(line, t.separator)
		reader.LazyQuotes = true
		cells, _ := reader.Read() // with lazy quotes, any line can be read
		rows = append(rows, Row{Line: i + 1, cells: cells})
	}
	return rows
}

// at gives a cell by its place.
func (r Row) at(column int) string {
	if column >= len(r.cells) {
		return ""
	}
	return strings.TrimSpace(r.cells[column])
}

// sample has enough rows to show what each column holds.
func (t *Table) sample() []Row { return t.Rows[:min(len(t.Rows), 200)] }

// couldHold says whether a line may be one of the table's rows. That it is set apart, or written as a sentence, counts only where its
// cells say nothing either way.
func (t *Table) couldHold(line Row, required []int, setApart bool, head header) bool {
	const beyondChance = 3
	lacks := func(column int) bool {
		return line.at(column) == "" && !slices.ContainsFunc(t.sample(), func(row Row) bool { return row.at(column) == "" })
	}
	likeness, lacksAny := 0, false
	for column := range head.names {
		likeness, lacksAny = likeness+t.likeness(line.at(column), column), lacksAny || lacks(column)
	}
	switch {
	case likeness >= beyondChance:
		return true
	case slices.ContainsFunc(required, lacks), strings.HasSuffix(line.at(0), ":"):
		return false
	case likeness != 0:
		return likeness > 0
	case setApart:
		return false
	case filled(header{names: line.cells}) > 1:
		return true
	}
	return !lacksAny && t.couldName(line.at(required[0]), required[0], head.names[required[0]])
}

// likeness is above zero if a cell is like some of a column's, and below zero if it does not belong among them.
func (t *Table) likeness(cell string, column int) int {
	forms, same := map[form]bool{}, false
	for _, row := range t.sample() {
		if own := row.at(column); own != "" {
			forms[formOf(own)], same = true, same || strings.EqualFold(own, cell)
		}
	}
	switch is := formOf(cell); {
	case cell == "" || len(forms) == 0:
		return 0
	case is == numeric && forms[is], is == dated && forms[is]:
		return 1
	case same, is == coded && forms[is]:
		return 2
	case len(forms) == 1 && forms[dated]:
		return -2
	case is == dated, !strings.ContainsAny(cell, "0123456789") && !forms[wordy] && !forms[coded]:
		return -1
	}
	return 0
}

// couldName says whether some words are as few as those of a column's names, or nearly so and where a sort would put them.
func (t *Table) couldName(cell string, column int, heading string) bool {
	most, order := 0, []string{strings.ToLower(cell), strings.ToLower(heading)}
	for _, row := range t.sample() {
		most, order = max(most, len(strings.Fields(row.at(column)))), append(order, strings.ToLower(row.at(column)))
	}
	if slices.IsSorted(order) {
		most += 2
	}
	return cell != "" && len(strings.Fields(cell)) <= most
}
