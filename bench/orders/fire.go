package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// fireSeason is four days of a control room's work, as examples/fire-season/README.md tells them.
type fireSeason struct {
	story

	tie     grid.Transfer
	amended []int
	// valleys has the relays of each.
	valleys [valleys][]string
}

func (s *fireSeason) play(ctx context.Context, out io.Writer) error {
	if most := frontOffset - centres; s.yards <= valleys || s.yards > most {
		return fmt.Errorf("%w -yards: %d is not from %d to %d", errFlag, s.yards, valleys+1, most)
	}
	if s.amendments < 0 || s.amendments > 2 {
		return fmt.Errorf("%w -amendments: %d is not from 0 to 2", errFlag, s.amendments)
	}
	defer s.network.close()
	started := time.Now()
	if err := s.start(ctx, s, 2); err != nil {
		return err
	}
	s.note("%d feeders, %d devices on links like LTE, %d out of reach each day.", s.feeders, len(s.devices), len(s.valleys[0]))
	err := s.tell(ctx, out, started, s.days)
	s.printFigures(out)
	return err
}

func (s *fireSeason) days() []step {
	daily := func(id string) *order { return s.draft(id, "Ada", s.feeders*5/6) }
	season, day1, day2, day3, day4 := s.draft("season", "Grace", s.feeders*2/3), daily("day-1"), daily("day-2"), daily("day-3"), daily("day-4")
	amendments := []step{inTurn("new CTs", s.amend("new CTs", s.changeCTs)), inTurn("new site", s.amend("a new site", s.addSite))}
	return slices.Concat([]step{
		inTurn("east lost", s.darken(0), s.lose(east), s.awaitLeaders),
		inTurn("day 1", s.giveTimed(day1, "east lost")),
		inTurn("night", s.cancel(day1)),
		inTurn("east back", s.darken(nowhere), s.regain(east), s.awaitOrders),

		inTurn("west lost", s.closeTie, s.darken(1), s.lose(west), s.awaitLeaders),
		inTurn("day 2", s.giveTimed(day2, "west lost"), s.openTie),
		inTurn("west back", s.regain(west)),
		inTurn("season", s.giveTimed(season, "over day-2"), s.cancel(day2)),

		inTurn("day 3", s.darken(2), s.giveTimed(day3, "over season"), s.closeTie),
	}, amendments[:s.amendments], []step{
		inTurn("visit", s.openTie, s.darken(nowhere), s.awaitOrders, s.darken(3), s.visit),
		inTurn("day 4", s.lose(east), s.giveTimed(day4, "as east fails"), s.cancel(day3)),
		inTurn("east back", s.darken(nowhere), s.regain(east), s.endVisit, s.awaitOrders),
		inTurn("rain", s.cancel(day4), s.cancel(season), s.pause),
	})
}

const nowhere = -1

// darken puts one valley out of reach, and the others back.
func (s *fireSeason) darken(valley int) action {
	return func(context.Context) error {
		s.dark = nil
		for v, relays := range s.valleys {
			s.network.cut[centres+v].Store(v == valley)
			if v == valley {
				s.dark = setOf(relays)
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

func (s *fireSeason) closeTie(ctx context.Context) error {
	s.tied = map[string]string{s.plan.Zones[s.tie.From].Name: s.tie.Name, s.plan.Zones[s.tie.To].Name: s.tie.Name}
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

func (s *fireSeason) draft(id, by string, size int) *order {
	o := &order{id: id, by: by, list: s.drawList(size)}
	s.orders = append(s.orders, o)
	return o
}

// giveTimed gives an order, and notes how long it took.
func (s *fireSeason) giveTimed(o *order, when string) action {
	return func(ctx context.Context) error {
		err := s.give(o)(ctx)
		logs, unread := s.readLogs()
		if err := errors.Join(err, unread); err != nil {
			return err
		}
		moved, reached, stopped := s.timeOrder(logs, o)
		s.note("%s, %s: %d listed, %d moved in %.2f s; %d short and named, reclosing off in %.2f s.", o.id, when, len(o.list), moved, reached.Seconds(), o.short, stopped.Seconds())
		return nil
	}
}

// timeOrder gives the time to the last move of the feeders that nothing holds up, and to the last end of reclosing in the others.
func (s *fireSeason) timeOrder(logs deviceLogs, o *order) (moved int, reached, stopped time.Duration) {
	for _, feeder := range o.list {
		zone := s.plan.ZoneNamed(feeder)
		if s.darkIn(zone) != nil {
			stopped = max(stopped, s.stoppedAfter(logs, o, zone))
			continue
		}
		var took time.Duration
		for r := range zone.Relays {
			stays := logs[zone.Relays[r].Name]
			took = max(took, stays[len(stays)-1].Time.Sub(o.given))
		}
		if took > 0 {
			moved, reached = moved+1, max(reached, took)
		}
	}
	return moved, reached, stopped
}
