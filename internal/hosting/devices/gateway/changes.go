package gateway

import (
	"errors"
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// followedFact identifies the inverter, and its firmware, whose output has followed a change of limit.
const followedFact node.Fact = "limit_followed"

// changes is what a driver knows of whether its inverter follows a change of limit. Some firmware reads a new limit
// back, and keeps to the one that it was enabled with. A low output cannot show that, so a limit is only ever raised,
// until the output has been seen to rise with it.
type changes struct {
	// followed is the identity that has been seen to.
	followed uint64
	// shown is the limit that reads back, and enabled the highest with which that may have been enabled.
	shown, enabled float64
	// raised is when shown last rose. under is set once the output has been within enabled.
	raised time.Time
	under  bool
}

// clearly is a difference of output, as a share of WMax, that no meter or controller explains.
const clearly = float64(throttleError) / plan.FullOutput

func (s *SiteDriver) follows() bool {
	return s.device.FollowsChanges || s.changes.followed == s.trials.identity
}

// watchChanges learns from a reading, and gives it its floor.
//
// Until the output has risen with a raised limit, the agents count the higher limit. After that, which is remembered, limits fall
// too. If the output stays on the old limit, the limit is lifted and set afresh.
//
//reference:devices Inverters
func (s *SiteDriver) watchChanges(r sunspec.Reading, reading *device.SiteReading) {
	c, top := &s.changes, s.levels.site.Top()
	if s.levels.site.Control != plan.Permit || s.follows() {
		return
	}
	if reading.Level == top || c.shown == 0 || c.shown == sunspec.NoLimit {
		c.enabled, c.under = r.Limit, false
	} else if r.Limit > c.shown {
		c.raised = time.Now()
	}
	c.shown = r.Limit
	if reading.Level == top || r.WMax == 0 {
		return
	}
	output, offered := r.Output/r.WMax, r.Available/r.WMax
	c.under = c.under || output <= c.enabled+clearly
	wasRaised := c.shown > c.enabled+clearly
	sitsOnOld := math.Abs(output-c.enabled) <= clearly && (offered == 0 || offered > c.enabled+clearly)
	switch {
	case wasRaised && c.under && output > c.enabled+clearly:
		c.followed = s.trials.identity
		followed := c.followed
		s.host.Post(func(node.Time) { s.host.Memory.Set(followedFact, followed) })
	case wasRaised && sitsOnOld && time.Since(c.raised) > s.device.SiteSpec().Obey+time.Second:
		reading.Floor = top // a lift frees it, and the next limit is enabled afresh
	default:
		reading.Floor = reading.Level
	}
}

// mayChangeTo comes just before a limit is written. It refuses a fall that the inverter might not follow.
func (s *SiteDriver) mayChangeTo(limit float64) error {
	c := &s.changes
	if s.follows() || c.shown == sunspec.NoLimit {
		return nil
	}
	if limit < c.shown && !sunspec.Near(limit, c.shown) {
		return refusal{errors.New("it has not yet been seen to follow a change of limit")}
	}
	if time.Since(s.wrote) >= s.revert-time.Second { // the timer may end first, so that this write enables it afresh
		c.enabled = max(c.enabled, limit)
	}
	return nil
}
