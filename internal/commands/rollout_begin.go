package commands

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

type beginOptions struct{ fromFile, toFile, gridFile, toGridFile, inventoryFile string }

func newRolloutBegin() *cobra.Command {
	o := new(beginOptions)
	cmd := &cobra.Command{
		Use:   "begin DIR --from PLAN --to PLAN --grid GRID --inventory INVENTORY.toml",
		Short: "Prove an order of change, or refuse; nothing running is touched",
		Long: "Prove an order in which the relays can go from their old defaults to the new. Nothing running is touched.\n" +
			"If there is no such order, it names a pair of relays, and exits with 1. Both plans need the same feeders, relays,\n" +
			"sites, transfers, islands and agents, by name and in order. The new defaults must be proven on GRID.\n\n" +
			"Make the new plan with plan --after. Each new default then trails its primaries' old defaults as well as their new\n" +
			"ones, so that backups can go first. Without --afresh it does so under transfers too, if that spares you withdrawing\n" +
			"them. A plan made without --after often has a pair whose settings cross, and then there is no safe order.",
		Args: cobra.ExactArgs(1), RunE: o.run,
	}
	requiredText(cmd, &o.fromFile, "from", "the plan `file` that is running")
	requiredText(cmd, &o.toFile, "to", "the new plan `file`")
	requiredText(cmd, &o.gridFile, "grid", "the grid `file`, as the grid will be during the rollout")
	requiredText(cmd, &o.inventoryFile, "inventory", "the `file` that lists machines and devices")
	cmd.Flags().StringVar(&o.toGridFile, "to-grid", "", "the grid `file` that the new plan was made for; by default "+plan.GridFileName+" beside it")
	return cmd
}

func (o *beginOptions) run(cmd *cobra.Command, args []string) error {
	d, openErr := deploy.Resume(args[0])
	from, fromErr := plan.Load(o.fromFile)
	to, toErr := plan.Load(o.toFile)
	g, gridErr := scenario.ReadGrid(o.gridFile)
	inv, inventoryErr := inventory.Read(o.inventoryFile)
	switch err := errors.Join(openErr, fromErr, toErr, gridErr, inventoryErr); {
	case err != nil:
		return err
	case from.Digest != d.Plan:
		return fmt.Errorf("%s is not the plan that %s runs", o.fromFile, args[0])
	case to.Digest == d.Plan:
		return fmt.Errorf("%s runs %s already; deploy takes a new proof, or a changed grid, that leaves the plan as it is", args[0], o.toFile)
	case d.Rollout != nil && d.Rollout.Taken > 0 && d.Rollout.Plan == to.Digest:
		if err := mend(cmd, d, inv, o.inventoryFile); !errors.Is(err, deploy.ErrNothingToMend) {
			return err
		}
		return d.Idle()
	}
	c := deploy.Change{From: planner.Running{Grid: g, Plan: from}, To: planner.Running{Plan: to}}
	var toGridErr error
	if c.To.Grid, toGridErr = o.gridOf(to, g); toGridErr != nil {
		c.To.Grid = g // a plan that has no order is told first
	}
	route, err := c.From.ChangeoverTo(&c.To)
	if errors.Is(err, planner.ErrNoOrder) {
		return broken(fmt.Errorf("%w\nTo choose settings for a safe order, run plan again with --after %s --after-grid %s", err, o.fromFile, o.gridFile))
	} else if err := cmp.Or(err, toGridErr); err != nil {
		return err
	}
	if running, err := d.Running(); err == nil { // only a deployment with an API keeps its grid
		c.From = running
	}
	c.Route = c.From.Narrow(route, g, &c.To, d.Outdated(c.To, inv))
	change, err := d.Prepare(c, inv)
	if err != nil {
		return changeError(o.inventoryFile, err)
	}
	if err := begin(cmd, d, change); err != nil {
		return err
	}
	if names := d.Rollout.ZoneNames; names != nil {
		fmt.Fprintf(cmd.OutOrStdout(), "It concerns %s. Left running: %s.\n", strings.Join(names, ", "), words.Count(len(to.Zones)-len(names), "other zone"))
	}
	printInherited(cmd.OutOrStdout(), route.Inherited)
	return printRollout(cmd.OutOrStdout(), d, d.Rollout)
}

// gridOf finds the grid that the new plan was made for. The deployment keeps it, and later amendments start from it.
func (o *beginOptions) gridOf(to *plan.Plan, meanwhile *grid.Grid) (*grid.Grid, error) {
	file := o.toGridFile
	switch {
	case file != "":
	case to.Grid == "":
		return nil, fmt.Errorf("%s does not say which grid it was made for: give that with --to-grid", o.toFile)
	case to.MadeFor(meanwhile) == nil:
		return meanwhile, nil
	default:
		file = filepath.Join(filepath.Dir(o.toFile), plan.GridFileName)
	}
	g, err := scenario.ReadGrid(file)
	if err == nil {
		err = to.MadeFor(g)
	}
	if err != nil {
		return nil, fmt.Errorf("%s needs the grid that it was made for, which --to-grid can give. %s will not do: %w", o.toFile, file, err)
	}
	return g, nil
}

func begin(cmd *cobra.Command, d *deploy.Deployment, change *deploy.Prepared) error {
	notes := change.Notes()
	if d.Rollout != nil && d.Rollout.Plan != change.To.Plan.Digest {
		notes = append(notes, "this replaces another change of plan, of which no step had been taken")
	}
	if err := change.Begin(); err != nil {
		return deployError(err)
	}
	if len(change.Readdressed) > 0 {
		notes = append(notes, "a machine has a new host. "+reloadAdvice(change.Restart))
	}
	printNotes(cmd, notes)
	return nil
}

// mend takes up the inventory as it now is, in a rollout that is under way.
func mend(cmd *cobra.Command, d *deploy.Deployment, inv *inventory.Inventory, file string) error {
	restart, err := d.Mend(inv)
	if err != nil {
		return changeError(file, err)
	}
	return printMended(cmd, d, file, restart)
}

// readdress takes up new hosts in a rollout that is under way, as after a restore.
func readdress(cmd *cobra.Command, d *deploy.Deployment, inv *inventory.Inventory, file string) error {
	restart, err := d.Readdress(inv)
	if err != nil {
		return changeError(file, err)
	}
	return printMended(cmd, d, file, restart)
}

func printMended(cmd *cobra.Command, d *deploy.Deployment, file string, restart []node.ID) error {
	if err := printRollout(cmd.OutOrStdout(), d, d.Rollout); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "\n%s has changed. %s\n", file, reloadAdvice(restart))
	return nil
}

func reloadAdvice(restart []node.ID) string {
	const reload = "Copy the folders again, and reload the nodes."
	if len(restart) == 0 {
		return reload
	}
	return reload + " These need a restart: " + deploy.Spaced(restart)
}

func changeError(inventoryFile string, err error) error {
	if _, its := errors.AsType[*deploy.InventoryError](err); its {
		return fmt.Errorf("%s: %w", inventoryFile, err)
	}
	return deployError(err)
}
