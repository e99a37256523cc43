package api

import (
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// ListHeadings are the nouns that may head a table's column of feeders.
var ListHeadings = []string{"feeder", "circuit", "zone"}

// readList finds the names in a pasted list, so that the console takes the lists that ctl does.
func readList(c *call) (any, error) {
	var body struct {
		Text string `json:"text"`
	}
	if err := c.decode(&body); err != nil {
		return nil, err
	}
	if strings.TrimSpace(body.Text) == "" {
		return nil, reply.Refuse(badRequest, "the list names no feeder")
	}
	names, err := sheet.PastedList(body.Text, ListHeadings...)
	if err != nil {
		return nil, reply.Refuse(badRequest, "%v", err)
	}
	return map[string][]string{"zones": names}, nil
}
