package sheet

import (
	"fmt"
	"strconv"
	"strings"
)

// decimalMarks says which marks the file's unambiguous numbers use.
type decimalMarks struct{ point, comma bool }

// naming lists the columns in which 1.2 is a name or a remark, and shows no decimal mark.
const naming = "site relay bus line feeder name type mode primary backup transfer island boundary from to open close no_backup note notes comment"

// number reads a cell with a decimal point or comma. 1,234 could be either of two numbers, and so
// could 1.234 in a file with semicolons, tabs or bars: the file's other numbers must settle which.
func (t *Table) number(cell string) (float64, error) {
	value, ok := plainNumber(cell)
	if !ok {
		if _, grouped := plainNumber(strings.NewReplacer(",", "", ".", "", " ", "", "\u00a0", "", "\u202f", "", "'", "").Replace(cell)); grouped {
			return 0, fmt.Errorf("%q has thousands separators or holds several numbers; write one number without them", cell)
		}
		return 0, fmt.Errorf("%q is not a number", cell)
	}
	if !mayBeThousands(cell) {
		return value, nil
	}
	marks := t.decimalMarks()
	settled := marks.comma && !marks.point
	if strings.Contains(cell, ".") {
		settled = !marks.comma && (marks.point || !strings.ContainsRune(";\t|", t.separator))
	}
	if !settled {
		return 0, fmt.Errorf("%q could have a decimal mark or a thousands separator; write it without the separator, or with a fourth decimal", cell)
	}
	return value, nil
}

// plainNumber reads a finite decimal number that has at most one point or comma.
func plainNumber(cell string) (float64, bool) {
	if strings.Trim(cell, "0123456789+-.,eE") != "" { // ParseFloat also takes NaN, Inf and 0x1p4
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	if err != nil {
		return 0, false
	}
	return value, true
}

// mayBeThousands reports whether a plain number's mark could also group thousands.
//
// Thousands separators are refused. So is a number such as `1,234`, or `1.234` where commas do not part the fields, unless the
// file's other numbers show which mark it is.
//
//reference:import CSV files
func mayBeThousands(cell string) bool {
	digits := strings.TrimLeft(cell, "+-")
	mark := strings.IndexAny(digits, ".,")
	return mark >= 1 && mark <= 3 && len(digits) == mark+4 && digits[0] != '0' && !strings.ContainsAny(digits, "eE")
}

func (t *Table) decimalMarks() decimalMarks {
	if t.marks != nil {
		return *t.marks
	}
	t.marks = &decimalMarks{}
	named := map[int]bool{}
	for _, column := range strings.Fields(naming) {
		if i, found := t.columns[key(column)]; found {
			named[i] = true
		}
	}
	for _, row := range t.Rows {
		for i, cell := range row.cells {
			if _, ok := plainNumber(cell); ok && !mayBeThousands(cell) && !named[i] {
				t.marks.point = t.marks.point || strings.Contains(cell, ".")
				t.marks.comma = t.marks.comma || strings.Contains(cell, ",")
			}
		}
	}
	return *t.marks
}
