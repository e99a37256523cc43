package commands

import (
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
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
	draw := timelineFlags(cmd, &options, serversFlag(cmd, &options.Serve))
	cmd.MarkFlagsMutuallyExclusive("servers", "agents-apart")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		t, err := draw(args[0])
		if err != nil {
			return err
		}
		if options.Serve && !options.AgentsApart {
			cmd.PrintErrf("%s: %s\n", t.Scenario.Name, t.Layout())
		}
		return runProcesses(cmd, t, out, options)
	}
	requiredText(cmd, &out, "out", "directory for the grid, the plan, the history and the report")
	return cmd
}

func runProcesses(cmd *cobra.Command, t *timeline.Timeline, out string, options launch.Options) error {
	ctx, stop, err := launching(cmd, &options)
	if err != nil {
		return failed(err)
	}
	defer stop()
	return intoRun(cmd, out, func(stage string) (*report.Report, error) {
		r, usage, err := launch.Run(ctx, t, out, stage, options)
		if err == nil {
			usage.Print(cmd.ErrOrStderr())
		}
		return r, err
	}, launch.DisksFolder)
}
