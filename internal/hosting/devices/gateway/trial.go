package gateway

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// testedFact identifies the inverter, and its firmware, whose revert timer has passed its test, and so runs out though it is read.
const testedFact node.Fact = "timer_ends_under_reads"

// limitedFact is what earlier releases stored for their test, which a timer that reads restart could pass.
const limitedFact node.Fact = "timer_tested"

// The wait after a failed trial grows fourfold between these.
const shortestRetrial, longestRetrial = time.Second, time.Hour

// trials is what a driver knows of its inverter's revert timer.
type trials struct {
	// passed is the identity that last passed, and identity that of the inverter, or 0 until it has been read.
	passed, identity uint64
	// since is when that was first read.
	since time.Time
	// level is the last that a trial stood in the way of. due is set until that trial starts, and running while it runs.
	level        plan.Level
	due, running bool
	// heard is when a leader last asked for a limit, on the node's clock.
	heard node.Time
	// fault is why the last one failed. There is no other before next.
	fault error
	next  time.Time
	pause time.Duration
}

// inherits reports whether the inverter is under a limit whose timer is untested, and on which a promise may still rest.
// That limit is kept up to date, but no write counts, so no new promise is made.
func (s *SiteDriver) inherits(r device.SiteReading) bool {
	return !s.trials.running && r.Level < s.levels.site.Top() && time.Since(s.trials.since) <= outlasted
}

// tested reports whether the timer has passed, here or by the profile's word.
func (s *SiteDriver) tested() bool {
	return s.device.TimersTested && s.device.onlyWritesRestart() || s.trials.passed == s.trials.identity
}

// untested refuses a limit until the timer has passed.
func (s *SiteDriver) untested(level plan.Level) error {
	t := &s.trials
	switch t.level = level; {
	case t.running:
	case s.tested():
		return nil
	case s.inherits(*s.told):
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
func (s *SiteDriver) identify() {
	text := s.inverter.Identity()
	sum := fnv.New64a()
	if fmt.Fprint(sum, s.device.Place(), text); text == nil {
		fmt.Fprint(sum, s.started)
	}
	if identity := sum.Sum64() | 1; identity != s.trials.identity {
		s.trials = trials{passed: s.trials.passed, identity: identity, since: time.Now()}
	}
}

// try tests the timer, and goes on reading for the node meanwhile. Once the timer has been seen to lift a limit, the
// rest of the test uses the one that the node wants. No promise rests on that until it is over.
func (s *SiteDriver) try(ctx context.Context) error {
	t, top := &s.trials, s.levels.site.Top()
	t.due, t.running = false, true
	defer func() { t.running, s.levels.untidy, s.wrote = false, true, time.Now() }()
	trial := sunspec.Trial{Inverter: s.inverter, Gap: s.pacer.gap, Obey: s.device.SiteSpec().Obey, Wait: func(until time.Time, quiet bool) error {
		if quiet {
			return s.pacer.waitUntil(until)
		}
		return s.attend(ctx, until)
	}}
	trial.Left = func() time.Duration { return t.heard + sunspec.LongestRevert - s.host.Now() } // for P6
	var err error
	if s.told.Level < top || s.levels.stray {
		if err = s.lift(); err == nil && s.told.Local {
			err = sunspec.ErrSpoiled
		}
	}
	if s.levels.expect(s.inverter.Slightest(), top); err == nil {
		err = trial.Lifts()
	}
	level := t.level
	if err == nil {
		limit := s.levels.expect(min(s.levels.limit(level, s.inverter), s.inverter.Slightest()), top)
		if err = trial.Restarts(limit); err == nil {
			s.levels.expect(limit, level)
			t.passed, t.fault = t.identity, nil
			passed := t.passed
			s.host.Post(func(node.Time) { s.host.Memory.Set(testedFact, passed) })
			return nil
		}
	}
	switch err = s.ownWrite(err); {
	case errors.Is(err, errResting):
		return nil
	case errors.Is(err, sunspec.ErrNoRevert):
		t.fault = err
		s.log.Error("the inverter is never limited", "because", t.fault)
		return s.lift()
	}
	t.pause = min(max(shortestRetrial, 4*t.pause), longestRetrial)
	t.fault, t.next = err, time.Now().Add(t.pause)
	s.log.Warn("the inverter is not limited yet", "because", err, "next_test_in", t.pause.String())
	if errors.Is(err, sunspec.ErrSpoiled) || errors.Is(err, sunspec.ErrUnproven) || errors.Is(err, sunspec.ErrUntouched) {
		return nil
	}
	return err
}
