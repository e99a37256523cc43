package commands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func init() { subcommands = append(subcommands, newKeys) }

func newKeys() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Rotate or revoke a deployment's keys",
		Long: "Rotate keys in three steps (announce, switch, retire), or revoke them in one.\n" +
			"After each step, copy every machine's folder to it and reload its nodes.\n" +
			"NODES are names such as a3.0, patterns such as 'r3.*' or '*', or machines' names.",
		Args: cobra.NoArgs,
		RunE: showHelp,
	}
	step := func(use, short string, args cobra.PositionalArgs, do func(*deploy.Deployment, []node.ID) error) {
		cmd.AddCommand(&cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
			d, err := deploy.Resume(args[0])
			if err != nil {
				return err
			}
			nodes, err := d.SelectExposed(args[1:])
			if err != nil {
				return err
			}
			if err := do(d, nodes); err != nil {
				return deployError(err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Done. Copy every machine's folder to it and reload its nodes before any further step.")
			return nil
		}})
	}
	step("announce DIR NODES...", "Make new keys, which peers accept beside the old", cobra.MinimumNArgs(2), (*deploy.Deployment).Announce)
	step("switch DIR", "Put the announced keys into use", cobra.ExactArgs(1), func(d *deploy.Deployment, _ []node.ID) error { return d.Switch() })
	step("retire DIR", "Stop accepting the old keys", cobra.ExactArgs(1), func(d *deploy.Deployment, _ []node.ID) error { return d.Retire() })
	step("revoke DIR NODES...", "Replace keys at once, and stop accepting the old", cobra.MinimumNArgs(2), (*deploy.Deployment).Revoke)
	return cmd
}
