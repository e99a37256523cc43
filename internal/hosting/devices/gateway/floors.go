package gateway

import (
	"errors"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// brokeFact identifies the inverter, and its firmware, that has given more than its limit.
const brokeFact node.Fact = "limit_broken"

const retidyAfter = 2 * time.Minute

// floors is what keeps a driver from counting on a low limit, though that reads back.
type floors struct {
	// broke is the identity that has broken a limit.
	broke uint64
	// limit has read back, with no gap, since a time. obeyed is set once the output has been within it.
	limit  float64
	since  time.Time
	obeyed bool
	// held has, for each level, the writes of it that a converter may be holding.
	held map[plan.Level]device.Held
	// inherited is set once that has the earlier lives' too.
	inherited bool
	// untidied is when a tidying last failed to show. The next waits, or its floor would never end.
	untidied time.Time
}

// watchBreach follows each reading. The output is read before the controls, so it is judged by the limit of the reading before.
//
// An inverter that gives 5% of `WMax` more than a limit, `switch_ms` after that has read back, counts at nameplate until its
// firmware or serial number changes, or its gateway's folder is emptied. Without `direct` the values may be old, so the limit must
// be the last written and unexpired, and have been obeyed or have stood for 10 s more.
//
//reference:devices Inverters
func (s *SiteDriver) watchBreach(r sunspec.Reading, reading device.SiteReading, lastRead time.Time) {
	f := &s.floors
	mayHaveEnded := !s.device.Direct && (!s.inverter.IsLast(r.Limit) || time.Since(s.wrote) >= r.Lasts-time.Second)
	if r.Limit != f.limit || s.told == nil || reading.Level == s.levels.site.Top() || mayHaveEnded {
		f.limit, f.since, f.obeyed = r.Limit, time.Now(), false
		return
	}
	overdue, over := lastRead.Sub(f.since)-s.device.SiteSpec().Obey, r.Output > (r.Limit+clearly)*r.WMax
	if overdue <= 0 {
		return
	}
	f.obeyed = f.obeyed || !over
	current := s.device.Direct || f.obeyed || overdue > longestStill
	if identity := s.trials.identity; over && current && f.broke != identity {
		f.broke = identity
		s.log.Error("the inverter is never limited", "because", "it has given more than its limit")
		s.host.Post(func(node.Time) { s.host.Memory.Set(brokeFact, identity) })
	}
}

// mayLandLate takes in a write that was sent, and was not both accepted and shown.
//
// Without `direct`, a limit that is refused, unanswered or not shown may land for 30 s. No lower one is counted on meanwhile.
//
//reference:devices Inverters
func (s *SiteDriver) mayLandLate(level plan.Level) {
	if held := s.floors.held[level]; !s.device.Direct {
		held.Sent(s.host.Now())
		s.floors.held[level] = held
	}
}

// ownWrite passes on the result of a tidying or a trial. Any of their writes could end a later limit.
func (s *SiteDriver) ownWrite(err error) error {
	if err != nil && !errors.Is(err, sunspec.ErrUnsent) {
		s.mayLandLate(s.levels.site.Top())
	}
	return err
}

// tidied takes the reading after a write that clears the revert time. One that does not show may be held.
func (s *SiteDriver) tidied(r sunspec.Reading, err error) error {
	if err == nil && s.inverter.CanWrite() == nil && s.inverter.HasTimeLeft() && !s.device.Direct {
		s.mayLandLate(s.levels.site.Top())
		s.floors.untidied = time.Now()
	}
	return s.ownWrite(s.take(r, err))
}

// worthTidying reports whether a try at clearing the revert time is worth the wait that may follow it.
func (s *SiteDriver) worthTidying() bool {
	return s.device.Direct || !s.inverter.Habits().KeepsTime && time.Since(s.floors.untidied) > retidyAfter
}

// inheritHeld follows the first reading. No disk is sure to have the last life's last write, so that may be any.
//
// Without `direct`, a gateway that restarts counts on no limit for 30 s.
//
//reference:devices Inverters
func (s *SiteDriver) inheritHeld() {
	if !s.floors.inherited && !s.levels.first && s.levels.site.Control == plan.Permit {
		s.mayLandLate(s.levels.site.Top())
	}
	s.floors.inherited = s.floors.inherited || s.levels.known || !s.levels.first
}

// floor is the lowest level to which the inverter can be relied on to keep.
func (s *SiteDriver) floor() (floor plan.Level) {
	if s.floors.broke == s.trials.identity && s.levels.site.Control == plan.Permit {
		return s.levels.site.Top()
	}
	for level, held := range s.floors.held {
		if s.host.Now() < held.Until() {
			floor = max(floor, level)
		}
	}
	return floor
}
