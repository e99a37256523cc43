package commands

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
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
	var dir, path string
	var shrink bool
	cmd := &cobra.Command{
		Use:   "search --out DIR",
		Short: "Look for a broken promise in random scenarios",
		Long: "Simulate and check one small random scenario for each seed. DIR gets seeds.json and the whole run\n" +
			"of the first seed that fails, or else of the first, with its scenario and its story.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkSeeds(sweep.First, sweep.Count); err != nil {
				return err
			}
			if known := scenario.Procedures(); seeds.Procedure != "" && !slices.Contains(known, seeds.Procedure) {
				return fmt.Errorf("--operation: %q is not one of %v", seeds.Procedure, known)
			}
			text, err := givenScenario(path)
			if err != nil {
				return err
			}
			debug.SetGCPercent(searchGCPercent)
			return intoRun(cmd, dir, func(stage string) (*report.Report, error) {
				if path == "" {
					shown, err := runSweep(cmd, sweep, stage)
					if err != nil {
						return nil, err
					}
					text = seeds.Scenario(shown)
				}
				return replay(cmd.Context(), seeds, text, stage, shrink)
			}, search.ScenarioFile, search.StoryFile)
		},
	}
	requiredText(cmd, &dir, "out", "directory for the results")
	cmd.Flags().Uint64Var(&sweep.First, "seed", 0, "the first seed")
	cmd.Flags().Uint64Var(&sweep.Count, "seeds", 1000, "how many seeds")
	cmd.Flags().IntVar(&sweep.MostFailures, "most-failures", 20, "stop after this many; 0 is no limit")
	cmd.Flags().StringVar((*string)(&seeds.Procedure), "operation", "", fmt.Sprint("carry out one of ", scenario.Procedures(), " in each scenario"))
	cmd.Flags().BoolVar(&shrink, "shrink", false, "cut the scenario that fails down to the events that it needs")
	cmd.Flags().StringVar(&path, "scenario", "", "judge this `FILE`, as a search has written it, in place of any seeds")
	for _, other := range []string{"seed", "seeds", "operation"} {
		cmd.MarkFlagsMutuallyExclusive("scenario", other)
	}
	return cmd
}

// givenScenario returns the checked text of a scenario file, if one is named.
func givenScenario(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := files.ReadText(path)
	if err == nil {
		_, err = scenario.Parse(path, text)
	}
	return text, err
}

// replay records a scenario's run, and tells its story.
func replay(ctx context.Context, seeds *search.Search, text, dir string, shrink bool) (r *report.Report, err error) {
	symptom := func(text string) string { return search.Symptom(seeds.Try(ctx, text)) }
	if shrink {
		if first := symptom(text); first != "" {
			text, err = search.Shrink(text, func(text string) bool { return ctx.Err() == nil && symptom(text) == first })
		}
	}
	if err == nil {
		r, err = seeds.Replay(ctx, text, dir)
	}
	if err != nil {
		return nil, err
	}
	return r, search.Tell(dir, r)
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
