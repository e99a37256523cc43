package api

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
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

// barred says why each of some zones cannot follow an order for a mode now.
func (s *Server) barred(r dispatch.ModeRequest) (map[string]string, error) {
	why := map[string]string{}
	return why, s.unlessUnderWay(func(g *ready.Gate) error {
		for _, zone := range s.Client.Plan.Zones {
			number, takes := zone.Takes(r.Mode)
			asked := takes && number > 0 && (r.Zones == nil || slices.Contains(r.Zones, zone.Name))
			stillFree := g.Needs == ready.Withdrawn && g.Keeps(zone.Name, r.Mode)
			if asked && g.Concerns(zone.Index) && !stillFree {
				why[zone.Name] = zone.Name + " must stay as it is while its plan is changed: " + orAbandon + ". An order with an id waits for that"
			}
		}
		return nil
	})
}

// waive makes an order a waiver, for the change of plan that the folder has. It takes no feeder out of a mode for fire that it may keep.
func (s *Server) waive(r *dispatch.ModeRequest) error {
	timed := !r.From.IsZero() || !r.Until.IsZero()
	if r.Mode != plan.Normal || r.Zones == nil || timed {
		return reply.Refuse(badRequest, "an order for a rollout is for normal, names its feeders, and has neither at nor until")
	}
	gate, err := s.readGate()
	if errors.Is(err, fs.ErrNotExist) || err == nil && gate.Turn <= s.turn {
		return reply.Refuse(reply.ModeRefused, "this API's folder shows no change of plan to come: begin one, and copy the folder")
	} else if err != nil {
		return err
	}
	zones, err := s.zonesNamed(r.Zones)
	for _, zone := range zones {
		switch name, ordered := s.Client.Plan.Zones[zone].Name, s.Client.Watcher.OrderedMode(zone); {
		case !gate.Concerns(zone):
			return reply.Refuse(reply.ModeRefused, "the change of plan does not concern %s: leave it out", name)
		case gate.StaysForFire(name, ordered):
			return reply.Refuse(reply.ModeRefused, "%s may stay in %s through the change of plan: leave it out", name, ordered)
		}
	}
	r.Turn, r.Change = gate.Turn, gate.Change()
	return err
}

// awaits reports whether the folder has the change of plan that a waiver is for. One that cannot be read may.
func (s *Server) awaits(waiver wire.Terms) bool {
	gate, err := s.readGate()
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	outside := func(zone int) bool { return !gate.Concerns(zone) }
	same := gate.Turn == waiver.Turn && gate.Change() == waiver.Change
	return same && !slices.ContainsFunc(slices.Collect(waiver.Zones.All()), outside)
}

func (s *Server) mayBypass(relay node.ID) error {
	return s.unlessUnderWay(func(g *ready.Gate) error {
		if g.Concerns(relay.Zone()) {
			return reply.Refuse(reply.BypassRefused, "the plan of %s is being changed: %s", s.Client.Plan.Zones[relay.Zone()].Name, orAbandon)
		}
		return nil
	})
}

func (s *Server) mayTransfer(site int) error {
	return s.unlessUnderWay(func(g *ready.Gate) error {
		if id := node.Site(site); slices.Contains(g.Withdrawn, id) || slices.Contains(g.Home, id) {
			return reply.Refuse(reply.TransferRefused, "%s must not be in force while the plan is changed: %s", s.Client.Plan.Sites[site].Name, orAbandon)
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
			return reply.Refuse(reply.NotGoverned, "a change of plan is taking it out of its feeder, and a hold could not follow: hold the feeder instead")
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
