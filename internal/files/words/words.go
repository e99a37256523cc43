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
