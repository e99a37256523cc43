package sheet

import (
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
)

// isTime reports whether a heading is that of times, such as "Time (s)".
func isTime(heading string) bool {
	words := strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
	return len(words) > 0 && len(words) <= 2 && slices.Contains(strings.Fields(
		"t time timestamp date datetime s sec second seconds min minute minutes hour hours"), words[0])
}

// requireEven refuses times with gaps or out of order, since samples are played at one pace.
// Times in a spelling that could be misread, such as 01/02/2030, are not compared.
func requireEven(table *Table, column string) {
	var last, step float64
	compared := false
	for i, row := range table.Rows {
		if table.err != nil {
			return
		}
		at, known := seconds(row.Text(column))
		gap := at - last
		if i == 1 {
			step = gap
		}
		switch {
		case !strings.ContainsAny(row.Text(column), "0123456789") || !known && compared:
			row.Failf(column, "%q is not a time like the others", row.Text(column))
		case i == 0:
			compared = known
		case compared && (gap <= 0 || math.Abs(gap-step) > step/10):
			row.Failf(column, "samples must be evenly spaced and in order, and %s is not", row.Text(column))
		}
		last = at
	}
}

func seconds(cell string) (float64, bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04:05", time.DateTime, "2006-01-02 15:04", time.TimeOnly, "15:04"} {
		if at, err := time.Parse(layout, cell); err == nil {
			return float64(at.Unix()) + float64(at.Nanosecond())/1e9, true
		}
	}
	return plainNumber(cell)
}
