package api

import (
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Position is the body that gives a hand-operated tie's.
type Position struct {
	// Position is home, for its normal one, or away.
	Position string `json:"position"`
}

func (s *Server) ties(c *call) (any, error) { return shared(s, c, s.Client.Sites.Awaited) }

func (s *Server) position(c *call, site int) (any, error) {
	var body Position
	if err := c.decode(&body); err != nil {
		return nil, err
	}
	away := body.Position == reply.Positions[plan.Away]
	if !away && body.Position != reply.Positions[plan.Home] {
		return nil, reply.Refuse(badRequest, "position must be home, if its switches are in their normal position, or away if its tie is closed")
	}
	if err := s.Client.Sites.CheckPosition(c, site, away); err != nil {
		return nil, err
	}
	if !away {
		return s.Client.Sites.ReportHome(c, site, c.author)
	}
	return s.Client.Sites.ReportAway(c, site, s.mayTransfer, s.changing, c.author)
}
