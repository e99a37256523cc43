// Package markdown writes the benchmarks' tables.
package markdown

import (
	"fmt"
	"io"
	"math"
	"strings"
)

// Short keeps two or three digits.
func Short(value float64) string {
	switch {
	case math.IsNaN(value):
		return ""
	case math.IsInf(value, 1):
		return "never"
	case value >= 20 || value == math.Trunc(value):
		return fmt.Sprintf("%.0f", value)
	case value >= 2:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

// Row writes one of a table's.
func Row(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }

// Table begins one.
func Table(w io.Writer, title string, headings ...string) {
	fmt.Fprintf(w, "\n%s\n\n", title)
	Row(w, headings...)
	fmt.Fprintln(w, strings.Repeat("|---", len(headings))+"|")
}
