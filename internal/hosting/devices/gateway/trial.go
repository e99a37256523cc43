package gateway

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// testedFact identifies the inverter, and its firmware, whose revert timer has passed its test.
const testedFact node.Fact = "timer_tested"

// The wait after a failed trial grows fourfold between these.
const shortestRetrial, longestRetrial = time.Second, time.Hour

// trials is what a driver knows of its inverter's revert timer.
type trials struct {
	// passed is the identity that last passed, and identity that of the inverter, or 0 until it has been read.
	passed, identity uint64
	// level is the last that a trial stood in the way of. due is set until that trial starts, and running while it runs.
	level        plan.Level
	due, running bool
	// fault is why the last one failed. There is no other before next.
	fault error
	next  time.Time
	pause time.Duration
}

// untested refuses a limit until the timer has passed. One that already holds the inverter back is left
// alone, since a promise rests on it.
func (s *SiteDriver) untested(level plan.Level) error {
	t := &s.trials
	switch t.level = level; {
	case t.running:
	case s.device.TimersTested || t.passed == t.identity || s.told.Level < s.levels.site.Top():
		return nil
	case errors.Is(t.fault, sunspec.ErrNoRevert):
		return refusal{fmt.Errorf(`%w: plan the site with control = "nameplate"`, t.fault)}
	case time.Now().Before(t.next):
		return refusal{t.fault}
	default:
		t.due = true
	}
	return refusal{errors.New("it waits for a test of the inverter's revert timer")}
}

// identify follows a discovery. An inverter that does not say what it is gets an identity for this life alone.
func (s *SiteDriver) identify(inverter *sunspec.Inverter) error {
	if s.levels.site.Control != plan.Permit || s.device.TimersTested {
		return nil
	}
	text, err := inverter.Identity()
	if err != nil {
		return err
	}
	sum := fnv.New64a()
	if fmt.Fprint(sum, s.device.Place(), text); text == nil {
		fmt.Fprint(sum, s.started)
	}
	s.trials.identity = sum.Sum64() | 1
	return nil
}

// try tests the timer, and goes on reading for the node meanwhile. Once the timer has been seen to lift a limit, the
// rest of the test uses the one that the node wants. No promise rests on that until it is over.
func (s *SiteDriver) try(ctx context.Context) error {
	t, top := &s.trials, s.levels.site.Top()
	t.due, t.running = false, true
	defer func() { t.running, s.untidy, s.wrote = false, true, time.Now() }()
	trial := sunspec.Trial{Inverter: s.inverter, Gap: s.pacer.gap, Obey: s.device.SiteSpec().Obey, Wait: func(until time.Time, quiet bool) error {
		if quiet {
			return s.pacer.waitUntil(until)
		}
		return s.attend(ctx, until)
	}}
	s.levels.note(s.inverter.Slightest(), top)
	err := trial.Lifts()
	level := t.level
	if err == nil {
		limit := s.levels.note(min(s.levels.limit(level, s.inverter), s.inverter.Slightest()), top)
		if err = trial.Restarts(limit); err == nil {
			s.levels.note(limit, level)
			t.passed, t.fault = t.identity, nil
			passed := t.passed
			s.host.Post(func(node.Time) { s.host.Memory.Set(testedFact, passed) })
			return nil
		}
	}
	switch {
	case errors.Is(err, errResting):
		return nil
	case errors.Is(err, sunspec.ErrNoRevert):
		t.fault = err
		_, err = s.inverter.Restrict(s.levels.note(sunspec.NoLimit, top), 0)
		s.log.Error("the inverter is never limited", "because", t.fault)
		return err
	}
	t.pause = min(max(shortestRetrial, 4*t.pause), longestRetrial)
	t.fault, t.next = err, time.Now().Add(t.pause)
	s.log.Warn("the inverter is not limited yet", "because", err, "next_test_in", t.pause.String())
	if errors.Is(err, sunspec.ErrSpoiled) || errors.Is(err, sunspec.ErrUnproven) || errors.Is(err, sunspec.ErrUntouched) {
		return nil
	}
	return err
}
