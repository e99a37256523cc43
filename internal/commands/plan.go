package commands

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newPlan) }

func newPlan() *cobra.Command {
	var dir, scheme, afterPlan, afterGrid string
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
		after, err := readRunning(afterPlan, afterGrid)
		if err != nil {
			return err
		}
		table, collector := groups.New(g), figures.NewCollector(g)
		p, err := planner.Plan(g, planner.Options{Scheme: planner.Scheme(scheme), After: after, Inspect: func(s *study.Study, ladders []study.Ladder) {
			table.Add(s, ladders)
			collector.Add(s, ladders)
		}})
		if err != nil {
			return unproven(args[0], err)
		}
		summary := collector.Summary(p)
		if err := savePlan(dir, p); err != nil {
			return err
		}
		if err := saveTables(dir, table, summary); err != nil {
			return failed(err)
		}
		gain := studypage.Section{Heading: "Gain and sensitivity", Text: summary.Verdict(), Rows: summary.Rows()}
		if err := studypage.Write(filepath.Join(dir, studypage.FileName), g, p, gain); err != nil {
			return failed(err)
		}
		summary.Print(cmd.OutOrStdout())
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, %s, %s and %s in %s.\n", studypage.FileName, plan.FileName, groups.FileName, figures.FileName, dir)
		return nil
	}
	cmd.Flags().StringVar(&dir, "out", "", "the directory to write into")
	cmd.Flags().StringVar(&scheme, "scheme", string(planner.Leases), fmt.Sprintf("how to adapt: one of %v", planner.Schemes()))
	cmd.Flags().StringVar(&afterPlan, "after", "", "the plan `file` that is running, so that the new one can be rolled out from it")
	cmd.Flags().StringVar(&afterGrid, "after-grid", "", "with --after, the grid `file` as the grid will be during the rollout")
	cmd.MarkFlagsRequiredTogether("after", "after-grid")
	_ = cmd.MarkFlagRequired("out")
	return cmd
}

func readRunning(planFile, gridFile string) (*planner.Running, error) {
	if planFile == "" {
		return nil, nil
	}
	p, planErr := plan.Load(planFile)
	g, gridErr := scenario.ReadGrid(gridFile)
	return &planner.Running{Grid: g, Plan: p}, errors.Join(planErr, gridErr)
}

// unproven names the file, and gives a refusal the status of a failed proof.
func unproven(path string, err error) error {
	err = fmt.Errorf("%s: %w", path, err)
	if _, refused := errors.AsType[*planner.Refusal](err); refused {
		return broken(err)
	}
	return err
}

func savePlan(dir string, p *plan.Plan) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	return failed(p.Save(filepath.Join(dir, plan.FileName)))
}

func saveTables(dir string, table *groups.Table, summary *figures.Summary) error {
	var rows bytes.Buffer
	if err := table.Write(&rows); err != nil {
		return err
	}
	text, err := json.MarshalIndent(summary, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, groups.FileName), rows.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, figures.FileName), append(text, '\n'), 0o644),
	)
}
