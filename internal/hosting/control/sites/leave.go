package sites

import (
	"context"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A switch with no device is closed on an answer, so none gives a leave that has lapsed. protocol/switchgear/leave.go is the other half.

// expire takes the leave out of an answer that the network has held up, or that a request has kept while its node was silent.
func (s *Standing) expire(site *plan.Site, asked *wire.Tell, now node.Time) {
	closes := s.inForce || s.Position == reply.Positions[plan.Home]
	byHand := site.Transfer && !s.Driven
	if closes && asked.Shows && byHand && now-s.heardAt > picture.StaleAfter {
		s.Permitted, s.inForce, s.Limit, s.Position, s.lapsed, s.undecided = false, false, 0, "", true, true
	}
}

// passing has the past tense of the reasons that can pass while a node still gives them.
var passing = map[node.Reason]string{
	node.Held: "the feeder or one of its relays was held", node.InAnotherMode: "the feeder was in another mode",
	node.ServingAnother: "the feeder was serving another switch", node.InLocalControl: "a relay of the feeder was in local control",
	node.Bypassed: "a relay was bypassed", node.WouldReclose: "the feeder was not in fast trip", node.Islanded: "the feeder had an island",
	node.CutOff: "the feeder's section was open", node.Abnormal: "the feeder was declared abnormal",
}

func (d *Client) noLongerDeclines(ctx context.Context, site *plan.Site, declined node.Declined) bool {
	z := d.watcher.Zones[declined.Zone]
	read := d.watcher.LookFirst(ctx, z)
	d.watcher.Lock()
	defer d.watcher.Unlock()
	return z.State(time.Now(), read) != picture.Live || z.ViewOf(site).Declines != declined.Reason
}

// ShowSwitch is Standing for a user. Whether a switch was closed on a leave that has lapsed is not known, so it has no position.
// Once the node has answered, its feeders have half of the wait that is left, or staleAfter, to confirm the leave.
func (d *Client) ShowSwitch(ctx context.Context, site int) (Standing, error) {
	patience := sync.OnceValue(func() time.Time {
		deadline, _ := ctx.Deadline()
		return time.Now().Add(max(picture.StaleAfter, time.Until(deadline)/2))
	})
	s, err := d.tell(ctx, site, wire.Tell{Shows: true}, func(s Standing) bool { return !s.undecided || time.Now().After(patience()) })
	if was, passes := passing[s.declined.Reason]; passes && d.noLongerDeclines(ctx, &d.plan.Sites[site], s.declined) {
		s.Declined = d.plan.Zones[s.declined.Zone].Name + ": " + was + " at the time"
	}
	if s.lapsed {
		counts := "withdrawn"
		if s.Connected {
			counts = "in force"
		}
		s.Position, s.Doubt = "", "it counts as "+counts+", but its feeders do not confirm now that it may close. If it is open, do not close it"
	}
	return s, err
}
