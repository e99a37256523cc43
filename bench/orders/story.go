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
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// story is what the examples share: a utility with two control centres, whose orders are judged by the emulators' logs.
type story struct {
	*deployment
	network carrier
	grid    *grid.Grid
	random  *rand.Rand

	// dark has the relays that are out of reach now.
	dark map[string]bool
	// tied gives each feeder whose tie is in use the name of that tie.
	tied map[string]string
	// calm has the APIs read seldom.
	calm atomic.Bool

	// The rest is kept for the verdict.
	began, ended time.Time
	orders       []*order
	plans        []planFrom
	claims       []claim
	figures      []string
}

// tell begins the zones, takes some steps, and judges all that the APIs have said.
func (s *story) tell(ctx context.Context, out io.Writer, started time.Time, steps func() []step) error {
	fmt.Fprintln(out, heading)
	err := s.take(ctx, out, []step{
		inTurn("start", s.awaitAgents),
		inTurn("begin", func(ctx context.Context) error { return s.insist(ctx, "begin", "--all") }, s.placeTies(nil), s.awaitModes),
	})
	if err != nil {
		return err
	}
	s.note("Planned, deployed and begun in %.0f s.", time.Since(started).Seconds())
	// A story that was cut short is judged as far as it went.
	err = s.watching(ctx, func() error { return s.take(ctx, out, steps()) })
	return errors.Join(err, s.take(ctx, out, []step{{"history", s.askHistory, s.judge}}))
}

func (s *story) printFigures(out io.Writer) {
	fmt.Fprintf(out, "\n%s\n", strings.Join(s.figures, "\n"))
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func (s *story) note(format string, args ...any) {
	s.figures = append(s.figures, fmt.Sprintf(format, args...))
}

func (s *story) pause(ctx context.Context) error { return sleep(ctx, s.rest) }

// placeTies tells the ties of some feeders, or with nil of all, that they are open.
func (s *story) placeTies(feeders []int) action {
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

func (s *story) darkIn(zone *plan.Zone) (names []string) {
	for r := range zone.Relays {
		if name := zone.Relays[r].Name; s.dark[name] {
			names = append(names, name)
		}
	}
	return names
}
