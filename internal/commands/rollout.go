package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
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
		RunE:  showHelp,
	}
	cmd.AddCommand(newRolloutBegin(), newRolloutStep(), &cobra.Command{
		Use: "status DIR", Short: "List the steps, and what the present one asks for",
		Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			d, err := deploy.Open(args[0])
			if err != nil {
				return err
			}
			return printRollout(cmd.OutOrStdout(), d, d.Rollout)
		},
	}, &cobra.Command{
		Use: "abandon DIR", Short: "Forget a rollout or an amendment of which no step has been taken",
		Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			d, err := deploy.Open(args[0])
			if err != nil {
				return err
			}
			if err := d.Abandon(); err != nil {
				return deployError(err)
			}
			return printRollout(cmd.OutOrStdout(), d, nil)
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
		layout, err := d.Lay(to, inv)
		if err != nil {
			return fmt.Errorf("%s: %w", inventoryFile, err)
		}
		if err := d.Begin(layout, g, to, deploy.Steps(from, to, route, layout.Roster)); err != nil {
			return deployError(err)
		}
		printNotes(cmd, layout.Notes())
		printInherited(cmd.OutOrStdout(), route.Inherited)
		return printRollout(cmd.OutOrStdout(), d, d.Rollout)
	}
	cmd.Flags().StringVar(&fromFile, "from", "", "the plan `file` that is running")
	cmd.Flags().StringVar(&toFile, "to", "", "the new plan `file`")
	cmd.Flags().StringVar(&gridFile, "grid", "", "the grid `file`, as the grid will be during the rollout")
	cmd.Flags().StringVar(&inventoryFile, "inventory", "", "the `file` that lists machines and devices")
	requireFlags(cmd, "from", "to", "grid", "inventory")
	return cmd
}

// printInherited gives each relay's first failure. verify lists them all.
func printInherited(out io.Writer, failures []proof.Failure) {
	if len(failures) > 0 {
		fmt.Fprintf(out, "The running plan has %s on this grid, which loading the relays will end. Each relay's first:\n", words.Count(len(failures), "failure"))
	}
	for _, f := range slices.CompactFunc(failures, func(a, b proof.Failure) bool { return a.Relay == b.Relay }) {
		fmt.Fprintf(out, "  %s %s\n", f.Relay, f.Problem)
	}
}

type stepOptions struct {
	ctlOptions
	wait      time.Duration
	unchecked bool
}

func newRolloutStep() *cobra.Command {
	o := new(stepOptions)
	cmd := &cobra.Command{
		Use: "step DIR NUMBER", Short: "Check that the step before is done everywhere, and bring the machines' folders to this one",
		Args: cobra.ExactArgs(2), RunE: o.take,
	}
	o.addFlags(cmd)
	return cmd
}

func (o *stepOptions) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	o.ctlOptions.addFlags(flags, "where the deployment has it listen", ", or the deployment's")
	flags.DurationVar(&o.wait, "wait", 0, "how long to keep checking, besides the time for leases and promises to end")
	flags.BoolVar(&o.unchecked, "unchecked", false, "do not look at the running system; its safety then rests on you")
}

// await checks the running system until it is ready for the next step, or the wait is over.
func (o *stepOptions) await(cmd *cobra.Command, d *deploy.Deployment) ([]node.ID, error) {
	const advice = "the running system cannot be checked: %w\nSay where its API is with --api, or check it yourself and give --unchecked"
	address, tokenFile, err := d.LocalAPI()
	if err != nil {
		return nil, fmt.Errorf(advice, err)
	}
	o.address, o.tokenFile = cmp.Or(o.address, os.Getenv("EPOCHRELAY_API"), address), cmp.Or(o.tokenFile, os.Getenv("EPOCHRELAY_TOKEN_FILE"), tokenFile)
	client, err := o.client()
	if err != nil {
		return nil, fmt.Errorf(advice, err)
	}
	gate, err := d.Gate()
	if err != nil {
		return nil, failed(err)
	}
	for deadline := time.Now().Add(o.wait); ; {
		unseen, err := gate.Check(cmd.Context(), client.Get)
		early, known := errors.AsType[*ready.TooEarly](err)
		pause := time.Second
		switch {
		case known && early.Remaining > 0:
			pause = early.Remaining
			fmt.Fprintf(cmd.ErrOrStderr(), "Waiting: %s.\n", early.Causes[0])
		case err != nil && time.Now().Before(deadline):
		case err != nil && !known:
			return nil, fmt.Errorf(advice, err)
		default:
			return unseen, err
		}
		select {
		case <-time.After(pause):
		case <-cmd.Context().Done():
			return nil, failed(cmd.Context().Err())
		}
	}
}

func (o *stepOptions) take(cmd *cobra.Command, args []string) error {
	number, err := strconv.Atoi(args[1])
	if err != nil {
		return fmt.Errorf("the step must be a number, not %q", args[1])
	}
	d, err := deploy.Open(args[0])
	if err != nil {
		return err
	}
	if err := o.step(cmd, d, number); err != nil {
		return err
	}
	return printRollout(cmd.OutOrStdout(), d, cmp.Or(d.Rollout, d.Finished))
}

func (o *stepOptions) step(cmd *cobra.Command, d *deploy.Deployment, number int) (err error) {
	var unseen []node.ID
	if d.IsNext(number) && !o.unchecked {
		if unseen, err = o.await(cmd, d); err != nil {
			return err
		}
	}
	if len(unseen) > 0 {
		printNotes(cmd, []string{fmt.Sprintf("the API does not hear %s, such as %s. Later steps cannot check those, so see to them yourself", words.Count(len(unseen), "node"), unseen[0])})
	}
	return deployError(d.Take(number, unseen...))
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
		fmt.Fprintln(w, "No step has been taken. The console shows this once the API's folder is copied.")
		return nil
	}
	return printStep(w, d, r)
}

func printStep(w io.Writer, d *deploy.Deployment, r *deploy.Rollout) error {
	p, err := d.NextPlan()
	if err != nil {
		return failed(err)
	}
	step := r.Steps[r.Taken-1]
	fmt.Fprintf(w, "\nStep %d. Copy every machine's folder to it. %s\n", r.Taken, r.Instruction())
	for _, id := range step.Nodes {
		switch role := id.Role(); {
		case role == node.RoleAgent && r.Zones == nil:
		case role == node.RoleAgent:
			fmt.Fprintf(w, "  %s\t%s\n", id, p.Zones[id.Zone()].Name)
		case deploy.Leaves(p, id):
			fmt.Fprintf(w, "  %s\t%s\tgoes\n", id, r.Name(p, id))
		case role == node.RoleRelay:
			relay := &p.Zones[id.Zone()].Relays[id.Index()]
			fmt.Fprintf(w, "  %s\t%s\tdefault: group %d of %d\n", id, relay.Name, relay.Default(), relay.Groups())
		default:
			fmt.Fprintf(w, "  %s\t%s\n", id, r.Name(p, id))
		}
	}
	return nil
}
