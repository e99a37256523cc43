package commands

import (
	"cmp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/spread"
)

func init() { subcommands = append(subcommands, newSpread) }

func newSpread() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "spread",
		Short: "Play a scenario across several machines: prepare, play on each, then merge",
		Args:  cobra.NoArgs,
		RunE:  showHelp,
	}
	cmd.AddCommand(newSpreadPrepare(), newSpreadPlay(), newSpreadMerge())
	return cmd
}

func newSpreadPrepare() *cobra.Command {
	var options launch.Options
	var file, out string
	cmd := &cobra.Command{
		Use:   "prepare SCENARIO --inventory FILE --out PREPARED",
		Short: "Plan a scenario and place its nodes; copy PREPARED/play to every machine",
		Args:  cobra.ExactArgs(1),
	}
	draw := timelineFlags(cmd, &options)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		inv, err := inventory.Read(file)
		if err != nil {
			return err
		}
		t, err := draw(args[0])
		if err != nil {
			return err
		}
		return history.Replace(out, func(stage string) error { return spread.Prepare(t, inv, stage, options) }, history.PreparedFile, spread.PlayFolder)
	}
	requiredText(cmd, &file, "inventory", "TOML file that lists the machines")
	requiredText(cmd, &out, "out", "directory for the prepared run")
	return cmd
}

func newSpreadPlay() *cobra.Command {
	var name string
	var options launch.Options
	var folders spread.Folders
	cmd := &cobra.Command{
		Use:   "play PREPARED --machine NAME --out DIR",
		Short: "Play this machine's share; after a loss of power, give the same command again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			share, err := spread.LoadShare(args[0], name)
			if err != nil {
				return err
			}
			share.Options.Serve = share.Options.Serve || options.Serve
			ctx, stop, err := launching(cmd, &options)
			if err != nil {
				return failed(err)
			}
			defer stop()
			folders.Data = cmp.Or(folders.Data, folders.Out)
			return failed(share.Play(ctx, folders, options))
		},
	}
	serveFlags(cmd, &options)
	requiredText(cmd, &name, "machine", "this machine's name in the inventory")
	requiredText(cmd, &folders.Out, "out", "directory for this machine's history")
	cmd.Flags().StringVar(&folders.Data, "data", "", "directory for its agents' disks (default: that of --out)")
	return cmd
}

func newSpreadMerge() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "merge PREPARED SHARES... --out DIR",
		Short: "Merge and check the histories found under the SHARES directories",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			run, err := spread.Load(args[0])
			if err != nil {
				return err
			}
			shares, err := run.Find(args[1:])
			if err != nil {
				return err
			}
			return intoRun(cmd, out, func(stage string) (*report.Report, error) {
				r, recording, err := run.Merge(shares, stage)
				if err == nil {
					recording.Usage.Print(cmd.ErrOrStderr())
					worst := slices.MaxFunc(recording.Header.Machines, func(a, b history.Machine) int { return cmp.Compare(a.Error, b.Error) })
					cmd.PrintErrf("every clock was within %v of the first machine's\n", worst.Error)
				}
				return r, err
			})
		},
	}
	requiredText(cmd, &out, "out", "directory for the grid, the plan, the history and the report")
	return cmd
}
