package commands

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

func init() { subcommands = append(subcommands, newCheck) }

func newCheck() *cobra.Command {
	var options check.Options
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a recorded run again",
		Long: "Check the history that run or sim left in DIR against promises P1 to P6.\n" +
			"A window narrows the figures; the promises are always checked over the whole run.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.From < 0 || cmd.Flags().Changed("to") && options.To <= options.From {
				return fmt.Errorf("--from %v and --to %v leave no window", options.From, options.To)
			}
			r, err := check.Dir(args[0], options)
			if err != nil {
				return err
			}
			if options.From.Seconds() > r.DurationS {
				return fmt.Errorf("--from %v is after the end of the run, at %.1fs", options.From, r.DurationS)
			}
			if !asJSON {
				return conclude(cmd, r, nil)
			}
			return cmp.Or(failed(r.JSON(cmd.OutOrStdout())), brokenIn(r))
		},
	}
	cmd.Flags().DurationVar(&options.From, "from", 0, "start of the window, in the scenario's time, such as 10s")
	cmd.Flags().DurationVar(&options.To, "to", 0, "end of the window (default: the end of the run)")
	cmd.Flags().StringVar(&options.Zone, "zone", "", "only this feeder, by name or number")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print report.json in place of the summary")
	return cmd
}
