package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// round is an order for every feeder, and what came of it.
type round struct {
	*order
	name string
	// whole has the feeders with every relay in reach. On the others, reclosing had stopped after so long.
	whole   map[int]bool
	stopped time.Duration
}

func (c *central) observe(r *round) error {
	logs, err := c.readLogs()
	r.whole = c.whole()
	for _, zone := range c.plan.Zones {
		if hasFastTrip(zone) && !r.whole[zone.Index] {
			r.stopped = max(r.stopped, c.stoppedAfter(logs, r.order, zone))
		}
	}
	return err
}

// firstShown gives the time at which each whole feeder was first shown as protected while it was.
func (c *central) firstShown(r *round) map[int]time.Time {
	first := map[int]time.Time{}
	for _, shown := range c.claims {
		known, has := first[shown.feeder]
		sooner := !has || shown.to.Before(known)
		if sooner && r.whole[shown.feeder] && shown.to.After(r.given) && c.stays.off(c.plan.Zones[shown.feeder], plan.FastTrip, shown.to, shown.to) == nil {
			first[shown.feeder] = shown.to
		}
	}
	return first
}

// shownAfter gives, in order, the time until each whole feeder was first shown.
func (c *central) shownAfter(r *round) (times []time.Duration) {
	for _, at := range c.firstShown(r) {
		times = append(times, at.Sub(r.given))
	}
	slices.Sort(times)
	return times
}

// secondsFor is the time within which a share of some sorted times fell.
func secondsFor(percent int, times []time.Duration) float64 {
	return times[(len(times)*percent+99)/100-1].Seconds()
}

func (c *central) noteRounds() {
	c.note("\n%-19s %7s %7s %7s %7s %7s %7s %8s %8s %7s", "One order, in s", "Feeders", "Median", "90%", "99%", "All", "Added", "Held up", "Stopped", "Listed")
	c.note("%-19s %7s %7s %7s %7d %7d %7d %8s %8d %7d", "Goal", "", "", "", 10, 30, 15, "", 15, 30)
	var plain float64
	for i, r := range c.rounds {
		times := c.shownAfter(r)
		if len(times) == 0 || len(times) < len(r.whole) {
			c.note("%-19s was not finished", r.name)
			continue
		}
		within := func(percent int) float64 { return secondsFor(percent, times) }
		if i == 0 {
			plain = within(100)
		}
		c.note("%-19s %7d %7.1f %7.1f %7.1f %7.1f %7.1f %8d %8.1f %7.1f", r.name, len(times), within(50), within(90), within(99), within(100), within(100)-plain,
			len(r.list)-len(times), r.stopped.Seconds(), r.settled.Sub(r.given).Seconds())
	}
}

// stillness is a time in which some feeders had done all that was asked. Any move of theirs is then a stale write.
type stillness struct {
	feeders  map[int]bool
	from, to time.Time
}

func (c *central) beginStillness() {
	c.still = append(c.still, stillness{feeders: c.whole(), from: time.Now()})
}

func (c *central) endStillness() {
	if last := len(c.still) - 1; last >= 0 && c.still[last].to.IsZero() {
		c.still[last].to = time.Now()
	}
}

// judgeMoves holds every move in the emulators' logs against the orders and the plan.
func (c *central) judgeMoves() error {
	c.endStillness()
	logs, err := c.readLogs()
	if err != nil {
		return err
	}
	var stale, unproven []error
	moves := 0
	for _, zone := range c.plan.Zones {
		made := logs.movesOf(zone)
		moves += len(made)
		stale, unproven = append(stale, c.staleMoves(zone, made)...), append(unproven, unprovenMoves(zone, made)...)
	}
	c.note("Moves: %d, stale: %d, out of the proven order: %d.", moves, len(stale), len(unproven))
	return firstOf(append(stale, unproven...))
}

// movesOf lists a feeder's changes of group, in the order of time.
func (l deviceLogs) movesOf(zone *plan.Zone) (moves []stay) {
	for r := range zone.Relays {
		if stays := l[zone.Relays[r].Name]; len(stays) > 0 {
			moves = append(moves, stays[1:]...)
		}
	}
	slices.SortStableFunc(moves, func(a, b stay) int { return a.Time.Compare(b.Time) })
	return moves
}

func (c *central) staleMoves(zone *plan.Zone, moves []stay) (stale []error) {
	for _, move := range moves {
		if slices.ContainsFunc(c.still, func(s stillness) bool {
			return s.feeders[zone.Index] && move.Time.After(s.from) && move.Time.Before(s.to)
		}) {
			stale = append(stale, fmt.Errorf("%s went to group %d at %s, when nothing asked for that", move.Relay, move.Group, clock(move.Time)))
		}
	}
	return stale
}

// unprovenMoves wants a feeder's groups on the order of its fast trip after every move.
func unprovenMoves(zone *plan.Zone, moves []stay) (unproven []error) {
	mode, _ := zone.Takes(plan.FastTrip)
	reading := switching.Reading{Zone: zone, Groups: slices.Clone(zone.Ends(0)), Out: switching.Nobody}
	for _, move := range moves {
		reading.Groups[slices.IndexFunc(zone.Relays, func(r plan.Relay) bool { return r.Name == move.Relay })] = move.Group
		if _, lies := reading.On(mode); !lies {
			unproven = append(unproven, fmt.Errorf("%s left its feeder on groups %v at %s, which no order proves", move.Relay, reading.Groups, clock(move.Time)))
		}
	}
	return unproven
}
