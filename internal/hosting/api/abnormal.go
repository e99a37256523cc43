package api

import (
	"encoding/json"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
)

const abnormalPath = "/v1/abnormal"

// Feeders is a body that names some.
type Feeders struct {
	Zones []string `json:"zones"`
}

func (s *Server) declareAbnormal(c *call) (any, error) {
	zones, err := s.declared(c)
	if err != nil {
		return nil, err
	}
	return s.Client.DeclareAbnormal(c, zones, c.query.Get("id"), c.author)
}

// declared checks a declaration, and returns its zones.
func (s *Server) declared(c *call) ([]int, error) {
	var body Feeders
	switch err := c.decode(&body); {
	case err != nil:
		return nil, err
	case len(body.Zones) == 0:
		return nil, reply.Refuse(badRequest, "zones must name the feeders that are abnormal")
	case !c.query.Has("id"):
		return nil, reply.Refuse(badRequest, "give an id, such as the number of the switching order, by which to release it")
	case ledger.IsReserved(c.query.Get("id")):
		return nil, reply.Refuse(badRequest, "the id %s is kept for the hold on a zone that may have lost its log", c.query.Get("id"))
	}
	if err := CheckID(c.query.Get("id")); err != nil {
		return nil, err
	}
	return s.zonesNamed(body.Zones)
}

// declaredIn names the feeders of a declaration, if the request is one.
func declaredIn(rt route, c *call) []string {
	var body Feeders
	if rt.path == abnormalPath {
		_ = json.Unmarshal(c.body, &body) // a bad one is refused later
	}
	return body.Zones
}
