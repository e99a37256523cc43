package commands

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

func init() { subcommands = append(subcommands, newRun, newRig) }

const rigCommand = "rig"

func newRun() *cobra.Command {
	var options launch.Options
	var out string
	cmd := &cobra.Command{
		Use:   "run SCENARIO --out DIR",
		Short: "Play a scenario on real processes, and check it",
		Long: "Start every node of a scenario file, or of a shipped scenario by name, as a process of its own,\n" +
			"play the scenario in real time, stop them all, and check the history.",
		Args: cobra.ExactArgs(1),
	}
	draw := timelineFlags(cmd, &options)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		t, err := draw(args[0])
		if err != nil {
			return err
		}
		ctx, stop, err := launching(cmd, &options)
		if err != nil {
			return failed(err)
		}
		defer stop()
		r, usage, err := launch.Run(ctx, t, out, options)
		if err == nil {
			usage.Print(cmd.ErrOrStderr())
		}
		return conclude(cmd, r, err)
	}
	cmd.Flags().StringVar(&out, "out", "", "directory for the grid, the plan, the history and the report")
	_ = cmd.MarkFlagRequired("out") // it fails only for a flag that does not exist
	return cmd
}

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

// newRig is a run's child process. Its arguments are only there for ps to show.
func newRig() *cobra.Command {
	return &cobra.Command{
		Use: rigCommand, Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return failed(rig.Main()) },
	}
}
