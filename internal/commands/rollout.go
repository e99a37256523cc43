package commands

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newRollout) }

func newRollout() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout",
		Short: "Take a running deployment to a new plan",
		Long:  "Prove an order in which the relays can take a new plan, and then go through it step by step.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newRolloutBegin(), &cobra.Command{
		Use: "step DIR NUMBER", Short: "Bring the machines' folders to a step, once the one before is done everywhere",
		Args: cobra.ExactArgs(2), RunE: takeStep,
	}, &cobra.Command{
		Use: "status DIR", Short: "List the steps, and what the present one asks for",
		Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			d, err := deploy.Open(args[0])
			if err != nil {
				return err
			}
			return printRollout(cmd.OutOrStdout(), d, d.Rollout)
		},
	})
	return cmd
}

func newRolloutBegin() *cobra.Command {
	var fromFile, toFile, gridFile, inventoryFile string
	cmd := &cobra.Command{
		Use:   "begin DIR --from PLAN --to PLAN --grid GRID --inventory INVENTORY.toml",
		Short: "Prove an order of change, or refuse; nothing running is touched",
		Args:  cobra.ExactArgs(1),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, openErr := deploy.Open(args[0])
		from, fromErr := plan.Load(fromFile)
		to, toErr := plan.Load(toFile)
		g, gridErr := scenario.ReadGrid(gridFile)
		inv, inventoryErr := inventory.Read(inventoryFile)
		switch err := errors.Join(openErr, fromErr, toErr, gridErr, inventoryErr); {
		case err != nil:
			return err
		case from.Digest != d.Plan:
			return fmt.Errorf("%s is not the plan that %s runs", fromFile, args[0])
		case to.Digest == d.Plan:
			return fmt.Errorf("%s runs %s already", args[0], toFile)
		}
		route, err := planner.Changeover(g, from, to)
		if errors.Is(err, planner.ErrNoOrder) {
			return broken(fmt.Errorf("%w\nTo choose settings for a safe order, run plan again with --after %s --after-grid %s", err, fromFile, gridFile))
		} else if err != nil {
			return err
		}
		layout, err := deploy.Lay(to, inv)
		if err != nil {
			return fmt.Errorf("%s: %w", inventoryFile, err)
		}
		if err := d.Begin(layout, g, to, deploy.Steps(from, to, route)); err != nil {
			return deployError(err)
		}
		return printRollout(cmd.OutOrStdout(), d, d.Rollout)
	}
	cmd.Flags().StringVar(&fromFile, "from", "", "the plan `file` that is running")
	cmd.Flags().StringVar(&toFile, "to", "", "the new plan `file`")
	cmd.Flags().StringVar(&gridFile, "grid", "", "the grid `file`, as the grid will be during the rollout")
	cmd.Flags().StringVar(&inventoryFile, "inventory", "", "the `file` that lists machines and devices")
	for _, name := range []string{"from", "to", "grid", "inventory"} {
		cmd.MarkFlagsOneRequired(name)
	}
	return cmd
}

func takeStep(cmd *cobra.Command, args []string) error {
	number, err := strconv.Atoi(args[1])
	if err != nil {
		return fmt.Errorf("the step must be a number, not %q", args[1])
	}
	d, err := deploy.Open(args[0])
	if err != nil {
		return err
	}
	r := d.Rollout
	if err := d.Take(number); err != nil {
		return deployError(err)
	}
	return printRollout(cmd.OutOrStdout(), d, r)
}

func printRollout(w io.Writer, d *deploy.Deployment, r *deploy.Rollout) error {
	if r == nil {
		fmt.Fprintf(w, "No rollout is under way. The folders hold plan %s.\n", d.Plan)
		return nil
	}
	for i, step := range r.Steps {
		fmt.Fprintf(w, "%d. %s, %s\n", i+1, step.Action, words.Count(len(step.Nodes), "node"))
	}
	if r.Taken == 0 {
		fmt.Fprintln(w, "No step has been taken.")
		return nil
	}
	p, err := d.NextPlan()
	if err != nil {
		return failed(err)
	}
	step := r.Steps[r.Taken-1]
	fmt.Fprintf(w, "\nStep %d. Copy every machine's folder to it. %s\n", r.Taken, instruction(step.Action))
	for _, id := range step.Nodes {
		switch id.Role() {
		case node.RoleRelay:
			relay := &p.Zones[id.Zone()].Relays[id.Index()]
			fmt.Fprintf(w, "  %s\t%s\tdefault: group %d\n", id, relay.Name, relay.Default())
		case node.RoleSite:
			fmt.Fprintf(w, "  %s\t%s\n", id, p.Sites[id.Index()].Name)
		default:
		}
	}
	return nil
}

func instruction(action deploy.Action) string {
	return map[deploy.Action]string{
		deploy.Withdraw:   "These transfers must not be in force during the rollout. Return each to its normal position, and then restart its node:",
		deploy.StopAgents: fmt.Sprintf("Stop every agent. Then wait %v, and see that every relay is on its default.", deploy.Quiet),
		deploy.LoadRelays: "For each of these relays, in any order: stop its gateway, and then load its groups from the new groups.csv\n" +
			"in one change, with the default both active and the watchdog's fallback. Leave the gateway stopped.",
		deploy.ChangeSites: "Start every relay's gateway, and restart the API. Restart each site, once its inverter is no longer\nlimited. Give any site that has no device its status again.",
		deploy.StartAgents: "Start every agent, on the disk that it had. That is the last step.",
	}[action]
}
