package api

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
)

// Order is the body that gives a standing order. At and Until are times with their zones.
type Order struct {
	Mode
	At    *string `json:"at,omitempty"`
	Until *string `json:"until,omitempty"`
	// ForRollout makes it a waiver.
	ForRollout bool `json:"for_rollout,omitempty"`
}

// Proposal is the body of a preview. Without an ID, it is of an order that does not stand.
type Proposal struct {
	Order
	ID *string `json:"id,omitempty"`
}

func (s *Server) standingRequest(c *call, id string, body Order) (dispatch.ModeRequest, error) {
	r, err := c.timedRequest(id, body)
	if err == nil && body.ForRollout {
		err = s.waive(&r)
	}
	return r, err
}

func (c *call) timedRequest(id string, body Order) (dispatch.ModeRequest, error) {
	r, err := c.modeRequest(body.Mode)
	r.ID = id
	if err == nil {
		err = CheckID(id)
	}
	if err == nil && body.At != nil && r.DespiteHolds {
		err = reply.Refuse(badRequest, "an order with at cannot have %s, since nobody knows which holds will stand then", despiteHolds)
	}
	if err == nil && body.At != nil {
		r.From, err = parseTime("at", *body.At)
	}
	if err != nil || body.Until == nil {
		return r, err
	}
	r.Until, err = parseTime("until", *body.Until)
	switch now := time.Now(); {
	case err != nil:
	case !r.Until.After(now):
		err = reply.Refuse(badRequest, "until has passed: it is now %s", now.UTC().Format(time.RFC3339))
	case !r.Until.After(r.From):
		err = reply.Refuse(badRequest, "until must come after at")
	}
	return r, err
}

func (s *Server) giveOrder(c *call) (any, error) {
	var body Order
	if err := c.decode(&body); err != nil {
		return nil, err
	}
	request, err := s.standingRequest(c, c.name, body)
	if err != nil {
		return nil, err
	}
	return s.Client.Standing.GiveOrder(c, request)
}

func (s *Server) previewProposal(c *call) (any, error) {
	var body Proposal
	if err := c.decode(&body); err != nil {
		return nil, err
	}
	request, err := c.modeRequest(body.Mode)
	if body.ID != nil {
		request, err = s.standingRequest(c, *body.ID, body.Order)
	} else if body.At != nil || body.Until != nil || body.ForRollout {
		err = reply.Refuse(badRequest, "only an order with an id can have at or until, or be for a rollout")
	}
	if err != nil {
		return nil, err
	}
	return s.previewOf(c, request)
}

func (s *Server) cancelOrder(c *call) (any, error) {
	anyones, err := c.flag("anyones")
	request := standing.CancelRequest{ID: c.name, Author: c.author, Anyones: anyones, May: c.mayActIn}
	if err == nil {
		request.DespiteHolds, err = c.flag(despiteHolds)
	}
	if err == nil && c.query.Has("given_at") {
		request.GivenAt, err = c.time("given_at")
	}
	if err != nil {
		return nil, err
	}
	return s.Client.Standing.CancelOrder(c, request)
}

func (s *Server) orders(c *call) (any, error) {
	unmet, err := c.flag("unmet")
	if err != nil {
		return nil, err
	}
	return shared(s, c, func(ctx context.Context) standing.StandingOrders {
		all := s.Client.Standing.Orders(ctx)
		all.Orders = slices.DeleteFunc(all.Orders, func(o standing.StandingOrder) bool { return unmet && len(o.Unmet) == 0 })
		return all
	})
}
