package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// attempt is the leader's tries to get a relay onto one group. They slow down while they fail.
type attempt struct {
	group plan.Group
	// number is that of the oldest grant of the group that is unanswered, or 0.
	number uint64
	// failed is set once an answer has shown no move and no reason. waited is the time left between tries since.
	failed bool
	waited time.Duration
}

func (a *attempt) granted(group plan.Group, number uint64) {
	if group != a.group {
		*a = attempt{group: group}
	}
	if a.number == 0 {
		a.number = number
	}
}

// takes is how long to leave a grant before repeating it. A write that keeps failing keeps the node busy for its bound, with a reading on each side.
// On the ladder there is no such wait, since a lease may hang on the repeat. Only a repeat shows that a slow relay's link is up.
func (a *attempt) takes(planned *plan.Relay, betweenModes bool) time.Duration {
	if a.waited == 0 || !betweenModes {
		return 0
	}
	return 3 * min(planned.WriteBound, peer.QuickWrite)
}

// answered takes in a report, and returns how long to leave the relay if it shows another failure. It need not answer
// the newest grant: a write that takes W to fail is overtaken by its own repeats.
func (a *attempt) answered(report *wire.RelayReport, least time.Duration) time.Duration {
	switch {
	case report.Group == a.group || report.Busy:
		*a = attempt{}
	case a.number == 0 || report.Answered < a.number:
	case !a.failed:
		a.number, a.failed = 0, true // the report that it was busy may have been lost or overtaken
	default:
		wait := max(least, node.RetryAfter(a.waited))
		a.number, a.waited = 0, a.waited+wait
		return wait
	}
	return 0
}
