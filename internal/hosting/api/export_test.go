package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

// Codes lists every error's code.
func Codes() []reply.Code { return slices.Collect(maps.Keys(statuses())) }

// Routes describes each route in a line.
func Routes() (lines []string) {
	for _, rt := range (&Server{Client: new(control.Client)}).routes() {
		lines = append(lines, fmt.Sprint(rt.method, " ", strings.TrimSuffix(rt.path, "{$}"), " ", rt.access, " ", slices.Sorted(slices.Values(rt.query)), " ", rt.body > 0))
	}
	return lines
}
