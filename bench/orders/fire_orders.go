package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// An order and a cancelling wait so long for the feeders that a silent relay holds up.
const orderWaits, cancelWaits = "5s", "2s"

// order is a standing order for fast trip.
type order struct {
	id, by string
	list   []string
	// It was given, had done all that it could, and was cancelled at these times.
	given, settled, cancelled time.Time
}

func (s *fireSeason) draft(id, by string, size int) *order {
	o := &order{id: id, by: by, list: s.drawList(size)}
	s.orders = append(s.orders, o)
	return o
}

// give gives an order, waits until it has done all that it can, and notes how long that took.
func (s *fireSeason) give(o *order, when string) action {
	return func(ctx context.Context) error {
		list := filepath.Join(s.dir, o.id+".csv")
		if err := os.WriteFile(list, []byte("feeder\n"+strings.Join(o.list, "\n")), 0o600); err != nil {
			return err
		}
		o.given = time.Now()
		answer := s.ctl(ctx, "mode", plan.FastTrip, "--id", o.id, "--list", list, "--by", o.by, "--until", "+14h", "--wait", orderWaits)
		if err := s.awaitOrders(ctx); err != nil {
			return errors.Join(err, answer)
		}
		var short int
		err := persist(ctx, func() (err error) {
			short, err = s.checkNamed(ctx, o)
			return err
		})
		if err == nil && short > 0 && answer == nil {
			err = fmt.Errorf("the answer is wrong: %s succeeded, though %d feeders fall short", o.id, short)
		}
		o.settled = time.Now()
		logs, unread := s.readLogs()
		if err := errors.Join(err, unread); err != nil {
			return err
		}
		moved, reached, stopped := s.timeOrder(logs, o)
		s.note("%s, %s: %d listed, %d moved in %.2f s; %d short and named, reclosing off in %.2f s.", o.id, when, len(o.list), moved, reached.Seconds(), short, stopped.Seconds())
		return nil
	}
}

func (s *fireSeason) cancel(o *order) action {
	return func(ctx context.Context) error {
		o.cancelled = time.Now()
		answer := s.ctl(ctx, "cancel", o.id, "--by", o.by, "--wait", cancelWaits) // it fails if a silent relay holds a feeder up
		if err := s.awaitOrders(ctx); err != nil {
			return errors.Join(err, answer)
		}
		return nil
	}
}

// awaitOrders returns once the devices have done all that the orders in force ask, and that they can.
func (s *fireSeason) awaitOrders(ctx context.Context) error {
	var fast, normal []string
	var heldUp []*plan.Zone
	for _, zone := range s.plan.Zones {
		ordered := slices.ContainsFunc(s.orders, func(o *order) bool {
			return !o.given.IsZero() && o.cancelled.IsZero() && slices.Contains(o.list, zone.Name)
		})
		switch whole := s.darkIn(zone) == nil; {
		case slices.Contains(s.tied, zone.Name):
		case whole && ordered:
			fast = append(fast, zone.Name)
		case whole:
			normal = append(normal, zone.Name)
		case ordered:
			heldUp = append(heldUp, zone)
		}
	}
	return persist(ctx, func() error {
		return errors.Join(s.checkRelaysOf(fast, plan.FastTrip), s.checkRelaysOf(normal, plan.Normal), s.checkStopped(heldUp))
	})
}

// stoppable lists a feeder's reclosers that are in reach, and have a group that trips once and waits for nobody.
func (s *fireSeason) stoppable(zone *plan.Zone) (relays []*plan.Relay) {
	mode, _ := zone.Takes(plan.FastTrip)
	without := append(zone.HeldReclosers(mode), zone.Reclosers(mode)...)
	for _, r := range zone.Reclosers(0) {
		if relay := &zone.Relays[r]; !slices.Contains(without, r) && !slices.Contains(s.dark, relay.Name) {
			relays = append(relays, relay)
		}
	}
	return relays
}

func (s *fireSeason) checkStopped(zones []*plan.Zone) error {
	for _, zone := range zones {
		for _, relay := range s.stoppable(zone) {
			if group := s.devices[relay.Name].Group(); relay.Settings(group).Recloses() {
				return fmt.Errorf("%s still recloses, on group %d, beside the silent %v", relay.Name, group, s.darkIn(zone))
			}
		}
	}
	return nil
}

// checkNamed counts the feeders whose devices fall short of an order. ctl orders must name each, with its tie or a silent relay.
func (s *fireSeason) checkNamed(ctx context.Context, o *order) (short int, err error) {
	var shown standing.StandingOrders
	text, err := s.output(ctx, s.ctlArgs("orders", "--unmet")...)
	if err = errors.Join(err, json.Unmarshal(text, &shown)); err != nil {
		return 0, err
	}
	why := map[string]string{}
	if i := slices.IndexFunc(shown.Orders, func(other standing.StandingOrder) bool { return other.ID == o.id }); i >= 0 {
		for _, part := range shown.Orders[i].Unmet {
			why[part.Zone] = part.Why
		}
	}
	for _, feeder := range o.list {
		causes := s.darkIn(s.plan.ZoneNamed(feeder))
		if slices.Contains(s.tied, feeder) {
			causes = []string{s.tie.Name}
		}
		if s.checkRelaysOf([]string{feeder}, plan.FastTrip) == nil {
			continue
		}
		short++
		if !slices.ContainsFunc(causes, func(cause string) bool { return strings.Contains(why[feeder], cause) }) {
			return 0, fmt.Errorf("%s falls short of %s for %v, but ctl orders says %q", feeder, o.id, causes, why[feeder])
		}
	}
	return short, nil
}

// timeOrder gives the time to the last move of the feeders that nothing holds up, and to the last end of reclosing in the others.
func (s *fireSeason) timeOrder(logs deviceLogs, o *order) (moved int, reached, stopped time.Duration) {
	for _, feeder := range o.list {
		zone := s.plan.ZoneNamed(feeder)
		if s.darkIn(zone) != nil {
			for _, relay := range s.stoppable(zone) {
				stopped = max(stopped, logs.since(relay.Name, func(g plan.Group) bool { return !relay.Settings(g).Recloses() }).Sub(o.given))
			}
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
