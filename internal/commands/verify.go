package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newVerify) }

func newVerify() *cobra.Command {
	var (
		path, dir string
		without   []string
		asJSON    bool
	)
	cmd := &cobra.Command{
		Use:   "verify GRID --groups GROUPS.csv",
		Short: "Prove or refute setting groups, given in the form that plan writes",
		Args:  cobra.ExactArgs(1),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		g, err := scenario.ReadGrid(args[0])
		if err != nil {
			return err
		}
		leaveOut, err := transfersNamed(g, without)
		if err != nil {
			return err
		}
		table, err := groups.Read(path, g)
		if err != nil {
			return err
		}
		p, err := planner.Verify(g, table.Ladders, leaveOut)
		if refusal, refused := errors.AsType[*planner.Refusal](err); refused {
			printVerdict(cmd.OutOrStdout(), verdict{Failures: refusal.Failures}, asJSON)
			return broken(fmt.Errorf("%s: not proven; failures: %d", path, len(refusal.Failures)))
		} else if err != nil {
			return fmt.Errorf("%s with %s: %w", args[0], path, err)
		}
		printVerdict(cmd.OutOrStdout(), verdict{Proven: true, Counts: new(figures.Count(p)), Transitions: figures.Transitions(p)}, asJSON)
		if dir == "" {
			return nil
		}
		return savePlan(dir, p)
	}
	flags := cmd.Flags()
	flags.StringVar(&path, "groups", "", "the table of groups")
	flags.StringVar(&dir, "out", "", "if they pass, write "+plan.FileName+" into this directory, ready to run")
	flags.StringArrayVar(&without, "without-transfer", nil, "refuse this transfer instead of proving it; may be repeated")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	_ = cmd.MarkFlagRequired("groups")
	return cmd
}

func transfersNamed(g *grid.Grid, names []string) (transfers []int, err error) {
	for _, name := range names {
		index := slices.IndexFunc(g.Transfers, func(t grid.Transfer) bool { return t.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("--without-transfer: the grid has no transfer %q", name)
		}
		transfers = append(transfers, index)
	}
	return transfers, nil
}

type verdict struct {
	Proven bool `json:"proven"`
	*figures.Counts
	Transitions []figures.Transition `json:"ordered,omitempty"`
	Failures    []proof.Failure      `json:"failures,omitempty"`
}

func printVerdict(w io.Writer, v verdict, asJSON bool) {
	if asJSON {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		_ = encoder.Encode(v)
		return
	}
	for i := range v.Failures {
		fmt.Fprintln(w, &v.Failures[i])
	}
	for _, transition := range v.Transitions {
		fmt.Fprintln(w, transition)
	}
	if v.Proven {
		v.Print(w)
	}
}
