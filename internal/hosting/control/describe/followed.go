package describe

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// followedNotices has an alarm for a held feeder that has left a mode which limits reclosing, since a switch had moved already.
func followedNotices(z *picture.Zone) []reply.Notice {
	if z.View == nil || z.Served() < 0 || len(z.Crews()) == 0 {
		return nil
	}
	ordered, goal := z.View.Modes.Ordered, z.Goal()
	if goal == ordered || !leader.RestoresReclosing(z.Plan, ordered, z.Plan.Base(goal)) {
		return nil
	}
	text := fmt.Sprintf("it follows %s out of %s, and MAY RECLOSE, though it is held by %s", z.Plan.Sites[z.Served()].Name, z.Plan.OrderOf(ordered), NameCrews(z))
	return []reply.Notice{{Severity: "alarm", Text: text}}
}
