package api

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// From a rollout's first step until the API has the new plan, it refuses the orders that the later steps cannot bear.

const orAbandon = "finish the rollout, or give epochrelay rollout abandon and copy the folders"

// unlessUnderWay returns what objects makes of a rollout that is that far.
func (s *Server) unlessUnderWay(objects func(*ready.Gate) error) error {
	switch gate, err := s.readGate(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case gate.Step > 1 && gate.Needs != ready.Restarted:
		return objects(gate)
	}
	return nil
}

// barred lists the zones that may not be given an order for a mode.
func (s *Server) barred(r control.ModeRequest) (names []string, err error) {
	err = s.unlessUnderWay(func(g *ready.Gate) error {
		for _, zone := range s.Client.Plan.Zones {
			number, takes := zone.Takes(r.Mode)
			if takes && number > 0 && g.Concerns(zone.Index) && (r.Zones == nil || slices.Contains(r.Zones, zone.Name)) {
				names = append(names, zone.Name)
			}
		}
		return nil
	})
	return names, err
}

const staysNormal = "must stay in normal while its plan is changed: leave it out, " + orAbandon

func (s *Server) mayOrder(r control.ModeRequest) error {
	names, err := s.barred(r)
	if len(names) > 0 {
		return control.Refuse(control.ModeRefused, "%s %s", names[0], staysNormal)
	}
	return err
}

func (s *Server) mayBypass(relay node.ID) error {
	return s.unlessUnderWay(func(g *ready.Gate) error {
		if g.Concerns(relay.Zone()) {
			return control.Refuse(control.BypassRefused, "the plan of %s is being changed: %s", s.Client.Plan.Zones[relay.Zone()].Name, orAbandon)
		}
		return nil
	})
}

func (s *Server) mayTransfer(site int) error {
	return s.unlessUnderWay(func(g *ready.Gate) error {
		if id := node.Site(site); slices.Contains(g.Withdrawn, id) || slices.Contains(g.Home, id) {
			return control.Refuse(control.TransferRefused, "%s must not be in force while the plan is changed: %s", s.Client.Plan.Sites[site].Name, orAbandon)
		}
		return nil
	})
}

// changing reports whether a change of plan has taken a step in a zone.
func (s *Server) changing(zone int) (is bool) {
	_ = s.unlessUnderWay(func(g *ready.Gate) error { // mayTransfer has refused on any error
		is = g.Concerns(zone)
		return nil
	})
	return is
}

func (s *Server) mayHold(id node.ID) error {
	return s.unlessUnderWay(func(g *ready.Gate) error {
		if g.Leaves(id) {
			return control.Refuse(control.NotGoverned, "a change of plan is taking it out of its feeder, and a hold could not follow: hold the feeder instead")
		}
		return nil
	})
}

func (s *Server) holdRelay(ctx context.Context, relay node.ID, order control.HoldOrder) (control.Holding, error) {
	if err := s.mayHold(relay); err != nil {
		return control.Holding{}, err
	}
	return s.Client.HoldRelay(ctx, relay, order)
}

func (s *Server) holdSite(ctx context.Context, site int, order control.HoldOrder) (control.Holding, error) {
	if err := s.mayHold(node.Site(site)); err != nil {
		return control.Holding{}, err
	}
	return s.Client.HoldSite(ctx, site, order)
}
