package commands

import (
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/launch"
)

func init() { subcommands = append(subcommands, newRun) }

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
