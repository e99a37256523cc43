package commands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/docr"
)

func init() { subcommands = append(subcommands, newOptimise) }

func newOptimise() *cobra.Command {
	var (
		problem                   docr.Problem
		relays, pairs, tms, plugs string
		limit                     time.Duration
		asJSON                    bool
	)
	cmd := &cobra.Command{
		Use:     "optimise --relays R.csv --pairs P.csv --plugs LIST",
		Aliases: []string{"optimize"},
		Short:   "Find the fastest coordinated settings from tables of fault currents",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := errors.Join(setRanges(&problem, tms, plugs), problem.ReadTables(relays, pairs)); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), limit)
			defer cancel()
			solution, err := docr.Solve(ctx, &problem)
			switch {
			case errors.Is(err, docr.ErrInfeasible):
				return broken(err)
			case errors.Is(err, context.DeadlineExceeded):
				return failed(errors.New("time ran out before any settings were found; raise --time-limit"))
			case err != nil:
				return err
			case asJSON:
				return failed(json.NewEncoder(cmd.OutOrStdout()).Encode(solution))
			}
			return failed(printOptimum(cmd.OutOrStdout(), solution))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&relays, "relays", "", "CSV with relay, ct_ratio, own_fault_a")
	flags.StringVar(&pairs, "pairs", "", "CSV with primary, backup, primary_fault_a, backup_fault_a")
	flags.Float64Var(&problem.MarginS, "margin", 0.3, "seconds by which each backup must trail")
	flags.StringVar(&tms, "tms", "0.1:1.1", "time multiplier, MIN:MAX or MIN:MAX:STEP")
	flags.StringVar(&plugs, "plugs", "", "plugs in secondary amps, A,B,C or MIN:MAX:STEP")
	flags.StringVar((*string)(&problem.Curve), "curve", string(protection.IECStandard), "the relays' curve")
	flags.DurationVar(&limit, "time-limit", 10*time.Second, "stop searching and report the gap after this long")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	requireFlags(cmd, "relays", "pairs", "plugs")
	return cmd
}

func setRanges(problem *docr.Problem, tms, plugs string) error {
	bounds, ok := splitNumbers(tms, ":")
	if !ok || len(bounds) < 2 || len(bounds) > 3 {
		return fmt.Errorf("--tms %q: write MIN:MAX or MIN:MAX:STEP, such as 0.1:1.1", tms)
	}
	bounds = append(bounds, 0)
	problem.MinTMS, problem.MaxTMS, problem.TMSStep = bounds[0], bounds[1], bounds[2]

	if problem.PlugsA, ok = splitNumbers(plugs, ","); ok {
		return nil
	}
	if bounds, ok = splitNumbers(plugs, ":"); !ok || len(bounds) != 3 || bounds[2] <= 0 {
		return fmt.Errorf("--plugs %q: write a list such as 0.5,1,2 or MIN:MAX:STEP", plugs)
	}
	for plug := bounds[0]; plug <= bounds[1]+1e-9 && len(problem.PlugsA) <= docr.MaxPlugs; plug += bounds[2] {
		problem.PlugsA = append(problem.PlugsA, math.Round(plug*1e9)/1e9)
	}
	return nil
}

func splitNumbers(text, separator string) (numbers []float64, ok bool) {
	for field := range strings.SplitSeq(text, separator) {
		number, err := strconv.ParseFloat(strings.TrimSpace(field), 64)
		if err != nil {
			return nil, false
		}
		numbers = append(numbers, number)
	}
	return numbers, true
}

func printOptimum(w io.Writer, s docr.Solution) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "relay\tplug_a\ttms\ttime_s")
	for _, setting := range s.Settings {
		_, _ = fmt.Fprintf(table, "%s\t%g\t%.6f\t%.4f\n", setting.Relay, setting.PlugA, setting.TMS, setting.TimeS)
	}
	proof := "proven optimal"
	if !s.Optimal {
		proof = fmt.Sprintf("no settings beat %.4f s, a gap of %.3g%%", s.BoundS, 100*s.Gap)
	}
	_, _ = fmt.Fprintf(table, "total %.4f s: %s\n", s.TotalS, proof)
	return table.Flush()
}
