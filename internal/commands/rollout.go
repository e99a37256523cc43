package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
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
			d, err := deploy.Resume(args[0])
			if err != nil {
				return err
			}
			return printRollout(cmd.OutOrStdout(), d, d.Rollout)
		},
	}, newRolloutAbandon())
	return cmd
}

func newRolloutAbandon() *cobra.Command {
	o := new(stepOptions)
	cmd := &cobra.Command{
		Use: "abandon DIR", Short: "Go back from a rollout or an amendment that has yet to load a relay or change the grid",
		Args: cobra.ExactArgs(1), RunE: o.abandon,
	}
	o.addCheckFlags(cmd)
	return cmd
}

func (o *stepOptions) abandon(cmd *cobra.Command, args []string) error {
	d, err := deploy.Resume(args[0])
	if err != nil {
		return err
	}
	found, err := o.checkWayBack(cmd, d)
	if err != nil {
		return err
	}
	abandoned := d.Rollout
	restored, err := d.Abandon(found)
	if err != nil {
		return deployError(err)
	}
	if abandoned != nil && abandoned.Taken > 0 && abandoned.Steps[abandoned.Taken-1].Action == deploy.LoadRelays {
		printNotes(cmd, []string{"call the crews off before you copy anything. No stamp shows whether a fuse's link or a CT has been changed"})
	}
	if len(restored) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Copy every machine's folder to it. Then start those of these nodes that are stopped, and restart any transfer's node: %s\n", deploy.Spaced(restored))
	} else if found != nil {
		fmt.Fprintln(cmd.OutOrStdout(), "Any rollout that the folder had lost is abandoned. Copy every machine's folder to it, and start any node that is stopped.")
	}
	return printRollout(cmd.OutOrStdout(), d, nil)
}

// checkWayBack returns nil if the abandonment may go on without a check that has passed.
func (o *stepOptions) checkWayBack(cmd *cobra.Command, d *deploy.Deployment) (*ready.Findings, error) {
	gate, err := d.WayBack()
	if err != nil || o.unchecked {
		return nil, deployError(err)
	}
	found, err := o.await(cmd, d, gate)
	if err == nil || d.MayHaveFences() || len(found.Fences) > 0 || cmd.Context().Err() != nil {
		return &found, err
	}
	printNotes(cmd, []string{"not every relay was found on this plan. If the folder is an older copy, and a later rollout has taken a step, give this again once the API hears them all"})
	return nil, nil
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
	unheard   []string
	loaded    []string
	found     readBack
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
	o.addCheckFlags(cmd)
	cmd.Flags().StringSliceVar(&o.loaded, "loaded", nil, "`nodes`, patterns or machines whose relays the last step has loaded, where no gateway reads their stamp; you answer for each")
	o.found.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("found", "unchecked")
}

func (o *stepOptions) addCheckFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	o.ctlOptions.addFlags(flags, "where the deployment has it listen", ", or the deployment's")
	flags.DurationVar(&o.wait, "wait", 0, "how long to keep checking, besides the time for leases and promises to end")
	flags.StringSliceVar(&o.unheard, "unheard", nil, "`nodes`, patterns or machines to go on without if they are silent; you answer for each")
	flags.BoolVar(&o.unchecked, "unchecked", false, "do not look at the running system; its safety then rests on you")
}

// await checks the running system until it passes a gate, or the wait is over.
func (o *stepOptions) await(cmd *cobra.Command, d *deploy.Deployment, gate *ready.Gate) (found ready.Findings, err error) {
	const advice = "the running system cannot be checked: %w\nSay where its API is with --api, or check it yourself and give --unchecked"
	address, tokenFile, err := d.LocalAPI()
	if err != nil {
		return found, fmt.Errorf(advice, err)
	}
	o.address, o.tokenFile = cmp.Or(o.address, os.Getenv("EPOCHRELAY_API"), address), cmp.Or(o.tokenFile, os.Getenv("EPOCHRELAY_TOKEN_FILE"), tokenFile)
	apis, err := o.eachAPI()
	if err != nil {
		return found, fmt.Errorf(advice, err)
	}
	if gate.Loaded, err = d.SelectNext(o.loaded); err != nil {
		return found, fmt.Errorf("--loaded: %w", err)
	}
	matching, err := o.found.loaded(cmd, d)
	if err != nil {
		return found, err
	}
	gate.Loaded = append(gate.Loaded, matching...)
	answeredFor, err := d.Select(o.unheard)
	if err != nil {
		return found, fmt.Errorf("--unheard: %w", err)
	}
	gate.Unseen = slices.Concat(gate.Unseen, answeredFor)
	for deadline := time.Now().Add(o.wait); ; {
		found, err = gate.CheckAll(cmd.Context(), d.APIs(), apis)
		early, known := errors.AsType[*ready.TooEarly](err)
		pause := time.Second
		switch {
		case known && early.Remaining > 0:
			pause = early.Remaining
			fmt.Fprintf(cmd.ErrOrStderr(), "Waiting: %s.\n", early.Causes[0])
		case err != nil && time.Now().Before(deadline):
		case err != nil && !known:
			return found, fmt.Errorf(advice, err)
		default:
			return found, err
		}
		select {
		case <-time.After(pause):
		case <-cmd.Context().Done():
			return found, failed(cmd.Context().Err())
		}
	}
}

func (o *stepOptions) take(cmd *cobra.Command, args []string) error {
	number, err := strconv.Atoi(args[1])
	if err != nil {
		return fmt.Errorf("the step must be a number, not %q", args[1])
	}
	d, err := deploy.Resume(args[0])
	if err != nil {
		return err
	}
	if err := o.step(cmd, d, number); err != nil {
		return err
	}
	return printRollout(cmd.OutOrStdout(), d, cmp.Or(d.Rollout, d.Finished))
}

func (o *stepOptions) step(cmd *cobra.Command, d *deploy.Deployment, number int) error {
	var unseen []node.ID
	if d.IsNext(number) && !o.unchecked {
		gate, err := d.Gate()
		if err != nil {
			return deployError(err)
		}
		found, err := o.await(cmd, d, gate)
		if err != nil {
			return err
		}
		unseen = found.Unseen
	}
	if len(unseen) > 0 {
		printNotes(cmd, []string{"no step can check these nodes, so see to them yourself, and let none start before it has its new folder: " + deploy.Spaced(unseen)})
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
		printModes(w, r)
		fmt.Fprintln(w, "No step has been taken. The console shows this once the API's folder is copied.")
		return nil
	}
	return printStep(w, d, r)
}

// printModes says which of the feeders concerned may stay in which modes.
func printModes(w io.Writer, r *deploy.Rollout) {
	feeders := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(r.Modes)) {
		fate := "Must be in normal"
		if kept := r.Modes[name].Kept; len(kept) > 0 {
			fate = "May stay in " + strings.Join(slices.Sorted(maps.Keys(kept)), " or ")
		}
		feeders[fate] = append(feeders[fate], name)
	}
	for _, fate := range slices.Sorted(maps.Keys(feeders)) {
		fmt.Fprintf(w, "%s: %s.\n", fate, strings.Join(feeders[fate], ", "))
	}
}

const servedAdvice = "After the copy, reload each machine. That stops, starts and restarts its nodes as needed, all but the API."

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
		case id.IsStandby():
			fmt.Fprintf(w, "  %s\t%s\t%s\n", id, r.Name(p, id), r.Task(id))
		case role == node.RoleRelay && p.Zones[id.Zone()].Relays[id.Index()].IsFuse():
			fmt.Fprintf(w, "  %s\t%s\ta fuse: it needs work only if it is new or its link changes\n", id, r.Name(p, id))
		case role == node.RoleRelay:
			relay := &p.Zones[id.Zone()].Relays[id.Index()]
			task := fmt.Sprintf("default: group %d of %d; %s", relay.Default(), relay.Groups(), r.Task(id))
			fmt.Fprintf(w, "  %s\t%s\t%s\n", id, relay.Name, strings.TrimSuffix(task, "; "))
		default:
			fmt.Fprintf(w, "  %s\t%s\n", id, r.Name(p, id))
		}
	}
	if d.Served {
		fmt.Fprintln(w, servedAdvice)
	}
	return nil
}
