package commands

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/emulate/feeder"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

func newEmulateFeeder() *cobra.Command {
	var (
		options feeder.Options
		seed    uint64
		names   []string
	)
	known := append(feeder.Survivable(), feeder.CarelessPanel)
	cmd := &cobra.Command{
		Use:   "feeder SCENARIO --out DIR",
		Short: "Play a scenario on emulated relays and inverters, and check what they did",
		Long: "Deploy one substation on this machine, attach it to emulators by MMS, Modbus and SunSpec, and play\n" +
			"a scenario, such as the shipped \"devices\", in real time with mishaps. They are:\n" + fmt.Sprint(known),
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("mishaps") {
				options.Mishaps = feeder.Survivable()
			}
			for _, name := range names {
				if options.Mishaps = append(options.Mishaps, feeder.Mishap(name)); !slices.Contains(known, feeder.Mishap(name)) {
					return fmt.Errorf("--mishaps: %q is not one of %v", name, known)
				}
			}
			if options.Gap < 100*time.Millisecond {
				return fmt.Errorf("--gap %v is under 100ms", options.Gap)
			}
			s, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				s.Seed = seed
			}
			if err := checkSeeds(s.Seed, 1); err != nil {
				return err
			}
			self, err := os.Executable()
			if err != nil {
				return failed(err)
			}
			options.Program = []string{self, "emulate", "feeder", "node"}
			t, err := feeder.Prepare(s)
			if err != nil {
				return err
			}
			return playFeeder(cmd, t, options)
		},
	}
	cmd.Flags().StringVar(&options.Dir, "out", "", "directory for the grid, the plan, the history, the nodes' log and the report")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "replaces the scenario's seed")
	cmd.Flags().StringSliceVar(&names, "mishaps", nil, "the mishaps, in turn; \"\" for none (default: all but careless-panel)")
	cmd.Flags().DurationVar(&options.Gap, "gap", 1500*time.Millisecond, "time between mishaps")
	cmd.MarkFlagsOneRequired("out")
	cmd.AddCommand(&cobra.Command{
		Use: "node CONFIG DISK", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return failed(feeder.Serve(cmd.Context(), args[0], args[1]))
		},
	})
	return cmd
}

func playFeeder(cmd *cobra.Command, t *timeline.Timeline, options feeder.Options) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cmd.PrintErrf("%s: playing %v in real time\n", t.Scenario.Name, t.Scenario.Duration)
	result, err := feeder.Play(ctx, t, options)
	if err != nil {
		return failed(err)
	}
	for _, o := range result.Outcomes {
		line := fmt.Sprintf("%-24s %s", o.Mishap, o.Node)
		if o.Undone > 0 {
			line += fmt.Sprintf(", undone in %v", o.Undone.Round(time.Millisecond))
		}
		fmt.Fprintln(cmd.OutOrStdout(), line)
	}
	if err := result.Broken(); err != nil && result.Report.Broken() == nil {
		return broken(err)
	}
	return conclude(cmd, result.Report, nil)
}
