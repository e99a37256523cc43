package api

import (
	"bytes"
	"context"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

const csvType = "text/csv; charset=utf-8"

func (s *Server) unprotectedLines(c *call) (control.Unprotected, error) {
	id := c.query.Get("id")
	if err := CheckID(id); err != nil && c.query.Has("id") {
		return control.Unprotected{}, err
	}
	recent, err := c.flag("recent")
	if err != nil {
		return control.Unprotected{}, err
	}
	all, err := shared(s, c, func(ctx context.Context) control.Unprotected { return s.Client.Unprotected(ctx, id, recent) })
	// An empty list would pass for good news.
	if err == nil && id != "" && all.Ordered == 0 {
		err = reply.Refuse(reply.NotFound, "no feeder that is heard is under a standing order %s for a day of fire risk, or it has ended or has yet to start", id)
	}
	return all, err
}

func (s *Server) unprotected(c *call) (any, error) { return s.unprotectedLines(c) }

func (s *Server) exportUnprotected(c *call) (any, error) {
	all, err := s.unprotectedLines(c)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	table := sheet.NewWriter(&text, "feeder", "relay", "km", "beyond_km", "slow", "recloses", "trouble", "why")
	yes := map[bool]string{true: "yes", false: "no"}
	for _, z := range all.Zones {
		for _, section := range z.Sections {
			table.Row(z.Zone, section.Relay, section.Km, section.BeyondKm, yes[section.Slow], yes[section.Recloses], section.Trouble, z.Why)
		}
	}
	for _, name := range all.Unknown {
		table.Row(name, "", "", "", "", "", "", "no leader answers or its log was lost, so it is not known whether it is under an order")
	}
	for _, name := range all.NoFastTrip {
		table.Row(name, "", "", "", "", "", "", "it has fire risk and no fast trip, so an order with no id leaves it out")
	}
	err = table.Flush()
	return document(csvType, text.Bytes()), err
}
