// Package words writes numbers of things for people.
package words

import (
	"fmt"
	"strings"
)

// Count gives a number with a regular English noun: "1 feeder", "2 feeders", "0 buses".
func Count(number int, noun string) string {
	switch {
	case number == 1:
	case strings.HasSuffix(noun, "s"):
		noun += "es"
	default:
		noun += "s"
	}
	return fmt.Sprint(number, " ", noun)
}

// First returns the first few items, and then how many more there are.
func First(items []string, most int) []string {
	if len(items) <= most {
		return items
	}
	return append(items[:most:most], fmt.Sprintf("and %d more", len(items)-most))
}

// List joins the first few names, and counts the rest: "a, b and 2 more".
func List(names []string, most int) string {
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return strings.Join(names[:most], ", ") + " " + First(names, most)[most]
}
