package commands

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// timelineFlags adds the flags that shape a run, and returns what reads and plans a scenario under them.
func timelineFlags(cmd *cobra.Command, options *launch.Options) func(path string) (*timeline.Timeline, error) {
	var seed uint64
	cmd.ValidArgsFunction = completeScenario
	cmd.Flags().Uint64Var(&seed, "seed", 0, "replaces the scenario's seed")
	cmd.Flags().IntVar(&options.Pack, "pack", 1, "the most relays and sites in one process")
	controlFlag(cmd, &options.Control)
	return func(path string) (*timeline.Timeline, error) {
		if options.Pack < 1 {
			return nil, fmt.Errorf("--pack is %d, and must be at least 1", options.Pack)
		}
		s, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		if cmd.Flags().Changed("seed") {
			s.Seed = seed
		}
		if err := checkSeeds(s.Seed, 1); err != nil {
			return nil, err
		}
		cmd.PrintErrf("%s: building the grid and its plan\n", s.Name)
		if err := s.InRealTime(); err != nil {
			return nil, err
		}
		g, p, err := s.Build()
		if err != nil {
			return nil, err
		}
		t := timeline.New(s, g, p)
		if len(t.Stations) == 0 {
			return nil, fmt.Errorf("%s: the grid has no feeder", s.Path)
		}
		return t, nil
	}
}

// launching lets a launcher start this program and print progress. Its context ends at Ctrl-C.
func launching(cmd *cobra.Command, options *launch.Options) (context.Context, context.CancelFunc, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	options.Command = []string{self, rigCommand}
	options.Say = func(format string, args ...any) { cmd.PrintErrf(format+"\n", args...) }
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	// A second Ctrl-C ends the program at once, and the kernel then ends its children.
	context.AfterFunc(ctx, stop)
	return ctx, stop, nil
}
