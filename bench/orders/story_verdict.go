package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Each API is read so often. Reading a large utility costs more than an idle one does, so that is done less while its cost is counted.
const watchEvery, calmlyEvery = 500 * time.Millisecond, 5 * time.Second

// planFrom is a plan, and when the relays came to hold it.
type planFrom struct {
	from time.Time
	*plan.Plan
}

func (s *story) planAt(at time.Time) *plan.Plan {
	last := len(s.plans) - 1
	for last > 0 && s.plans[last].from.After(at) {
		last--
	}
	return s.plans[last].Plan
}

// claim is an API's showing a feeder as protected. It speaks of a time from the request to the answer. Only one that is not live
// speaks of earlier, by the age that it states.
type claim struct {
	feeder   int
	from, to time.Time
	// The rest is what the answer said, to explain one that is wrong.
	state, mode  string
	ageS, delayS float64
	epoch        uint64
}

func claimOf(z *describe.Summary, asked, answered time.Time) claim {
	c := claim{z.Number, asked, answered, z.State, *cmp.Or(z.Mode, new(unknown)), z.AgeS, z.DelayS, *cmp.Or(z.Epoch, new(uint64))}
	if z.State != picture.Live {
		c.from = asked.Add(-time.Duration(z.AgeS * float64(time.Second)))
	}
	return c
}

// watching reads every API, as a console would, while the days are played.
func (s *story) watching(ctx context.Context, days func() error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var watchers sync.WaitGroup
	claims := make([][]claim, s.apis)
	for m := range s.apis {
		client, err := s.client(s.addressOf(m))
		if err != nil {
			return err
		}
		watchers.Go(func() { claims[m] = s.watch(ctx, client) })
	}
	s.began, s.plans = time.Now().Truncate(time.Millisecond), []planFrom{{Plan: s.plan}}
	err := days()
	stop()
	watchers.Wait()
	s.ended, s.claims = time.Now().Truncate(time.Millisecond), slices.Concat(claims...)
	return err
}

func (s *story) watch(ctx context.Context, client *api.Client) (claims []claim) {
	var asked time.Time
	for sleep(ctx, watchEvery) == nil {
		if s.calm.Load() && time.Since(asked) < calmlyEvery {
			continue
		}
		asked = time.Now()
		zones, _ := zonesOf(ctx, client) // a lost API shows nothing
		answered := time.Now()
		for i := range zones {
			if z := &zones[i]; showsProtected(z) {
				claims = append(claims, claimOf(z, asked, answered))
			}
		}
	}
	return claims
}

func showsProtected(z *describe.Summary) bool {
	met := slices.ContainsFunc(z.Orders, func(o describe.ZoneOrder) bool { return o.Mode == plan.FastTrip && o.State == describe.OrderMet })
	return met || z.Mode != nil && *z.Mode == plan.FastTrip
}

func (s *story) askHistory(ctx context.Context) error {
	asked := time.Now()
	err := s.saveHistory(ctx, s.began, s.ended)
	s.note("ctl history of these %.0f s took %.1f s.", s.ended.Sub(s.began).Seconds(), time.Since(asked).Seconds())
	return err
}

// judge holds all that the APIs have said against the emulators' logs.
func (s *story) judge() error {
	logs, unread := s.readLogs()
	periods, err := s.readHistory()
	if err := errors.Join(unread, err); err != nil {
		return err
	}
	claims, history := s.wrongClaims(logs), s.wrongPeriods(logs, periods)
	shares := map[string]float64{}
	for i := range periods {
		p := &periods[i]
		shares[p.achieved] += 100 * p.to.Sub(p.from).Seconds() / s.ended.Sub(s.began).Seconds() / float64(s.feeders)
	}
	s.note("Periods: %d, wrong: %d. Of the time, %.1f%% is fast-trip, %.1f%% changing and %.1f%% in doubt.", len(periods), len(history), shares[plan.FastTrip], shares[changing], shares[unknown])
	s.note("Shown as protected: %d times, wrongly: %d.", len(s.claims), len(claims))
	for _, wrong := range claims {
		s.note("%v.", wrong)
	}
	if len(s.claims) == 0 || shares[plan.FastTrip] == 0 {
		return errors.New("no feeder was ever shown in fast trip")
	}
	return errors.Join(firstOf(claims), firstOf(history))
}

// errWrong marks a broken promise, as against a run that failed.
var errWrong = errors.New("the answer is wrong")

// firstOf gives the first few of some wrong answers, or nil.
func firstOf(wrong []error) error {
	const shown = 2
	if len(wrong) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %w", errWrong, errors.Join(wrong[:min(shown, len(wrong))]...))
}

func clock(at time.Time) string { return at.UTC().Format("15:04:05.000") }

func (s *story) wrongClaims(logs deviceLogs) (wrong []error) {
	for _, c := range s.claims {
		if zone := s.planAt(c.to).Zones[c.feeder]; !logs.had(zone, plan.FastTrip, c.from, c.to) {
			wrong = append(wrong, fmt.Errorf("%s was wrongly shown as protected from %s to %s: %s and %s in epoch %d, with an age_s of %g and a delay_s of %g",
				zone.Name, clock(c.from), clock(c.to), c.state, c.mode, c.epoch, c.ageS, c.delayS))
		}
	}
	return wrong
}

func (s *story) wrongPeriods(logs deviceLogs, periods []period) (wrong []error) {
	covered := map[string]time.Duration{}
	for i := range periods {
		p := &periods[i]
		err := errors.Join(s.checkAchieved(logs, p), checkExceptions(logs, p), s.checkOrdered(p))
		if !p.from.Equal(s.began.Add(covered[p.feeder])) {
			err = errors.New("the period before does not end there")
		}
		covered[p.feeder] = p.to.Sub(s.began)
		if err != nil {
			wrong = append(wrong, fmt.Errorf("the history has %s %s from %s to %s, but %w", p.feeder, p.achieved, clock(p.from), clock(p.to), err))
		}
	}
	for _, zone := range s.plan.Zones {
		if covered[zone.Name] != s.ended.Sub(s.began) {
			wrong = append(wrong, fmt.Errorf("the history of %s does not reach the end", zone.Name))
		}
	}
	return wrong
}

var (
	blame      = regexp.MustCompile(`misused|edited|not signed`)
	otherGroup = regexp.MustCompile(`(\S+) was on group (\d+)`)
)

// inside is the first and the last instant that a period includes.
func (p *period) inside() (from, to time.Time) { return p.from, p.to.Add(-time.Nanosecond) }

func checkExceptions(logs deviceLogs, p *period) error {
	if strings.Contains(p.doubt, "too briefly to say for how long") { // it does not claim that the group lasted
		return nil
	}
	from, to := p.inside()
	for _, said := range otherGroup.FindAllStringSubmatch(p.exceptions, -1) {
		if group, _ := strconv.Atoi(said[2]); !logs.stayed(said[1], plan.Group(group), from, to) {
			return fmt.Errorf("it is not true that %s", said[0])
		}
	}
	return nil
}

func (s *story) checkAchieved(logs deviceLogs, p *period) error {
	mode, excepted := p.achieved, []string(nil)
	switch {
	case mode == unknown && p.doubt == "":
		return errors.New("it states no doubt")
	case blame.MatchString(p.doubt):
		return fmt.Errorf("nothing has happened to bear out that %s", p.doubt)
	case mode == unknown, mode == changing:
		return nil
	case mode == partial:
		mode, excepted = p.ordered, p.relays
	}
	from, to := p.inside()
	for _, relay := range logs.off(s.planAt(p.from).ZoneNamed(p.feeder), mode, from, to) {
		if !slices.Contains(excepted, relay) {
			return fmt.Errorf("%s was on another group", relay)
		}
	}
	return nil
}

// checkOrdered wants each order named with its owner while it stood, and never before it was given or off its list.
func (s *story) checkOrdered(p *period) error {
	for _, o := range s.orders {
		at, listed := slices.Index(p.orders, o.id), slices.Contains(o.list, p.feeder)
		stood := listed && p.to.After(o.settled) && p.from.Before(o.cancelled.Add(-time.Millisecond))
		switch {
		case at < 0 && stood && p.ordered != unknown:
			return fmt.Errorf("it leaves out %s", o.id)
		case at < 0:
		case !listed || p.from.Before(o.given.Add(-time.Millisecond)):
			return fmt.Errorf("it had not been given %s", o.id)
		case at >= len(p.by) || p.by[at] != o.by:
			return fmt.Errorf("%s gave %s", o.by, o.id)
		}
	}
	return nil
}
