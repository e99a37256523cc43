package commands

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/search"
)

// searchGCPercent trades memory, of which a search needs little, for less time in the collector.
const searchGCPercent = 800

func init() { subcommands = append(subcommands, newSearch) }

func newSearch() *cobra.Command {
	seeds := new(search.Search)
	sweep := search.Sweep{Play: seeds.Play}
	var dir string
	cmd := &cobra.Command{
		Use:   "search --out DIR",
		Short: "Look for a broken promise in random scenarios",
		Long: "Simulate and check one small random scenario for each seed. DIR gets seeds.json and the whole run\n" +
			"of the first seed that fails, or else of the first, with its scenario.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkSeeds(sweep.First, sweep.Count); err != nil {
				return err
			}
			if known := scenario.Procedures(); seeds.Procedure != "" && !slices.Contains(known, seeds.Procedure) {
				return fmt.Errorf("--operation: %q is not one of %v", seeds.Procedure, known)
			}
			debug.SetGCPercent(searchGCPercent)
			return intoRun(cmd, dir, func(stage string) (*report.Report, error) {
				shown, err := runSweep(cmd, sweep, stage)
				if err != nil {
					return nil, err
				}
				return seeds.Replay(cmd.Context(), shown, stage)
			}, search.ScenarioFile)
		},
	}
	requiredText(cmd, &dir, "out", "directory for the results")
	cmd.Flags().Uint64Var(&sweep.First, "seed", 0, "the first seed")
	cmd.Flags().Uint64Var(&sweep.Count, "seeds", 1000, "how many seeds")
	cmd.Flags().IntVar(&sweep.MostFailures, "most-failures", 20, "stop after this many; 0 is no limit")
	cmd.Flags().StringVar((*string)(&seeds.Procedure), "operation", "", fmt.Sprint("carry out one of ", scenario.Procedures(), " in each scenario"))
	return cmd
}

// runSweep plays many seeds and reports on them. It returns the seed most worth a look.
func runSweep(cmd *cobra.Command, sweep search.Sweep, dir string) (uint64, error) {
	say := everySecond(cmd)
	sweep.Progress = func(t *search.Tally) { say("%d of %d seeds, %d failed", t.Seeds, sweep.Count, len(t.Failures)) }
	t, err := sweep.Run(cmd.Context())
	if err != nil {
		return 0, failed(err)
	}
	var text strings.Builder
	for _, f := range t.Failures {
		what, _, _ := strings.Cut(f.What, "\ngoroutine ") // the replay prints a crash's stack
		fmt.Fprintf(&text, "seed %d: %s\n", f.Seed, strings.ReplaceAll(what, "\n", "; "))
	}
	fmt.Fprintf(&text, "%s, %d failed. %.1f simulated hours: %d changes, %d transfers, %d injected failures, "+
		"%d elections, %d group changes, %d fallbacks, %d faults (%d in mid-switch).\n\n",
		words.Count(t.Seeds, "seed"), len(t.Failures), t.Simulated.Hours(), t.Changes, t.Transfers, t.Injected,
		t.Elections, t.GroupChanges, t.Fallbacks, t.Faults, t.DuringSwitch)
	if _, err := fmt.Fprint(cmd.OutOrStdout(), text.String()); err != nil {
		return 0, failed(err)
	}
	shown := sweep.First
	if len(t.Failures) > 0 {
		shown = t.Failures[0].Seed
	}
	return shown, failed(t.Save(dir))
}
