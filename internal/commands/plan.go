package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newPlan) }

func newPlan() *cobra.Command {
	var dir, scheme, afterPlan, afterGrid, keep string
	var everyGroup, compare, afresh bool
	cmd := &cobra.Command{
		Use:   "plan GRID --out DIR",
		Short: "Compute setting groups and prove their coordination table",
		Args:  cobra.ExactArgs(1),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		g, err := scenario.ReadGrid(args[0])
		if err != nil {
			return err
		}
		after, err := readRunning(cmp.Or(afterPlan, keep), afterGrid, g)
		if err != nil {
			return err
		}
		if afresh && after == nil && !slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.InService != nil }) {
			return errors.New("--afresh goes with --after, or with a grid that has settings in service")
		}
		if scheme == "" && after == nil {
			scheme = string(planner.Independent)
		}
		out, why := newPlanOutput(g), newReasons()
		out.collector.Compares = compare
		var p *plan.Plan
		err = out.save(dir, planFiles(), func() (*plan.Plan, error) {
			progress := showProgress(cmd.ErrOrStderr())
			defer progress.stop()
			options := planner.Options{Scheme: planner.Scheme(scheme), Cautious: true, EveryGroup: everyGroup, After: after, Afresh: afresh, Inspect: out.inspect, Progress: progress.set, Explain: why.add}
			if compare {
				options.Compare = planner.BestFixed
			}
			var err error
			if keep != "" {
				p, err = planner.Keep(after.Plan, g, options)
				return p, unproven(args[0], err)
			}
			p, err = planner.Plan(g, options)
			if refusal, refused := errors.AsType[*planner.Refusal](err); refused && after == nil {
				advise(progress, refusal)
			}
			if err == nil && after != nil {
				_, err = after.ChangeoverTo(&planner.Running{Grid: g, Plan: p})
			}
			return p, unproven(args[0], err)
		})
		if err != nil {
			return errors.Join(err, saveUnproven(cmd, dir, g, err))
		}
		noteOutdatedImport(cmd, g)
		out.summary.Print(cmd.OutOrStdout())
		for _, sentence := range out.modes {
			fmt.Fprintln(cmd.OutOrStdout(), sentence)
		}
		if len(out.changes.Rows) > 1 {
			fmt.Fprintln(cmd.OutOrStdout(), out.changes.Text, "The study lists each.")
		}
		if after != nil {
			why.printReloads(cmd.OutOrStdout(), after, &planner.Running{Grid: g, Plan: p})
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, %s, %s and %s in %s.\n", studypage.FileName, plan.FileName, groups.FileName, figures.FileName, dir)
		return nil
	}
	requiredText(cmd, &dir, "out", "the directory to write into")
	cmd.Flags().StringVar(&scheme, "scheme", "", fmt.Sprintf("how to adapt: one of %v (default %s, or the running plan's if that orders no pairs)", planner.Schemes(), planner.Independent))
	cmd.Flags().BoolVar(&everyGroup, "every-group", false, "keep groups that buy too little to be worth their changes")
	cmd.Flags().BoolVar(&compare, "compare", false, "also find the best fixed settings, for the gain in the report of a run on this plan")
	cmd.Flags().StringVar(&afterPlan, "after", "", "the plan `file` that is running, so that the new one can be rolled out from it")
	cmd.Flags().StringVar(&afterGrid, "after-grid", "", "with --after, the grid `file` as the grid will be during the rollout")
	cmd.Flags().BoolVar(&afresh, "afresh", false, "design every relay's groups anew, even where those in service or in --after are still proven")
	cmd.Flags().StringVar(&keep, "keep", "", "keep every setting of this plan `file` that is still proven, on a grid that has changed under it")
	cmd.MarkFlagsMutuallyExclusive("keep", "after")
	cmd.MarkFlagsMutuallyExclusive("keep", "afresh")
	cmd.MarkFlagsRequiredTogether("after", "after-grid")
	return cmd
}

// advise adds the changes that would give a plan.
//
// If the search for a remedy takes over 5 s, the refusal is shown meanwhile.
//
//reference:planning Refusals
func advise(progress *progress, refusal *planner.Refusal) {
	text := refusal.Error()
	early := time.AfterFunc(progressPeriod, func() {
		progress.print(text + "\nLooking for changes that would give a plan. That can take a minute, and may be interrupted.")
	})
	defer early.Stop()
	refusal.Advise(progress.set)
}

// unproven names the file, and gives a refusal the status of a failed proof.
func unproven(path string, err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s: %w", path, err)
	if _, refused := errors.AsType[*planner.Refusal](err); refused || errors.Is(err, planner.ErrNoOrder) {
		return broken(err)
	}
	return err
}

// saveUnproven writes the study of a refusal's settings. It leaves any plan in the folder alone, with its own study.
//
// Without a proof, only `study-unproven.html` is written. It lists the failures and has the plots, but no coordination table, modes
// or signatures. The next proof removes it.
//
//reference:planning The output folder
func saveUnproven(cmd *cobra.Command, dir string, g *grid.Grid, err error) error {
	refusal, refused := errors.AsType[*planner.Refusal](err)
	if !refused || refusal.Draft == nil || dir == "" {
		return nil
	}
	err = files.ReplaceSet(dir, []string{studypage.UnprovenFileName}, func(stage string) error {
		return studypage.WriteUnproven(filepath.Join(stage, studypage.UnprovenFileName), g, refusal.Draft, refusal.Failures)
	})
	if err == nil {
		cmd.PrintErrf("Wrote %s in %s, with the curves that fail.\n", studypage.UnprovenFileName, dir)
	}
	return err
}

// The files of a plan are replaced together, and never if one of them is an input. `verify` may read its table from the folder, and
// then leaves that file alone.
//
//reference:planning The output folder
func planFiles() []string {
	return []string{plan.FileName, plan.GridFileName, groups.FileName, figures.FileName, studypage.FileName}
}

// planOutput gathers what plan and verify say of a proven plan.
type planOutput struct {
	g         *grid.Grid
	table     *groups.Table
	collector *figures.Collector
	summary   *figures.Summary
	modes     []string
	// objections are the proof's to the settings in service, and changes what the plan does about those.
	objections *reasons
	changes    studypage.Section
	// partial says that only some substations were planned, so that the figures would mislead.
	partial bool
}

func newPlanOutput(g *grid.Grid) *planOutput {
	return &planOutput{g: g, table: groups.New(g), collector: figures.NewCollector(g), objections: newReasons()}
}

func (o *planOutput) inspect(s *study.Study, ladders []study.Ladder) {
	o.table.Add(s, ladders)
	o.collector.Add(s, ladders)
	for device, why := range planner.Objections(s, ladders) {
		o.objections.add(device, why)
	}
}

// save writes some of planFiles, and removes the study of an earlier refusal.
// It makes the plan only once it knows that none of them is an input.
func (o *planOutput) save(dir string, names []string, makePlan func() (*plan.Plan, error)) error {
	var unplanned error
	err := files.ReplaceSet(dir, append(slices.Clip(names), studypage.UnprovenFileName), func(stage string) error {
		var p *plan.Plan
		if p, unplanned = makePlan(); unplanned != nil {
			return unplanned
		}
		p.Grid, o.summary, o.modes = o.g.Digest(), o.collector.Summary(p), modes.Summary(p)
		if !o.partial {
			o.changes = studypage.Changes(o.g, p, o.objections.why)
		}
		var writers errgroup.Group
		for _, name := range names {
			if !o.partial || name == plan.FileName || name == plan.GridFileName || name == groups.FileName {
				writers.Go(func() error { return o.write(filepath.Join(stage, name), p) })
			}
		}
		return writers.Wait()
	})
	switch {
	case unplanned != nil:
		return unplanned
	case errors.Is(err, files.ErrInput):
		return fmt.Errorf("--out: %w", err)
	}
	return failed(err)
}

func (o *planOutput) write(path string, p *plan.Plan) error {
	switch filepath.Base(path) {
	case plan.FileName:
		return p.Save(path)
	case plan.GridFileName:
		return o.g.WriteFile(path)
	case groups.FileName:
		return files.Stream(path, files.Public, func(w io.Writer) error { return o.table.Write(w, p) })
	case figures.FileName:
		return files.Stream(path, files.Public, func(w io.Writer) error { return files.WriteIndented(w, o.summary) })
	}
	gain := studypage.Section{Heading: "Speed and sensitivity in normal", Ahead: true, Text: o.summary.Verdict() + " What the proof leaves out follows the feeders.", Rows: o.summary.Rows()}
	leftOut := studypage.Section{Heading: "What is left out", Text: o.summary.Coverage.Sentence(&o.g.Limits), Rows: [][]string{{"Left out", "Names"}}}
	for _, omission := range o.summary.Coverage.LeftOut {
		leftOut.Rows = append(leftOut.Rows, []string{omission.What, strings.Join(omission.Names, ", ")})
	}
	changes := studypage.Section{Heading: "Modes, and the way to each", Text: strings.Join(o.modes, " "), Rows: modes.Rows(p)}
	return studypage.Write(path, o.g, p, o.changes, gain, leftOut, changes)
}
