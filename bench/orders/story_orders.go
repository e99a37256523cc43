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
	// short counts the feeders that fell short of it.
	short int
}

// give gives an order, and waits until it has done all that it can.
func (s *story) give(o *order) action {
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
		err := persist(ctx, func() (err error) {
			o.short, err = s.checkNamed(ctx, o)
			return err
		})
		if err == nil && o.short > 0 && answer == nil {
			err = fmt.Errorf("%w: %s succeeded, though %d feeders fall short", errWrong, o.id, o.short)
		}
		o.settled = time.Now()
		return err
	}
}

func (s *story) cancel(o *order) action {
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
func (s *story) awaitOrders(ctx context.Context) error {
	var fast, normal []string
	var heldUp []*plan.Zone
	for _, zone := range s.plan.Zones {
		ordered := slices.ContainsFunc(s.orders, func(o *order) bool {
			return !o.given.IsZero() && o.cancelled.IsZero() && slices.Contains(o.list, zone.Name)
		})
		switch whole := s.darkIn(zone) == nil; {
		case s.tied[zone.Name] != "":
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
func (s *story) stoppable(zone *plan.Zone) (relays []*plan.Relay) {
	mode, _ := zone.Takes(plan.FastTrip)
	without := append(zone.HeldReclosers(mode), zone.Reclosers(mode)...)
	for _, r := range zone.Reclosers(0) {
		if relay := &zone.Relays[r]; !slices.Contains(without, r) && !s.dark[relay.Name] {
			relays = append(relays, relay)
		}
	}
	return relays
}

func (s *story) checkStopped(zones []*plan.Zone) error {
	logs, err := s.readLogs()
	if err != nil {
		return err
	}
	for _, zone := range zones {
		for _, relay := range s.stoppable(zone) {
			if group := logs.group(relay.Name); relay.Settings(group).Recloses() {
				return fmt.Errorf("%w: %s still recloses, on group %d, beside the silent %v", errWrong, relay.Name, group, s.darkIn(zone))
			}
		}
	}
	return nil
}

// checkNamed counts the feeders whose devices fall short of an order. ctl orders must name each, with its tie or a silent relay.
func (s *story) checkNamed(ctx context.Context, o *order) (short int, err error) {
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
		if tie := s.tied[feeder]; tie != "" {
			causes = []string{tie}
		}
		if s.checkRelaysOf([]string{feeder}, plan.FastTrip) == nil {
			continue
		}
		short++
		if !slices.ContainsFunc(causes, func(cause string) bool { return strings.Contains(why[feeder], cause) }) {
			return 0, fmt.Errorf("%w: %s falls short of %s for %v, but ctl orders says %q", errWrong, feeder, o.id, causes, why[feeder])
		}
	}
	return short, nil
}

// stoppedAfter is the time from an order until the reclosers in reach on a feeder had all stopped reclosing.
func (s *story) stoppedAfter(logs deviceLogs, o *order, zone *plan.Zone) (stopped time.Duration) {
	for _, relay := range s.stoppable(zone) {
		stopped = max(stopped, logs.since(relay.Name, func(g plan.Group) bool { return !relay.Settings(g).Recloses() }).Sub(o.given))
	}
	return stopped
}
