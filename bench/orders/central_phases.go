package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// progress is how one feeder went through an order. Its times count from the order.
type progress struct {
	firstMove, lastMove, shown time.Duration
	moves                      int
}

// progressOf lists the whole feeders that moved for an order, as they were shown.
func (c *central) progressOf(r *round) (feeders []progress) {
	for feeder, shown := range c.firstShown(r) {
		moves := slices.DeleteFunc(c.stays.movesOf(c.plan.Zones[feeder]), func(move stay) bool {
			return move.Time.Before(r.given) || move.Time.After(shown)
		})
		if len(moves) > 0 {
			feeders = append(feeders, progress{moves[0].Time.Sub(r.given), moves[len(moves)-1].Time.Sub(r.given), shown.Sub(r.given), len(moves)})
		}
	}
	slices.SortFunc(feeders, func(a, b progress) int { return cmp.Compare(a.shown, b.shown) })
	return feeders
}

// notePhases shows where each order's time went.
func (c *central) notePhases() {
	const row = "%-19s %16s %16s %16s %12s"
	c.note("\n"+row, "50%, 90%, last", "First move", "Last move", "Shown", "Moves")
	for _, r := range c.rounds {
		feeders := c.progressOf(r)
		bulk := len(feeders) * 9 / 10
		if bulk == 0 {
			continue
		}
		c.note(row, r.name,
			spreadOf(feeders, func(p progress) time.Duration { return p.firstMove }),
			spreadOf(feeders, func(p progress) time.Duration { return p.lastMove }),
			spreadOf(feeders, func(p progress) time.Duration { return p.shown }),
			fmt.Sprintf("%.1f, %.1f", meanMoves(feeders[:bulk]), meanMoves(feeders[bulk:])))
	}
}

func spreadOf(feeders []progress, phase func(progress) time.Duration) string {
	var times []time.Duration
	for _, p := range feeders {
		times = append(times, phase(p))
	}
	slices.Sort(times)
	return fmt.Sprintf("%.1f, %.1f, %.1f", secondsFor(50, times), secondsFor(90, times), secondsFor(100, times))
}

func meanMoves(feeders []progress) float64 {
	moves := 0
	for _, p := range feeders {
		moves += p.moves
	}
	return float64(moves) / float64(len(feeders))
}
