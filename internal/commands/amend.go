package commands

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newAmend) }

type amendOptions struct {
	stepOptions
	gridFile, inventoryFile, out, scheme string
	everyGroup                           bool
}

func newAmend() *cobra.Command {
	o := new(amendOptions)
	cmd := &cobra.Command{
		Use:   "amend DIR --grid GRID --inventory INVENTORY.toml --out PLAN-DIR",
		Short: "Add or remove a site, a relay or a feeder, while every other substation runs on",
		Long: "Plan the substations in which GRID differs from the one that the deployment DIR runs, list the relays whose\n" +
			"settings change, and then guide you through the steps. Give it again to go on after an interruption.\n\n" +
			"It exits with 1 if there is no plan or no safe order. The order of loading is proven on the old grid, and the new\n" +
			"defaults on both. Where no node reads a relay's stamp, give your word with the next number, as in: 3 loaded r0.1\n" +
			"Copy each API's folder after the planning and after each step, so that the console shows how far it has got.",
		Args: cobra.ExactArgs(1), RunE: o.run,
	}
	requiredText(cmd, &o.gridFile, "grid", "the grid `file`, with the change made")
	requiredText(cmd, &o.inventoryFile, "inventory", "the `file` that lists machines and devices, with the change made")
	requiredText(cmd, &o.out, "out", "the directory for the new plan, and the groups of the substations concerned")
	cmd.Flags().StringVar(&o.scheme, "scheme", "", "as for plan")
	cmd.Flags().BoolVar(&o.everyGroup, "every-group", false, "as for plan")
	o.addFlags(cmd)
	return cmd
}

func (o *amendOptions) run(cmd *cobra.Command, args []string) error {
	d, openErr := deploy.Resume(args[0])
	g, gridErr := scenario.ReadGrid(o.gridFile)
	inv, inventoryErr := inventory.Read(o.inventoryFile)
	err := errors.Join(openErr, gridErr, inventoryErr)
	switch {
	case err != nil:
	case d.Rollout == nil || d.Rollout.Taken == 0:
		err = o.begin(cmd, d, g, inv)
	case d.Rollout.Amends() && resumes(d, g):
		if err = mend(cmd, d, inv, o.inventoryFile); errors.Is(err, deploy.ErrNothingToMend) {
			err = printRollout(cmd.OutOrStdout(), d, d.Rollout)
		}
	default:
		err = d.Idle()
	}
	if err != nil {
		return err
	}
	return o.guide(cmd, d)
}

func resumes(d *deploy.Deployment, g *grid.Grid) bool {
	begun, err := d.NextGrid()
	if err != nil {
		return false
	}
	was, wasErr := begun.Text()
	is, isErr := g.Text()
	return errors.Join(wasErr, isErr) == nil && bytes.Equal(was, is)
}

func (o *amendOptions) begin(cmd *cobra.Command, d *deploy.Deployment, g *grid.Grid, inv *inventory.Inventory) error {
	running, err := d.Running()
	if err != nil {
		return err
	}
	var change *deploy.Prepared
	out, why := newPlanOutput(g), newReasons()
	out.partial = true
	err = out.save(o.out, planFiles(), func() (*plan.Plan, error) {
		progress := showProgress(cmd.ErrOrStderr())
		defer progress.stop()
		next, route, err := planner.Amend(running, g, planner.Options{
			Scheme: planner.Scheme(o.scheme), Cautious: true, EveryGroup: o.everyGroup, Inspect: out.inspect, Progress: progress.set, Explain: why.add,
		})
		if err != nil {
			return nil, unproven(o.gridFile, err)
		}
		// A refusal must leave the output alone, which may have the running plan.
		change, err = d.Prepare(deploy.Change{From: running, To: planner.Running{Grid: g, Plan: next}, Route: route}, inv)
		return next, changeError(o.inventoryFile, err)
	})
	if err != nil {
		return err
	}
	if err := begin(cmd, d, change); err != nil {
		return err
	}
	route := change.Route
	w := cmd.OutOrStdout()
	fmt.Fprintf(w, "Planned %s. Left running: %s.\n", strings.Join(d.Rollout.ZoneNames, ", "), words.Count(len(running.Plan.Zones)-len(route.Zones), "other zone"))
	out.summary.Coverage.Print(w, &g.Limits)
	printInherited(w, route.Inherited)
	printDifferences(w, &change.Change)
	why.printReloads(w, &running, &change.To)
	fmt.Fprintf(w, "Wrote the plan, and %s for these zones, in %s.\n\n", groups.FileName, o.out)
	return printRollout(w, d, d.Rollout)
}

func printDifferences(w io.Writer, c *deploy.Change) {
	changes, same := c.Differences()
	fmt.Fprintln(w, "What changes:")
	for _, change := range changes {
		fmt.Fprintf(w, "  %s\t%s\n", change.Name, change.What)
	}
	fmt.Fprintf(w, "Left as they are in these zones: %s.\n", words.Count(same, "relay"))
}

// guide takes each step once its operator says that the last is done, and the running system agrees.
func (o *amendOptions) guide(cmd *cobra.Command, d *deploy.Deployment) error {
	w, answers := cmd.OutOrStdout(), bufio.NewScanner(cmd.InOrStdin())
	for d.Rollout != nil {
		number := d.Rollout.Taken + 1
		if number > 1 {
			fmt.Fprint(w, "\nOnce that is done everywhere, type")
		} else {
			fmt.Fprint(w, "\nType")
		}
		fmt.Fprintf(w, " %d and Enter to take that step.\n", number)
		if unread := d.Rollout.Unread(); len(unread) > 0 {
			fmt.Fprintf(w, "No gateway reads the stamp of some relays. To say that they are loaded, type: %d loaded %s\n", number, deploy.Spaced(unread))
		}
		if !answers.Scan() {
			fmt.Fprintln(w, "To go on, give this command again, or epochrelay rollout step.")
			return nil
		}
		// A stray Enter must not pass for a wave that has been loaded.
		typed, loaded, _ := strings.Cut(answers.Text(), "loaded")
		if strings.TrimSpace(typed) != fmt.Sprint(number) {
			continue
		}
		o.loaded = append(o.loaded, strings.Fields(loaded)...)
		err := o.step(cmd, d, number)
		if early, refused := errors.AsType[*ready.TooEarly](err); refused {
			fmt.Fprintln(w, "Refused:", early)
			continue
		}
		o.loaded = nil // the word is for one wave
		if err == nil {
			err = printStep(w, d, cmp.Or(d.Rollout, d.Finished))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
