package commands

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// timelineFlags adds the flags that shape a run, and returns what reads and plans a scenario under them.
func timelineFlags(cmd *cobra.Command, options *launch.Options, changes ...func(*scenario.Scenario) error) func(path string) (*timeline.Timeline, error) {
	var seed uint64
	var compare bool
	compareFlag(cmd, &compare)
	cmd.ValidArgsFunction = completeScenario
	cmd.Flags().Uint64Var(&seed, "seed", 0, "replaces the scenario's seed")
	cmd.Flags().IntVar(&options.Pack, "pack", 1, "the most relays and sites in one process")
	serveFlags(cmd, options)
	cmd.MarkFlagsMutuallyExclusive("pack", "serve")
	cmd.Flags().Func("devices", fmt.Sprintf("reach the relays through emulators and the deployed gateway, by these `PROTOCOLS` in turn: any of %v", launch.Protocols()), func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			if options.Devices = append(options.Devices, gateway.Protocol(name)); !slices.Contains(launch.Protocols(), gateway.Protocol(name)) {
				return fmt.Errorf("%q is not one of %v", name, launch.Protocols())
			}
		}
		return nil
	})
	controlFlag(cmd, &options.Control)
	return func(path string) (*timeline.Timeline, error) {
		if options.Pack < 1 {
			return nil, fmt.Errorf("--pack is %d, and must be at least 1", options.Pack)
		}
		s, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		if err := s.NeedsSimulation(); err != nil {
			return nil, err
		}
		if cmd.Flags().Changed("seed") {
			s.Seed = seed
		}
		if err := checkSeeds(s.Seed, 1); err != nil {
			return nil, err
		}
		for _, change := range changes {
			if err := change(s); err != nil {
				return nil, err
			}
		}
		options.Serve = options.Serve || s.Servers > 0
		if options.Serve && options.Pack > 1 {
			return nil, fmt.Errorf("%s: servers cannot go with --pack", s.Path)
		}
		cmd.PrintErrf("%s: building the grid and its plan\n", s.Name)
		if err := s.InRealTime(); err != nil {
			return nil, err
		}
		if len(options.Devices) > 0 && (s.Grid.Obey > emulate.LongestObey || s.Grid.ReadsRestart) {
			return nil, fmt.Errorf("%s: [grid]: with --devices, inverters obey within %v and only writes restart their timers: lower obey, and leave out reads_restart", s.Path, emulate.LongestObey)
		}
		s.Grid.Compare = compare
		g, p, err := s.BuildToPlay()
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

func serveFlags(cmd *cobra.Command, options *launch.Options) {
	cmd.Flags().BoolVar(&options.AgentsApart, "agents-apart", false, "for the benchmark's rival")
	_ = cmd.Flags().MarkHidden("agents-apart") // it has just been made
	cmd.Flags().BoolVar(&options.Serve, "serve", false, "run nodes as epochrelay-node serve does: one process and one port for a substation's field, and for each server's agents")
}

// launching lets a launcher start this program and print progress. Its context ends at Ctrl-C,
// or when the terminal goes.
func launching(cmd *cobra.Command, options *launch.Options) (context.Context, context.CancelFunc, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	options.Command = []string{self, workerCommand}
	options.Say = func(format string, args ...any) { cmd.PrintErrf(format+"\n", args...) }
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	// Asking for SIGPIPE makes a closed output an error. Otherwise it would end the program at once.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	// A second Ctrl-C ends the program at once, and the kernel then ends its children.
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) })
	return ctx, stop, nil
}
