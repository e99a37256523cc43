package control

import (
	"cmp"
	"context"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A switch with no device is closed on an answer, so none gives a leave that has lapsed. protocol/site/leave.go is the other half.

// expire takes the leave out of an answer that the network has held up, or that a request has kept while its node was silent.
func (s *Standing) expire(site *plan.Site, asked *wire.Tell) {
	closes := s.inForce || s.Position == positions[plan.Home]
	actedOn := asked.Status != nil && !asked.Formed || asked.Retract || asked.Shows && s.unheard
	if closes && actedOn && site.Transfer && !s.Driven && time.Since(s.heardAt) > staleAfter {
		s.Permitted, s.inForce, s.Limit, s.Position, s.lapsed = false, false, 0, "", true
	}
}

// ShowSwitch is Standing for a user. Whether a switch was closed on a leave that has lapsed is not known, so it has no position.
func (d *Client) ShowSwitch(ctx context.Context, site int) (Standing, error) {
	asked := time.Now()
	s, err := d.tell(ctx, site, wire.Tell{Shows: true}, func(s Standing) bool { return !s.lapsed || time.Since(asked) > staleAfter })
	if s.lapsed {
		s.Position, s.Declined = "", cmp.Or(s.Declined, "its leave to close has lapsed: give the order again")
	}
	return s, err
}

// noteHeard tells a switch's node that an order is being answered with its leave. If that is lost, readings go on calling the roll.
func (d *Client) noteHeard(ctx context.Context, site *plan.Site, s Standing) {
	if s.Driven || s.Position == "" && !s.Permitted {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), staleAfter)
		defer cancel()
		_, _ = d.tell(ctx, site.Index, wire.Tell{Heard: s.seq}, func(Standing) bool { return true })
	}()
}
