package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// fireSeason is four days of a control room's work, as examples/fire-season/README.md tells them.
type fireSeason struct {
	*deployment
	network carrier
	grid    *grid.Grid
	random  *rand.Rand

	tie     grid.Transfer
	amended []int
	// valleys has the relays of each, and dark those that are out of reach now.
	valleys [valleys][]string
	dark    []string
	// tied has the tie's feeders while it is in use.
	tied []string

	// The rest is kept for the verdict.
	began, ended time.Time
	orders       []*order
	plans        []planFrom
	claims       []claim
	figures      []string
}

func (s *fireSeason) play(ctx context.Context, out io.Writer) error {
	if most := frontOffset - centres; s.yards <= valleys || s.yards > most {
		return fmt.Errorf("-yards: %d is not from %d to %d", s.yards, valleys+1, most)
	}
	if s.amendments < 0 || s.amendments > 2 {
		return fmt.Errorf("-amendments: %d is not from 0 to 2", s.amendments)
	}
	defer s.network.close()
	started := time.Now()
	if err := s.start(ctx, s, 2); err != nil {
		return err
	}
	s.note("%d feeders, %d devices on links like LTE, %d out of reach each day.", s.feeders, len(s.devices), len(s.valleys[0]))
	fmt.Fprintln(out, heading)
	err := s.take(ctx, out, []step{
		inTurn("start", s.awaitAgents),
		inTurn("begin", func(ctx context.Context) error { return s.insist(ctx, "begin", "--all") }, s.placeTies(nil), s.awaitModes),
	})
	if err == nil {
		s.note("Planned, deployed and begun in %.0f s.", time.Since(started).Seconds())
		// A season that was cut short is judged as far as it went.
		err = s.watching(ctx, func() error { return s.take(ctx, out, s.days()) })
		err = errors.Join(err, s.take(ctx, out, []step{{"history", s.askHistory, s.judge}}))
	}
	fmt.Fprintf(out, "\n%s\n", strings.Join(s.figures, "\n"))
	return err
}

func (s *fireSeason) days() []step {
	daily := func(id string) *order { return s.draft(id, "Ada", s.feeders*5/6) }
	season, day1, day2, day3, day4 := s.draft("season", "Grace", s.feeders*2/3), daily("day-1"), daily("day-2"), daily("day-3"), daily("day-4")
	amendments := []step{inTurn("new CTs", s.amend("new CTs", s.changeCTs)), inTurn("new site", s.amend("a new site", s.addSite))}
	return slices.Concat([]step{
		inTurn("east lost", s.darken(0), s.lose(east), s.awaitLeaders),
		inTurn("day 1", s.give(day1, "east lost")),
		inTurn("night", s.cancel(day1)),
		inTurn("east back", s.darken(nowhere), s.regain(east), s.awaitOrders),

		inTurn("west lost", s.closeTie, s.darken(1), s.lose(west), s.awaitLeaders),
		inTurn("day 2", s.give(day2, "west lost"), s.openTie),
		inTurn("west back", s.regain(west)),
		inTurn("season", s.give(season, "over day-2"), s.cancel(day2)),

		inTurn("day 3", s.darken(2), s.give(day3, "over season"), s.closeTie),
	}, amendments[:s.amendments], []step{
		inTurn("visit", s.openTie, s.darken(nowhere), s.awaitOrders, s.darken(3), s.visit),
		inTurn("day 4", s.lose(east), s.give(day4, "as east fails"), s.cancel(day3)),
		inTurn("east back", s.darken(nowhere), s.regain(east), s.endVisit, s.awaitOrders),
		inTurn("rain", s.cancel(day4), s.cancel(season), s.pause),
	})
}

func (s *fireSeason) note(format string, args ...any) {
	s.figures = append(s.figures, fmt.Sprintf(format, args...))
}

func (s *fireSeason) pause(ctx context.Context) error { return sleep(ctx, s.rest) }

const nowhere = -1

// darken puts one valley out of reach, and the others back.
func (s *fireSeason) darken(valley int) action {
	return func(context.Context) error {
		s.dark = nil
		for v, relays := range s.valleys {
			s.network.cut[centres+v].Store(v == valley)
			if v == valley {
				s.dark = relays
			}
		}
		return nil
	}
}

// lose kills a centre. The carrier passes no ICMP, so the others learn of that only by its silence.
func (s *fireSeason) lose(centre int) action {
	return func(context.Context) error {
		s.kill(process{centre, "serve"})
		s.kill(process{centre, "api"})
		return nil
	}
}

func (s *fireSeason) awaitLeaders(ctx context.Context) error {
	return errors.Join(s.pause(ctx), s.await(ctx, func(z describe.Summary) bool { return z.State != picture.Live }))
}

func (s *fireSeason) regain(centre int) action {
	return func(ctx context.Context) error {
		if err := s.boot(centre); err != nil {
			return err
		}
		return s.insist(ctx, "can-stop", machine(east+west-centre))
	}
}

// placeTies tells the ties of some feeders, or with nil of all, that they are open.
func (s *fireSeason) placeTies(feeders []int) action {
	return func(ctx context.Context) error {
		var commands errgroup.Group
		commands.SetLimit(4 + runtime.NumCPU())
		for _, t := range s.grid.Transfers {
			if feeders == nil || slices.Contains(feeders, t.From) {
				// A feeder answers only once it has heard from all of its ties.
				commands.Go(func() error { return s.insist(ctx, "withdraw", t.Name, "--wait", "2s") })
			}
		}
		return commands.Wait()
	}
}

func (s *fireSeason) closeTie(ctx context.Context) error {
	s.tied = []string{s.plan.Zones[s.tie.From].Name, s.plan.Zones[s.tie.To].Name}
	return s.insist(ctx, "transfer", s.tie.Name)
}

func (s *fireSeason) openTie(ctx context.Context) error {
	s.tied = nil
	if err := s.insist(ctx, "withdraw", s.tie.Name); err != nil {
		return err
	}
	return s.awaitOrders(ctx)
}

// visit has a crew put each relay that is out of reach on its normal group, where the control room cannot see that.
func (s *fireSeason) visit(ctx context.Context) error {
	const silenceShowsIn = 5 * time.Second
	err := sleep(ctx, silenceShowsIn)
	for _, zone := range s.plan.Zones {
		for _, name := range s.darkIn(zone) {
			err = errors.Join(err, s.devices[name].Knobs()["panel"](fmt.Sprint(zone.RelayNamed(name).Default())))
		}
	}
	return err
}

func (s *fireSeason) endVisit(ctx context.Context) error {
	var releases errgroup.Group
	for _, name := range s.valleys[valleys-1] {
		releases.Go(func() error {
			return errors.Join(s.devices[name].Knobs()["local"]("off"), s.pause(ctx), s.insist(ctx, "release", "relay", name))
		})
	}
	return releases.Wait()
}

func (s *fireSeason) darkIn(zone *plan.Zone) (names []string) {
	for r := range zone.Relays {
		if name := zone.Relays[r].Name; slices.Contains(s.dark, name) {
			names = append(names, name)
		}
	}
	return names
}
