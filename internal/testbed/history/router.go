package history

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Router finds the streams in which a record belongs.
type Router struct {
	plan   *plan.Plan
	partOf []int
	parts  int
}

// NewRouter returns a router for the parts of a header.
func NewRouter(p *plan.Plan, parts [][]int) *Router {
	r := &Router{plan: p, partOf: make([]int, len(p.Zones)), parts: len(parts)}
	for part, zones := range parts {
		for _, z := range zones {
			r.partOf[z] = part
		}
	}
	return r
}

// PartOf returns a node's part, or an error if the plan has no such node. A node that
// belongs to no zone is in part 0.
func (r *Router) PartOf(id node.ID) (int, error) {
	switch id.Role() {
	case node.RoleOperator:
		return 0, nil
	case node.RoleSite:
		if id.Index() < len(r.plan.Sites) {
			if zones := r.plan.Sites[id.Index()].Zones; len(zones) > 0 {
				return r.partOf[zones[0]], nil
			}
			return 0, nil
		}
	default:
		if id.Zone() < len(r.partOf) {
			return r.partOf[id.Zone()], nil
		}
	}
	return 0, fmt.Errorf("the plan has no node %s", id)
}

// Route calls deliver for each stream that gets the record. A failure goes only to its
// targets' streams, each time with the targets that are there.
func (r *Router) Route(rec *Record, deliver func(part int, rec *Record)) error {
	switch {
	case rec.Node != 0:
		part, err := r.PartOf(rec.Node)
		if err != nil {
			return err
		}
		deliver(part, rec)
	case rec.Kind == Begun || rec.Kind == Ordered || rec.Kind == Declined || rec.Kind == Load || rec.Kind == Fault || rec.Kind == Currents || rec.Kind == Cleared:
		if rec.Zone < 0 || rec.Zone >= len(r.partOf) {
			return fmt.Errorf("the plan has no zone %d", rec.Zone)
		}
		deliver(r.partOf[rec.Zone], rec)
	case rec.Kind == Spent:
		deliver(0, rec)
	case rec.Failure != nil && len(rec.Failure.Nodes) > 0:
		return r.routeFailure(rec, deliver)
	default:
		for part := range r.parts {
			deliver(part, rec)
		}
	}
	return nil
}

func (r *Router) routeFailure(rec *Record, deliver func(int, *Record)) error {
	targets := make([][]node.ID, r.parts)
	for _, id := range rec.Failure.Nodes {
		part, err := r.PartOf(id)
		if err != nil {
			return err
		}
		targets[part] = append(targets[part], id)
	}
	for part, nodes := range targets {
		if len(nodes) > 0 {
			share, failure := *rec, *rec.Failure
			share.Failure, failure.Nodes = &failure, slices.Clip(nodes)
			deliver(part, &share)
		}
	}
	return nil
}
