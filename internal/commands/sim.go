package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/search"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

func init() { subcommands = append(subcommands, newSim) }

func newSim() *cobra.Command {
	var options sim.Options
	var seed, seeds uint64
	var compare, serve bool
	var layOut func(*scenario.Scenario) error
	cmd := &cobra.Command{
		Use:   "sim SCENARIO --out DIR",
		Short: "Play a scenario in virtual time, and check it",
		Long: "Play a scenario file, or a shipped scenario by name, in virtual time. A seed replays byte for byte.\n" +
			"With --seeds, DIR gets seeds.json and the whole run of the first seed that fails, or else of the first.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				s.Seed = seed
			}
			if err := checkSeeds(s.Seed, seeds); err != nil {
				return err
			}
			if err := layOut(s); err != nil {
				return err
			}
			s.Grid.Compare = compare
			g, p, err := s.BuildToPlay()
			if err != nil {
				return err
			}
			if serve {
				s.Servers = max(s.Servers, scenario.MostAgents(p))
				cmd.PrintErrf("%s: %s\n", s.Name, timeline.New(s, g, p).Layout())
			}
			play := func(ctx context.Context, seed uint64, options sim.Options) (*report.Report, error) {
				seeded := *s
				seeded.Seed = seed
				return sim.Play(ctx, timeline.New(&seeded, g, p), options)
			}
			return intoRun(cmd, options.Dir, func(stage string) (*report.Report, error) {
				shown := s.Seed
				if seeds > 1 {
					sweep := search.Sweep{First: s.Seed, Count: seeds, Play: func(ctx context.Context, seed uint64) (*report.Report, error) {
						return play(ctx, seed, sim.Options{Control: options.Control, Quick: true})
					}}
					if shown, err = runSweep(cmd, sweep, stage); err != nil {
						return nil, err
					}
				}
				say := everySecond(cmd)
				options.Progress = func(played time.Duration) { say("%s: %v of %v played", s.Name, played.Round(time.Second), s.Duration) }
				options.Dir = stage
				return play(cmd.Context(), shown, options)
			})
		},
	}
	requiredText(cmd, &options.Dir, "out", "directory for the grid, the plan, the history and the report")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "replaces the scenario's seed")
	compareFlag(cmd, &compare)
	cmd.Flags().Uint64Var(&seeds, "seeds", 1, "play this many seeds, counting up")
	controlFlag(cmd, &options.Control)
	cmd.Flags().BoolVar(&serve, "serve", false, "as for run, but nodes that share a process do not wait for each other in virtual time")
	layOut = serversFlag(cmd, &serve)
	return cmd
}

func checkSeeds(first, count uint64) error {
	if count == 0 || first > math.MaxInt64 || count-1 > math.MaxInt64-first {
		return fmt.Errorf("--seed and --seeds must give at least one seed, and none above %d", math.MaxInt64)
	}
	return nil
}

// intoRun has play write a run, which then replaces the one in dir, and concludes. A simulation that a
// node's failure cut short is kept, as the evidence. After any other error the old run stays.
func intoRun(cmd *cobra.Command, dir string, play func(stage string) (*report.Report, error), more ...string) error {
	var r *report.Report
	var cutShort error
	err := history.Replace(dir, func(stage string) (err error) {
		if r, err = play(stage); errors.Is(err, sim.ErrCutShort) {
			cutShort, err = err, nil
		}
		return err
	}, more...)
	if errors.Is(err, history.ErrInTheWay) {
		return err
	}
	return conclude(cmd, r, cmp.Or(err, cutShort))
}

// conclude prints a run's summary and gives its exit status.
func conclude(cmd *cobra.Command, r *report.Report, err error) error {
	if err != nil {
		return failed(err)
	}
	r.Summary(cmd.OutOrStdout())
	return brokenIn(r)
}

func brokenIn(r *report.Report) error {
	if r.Broken() != nil {
		return broken(errors.New("a promise was broken"))
	}
	return nil
}

// everySecond returns a printer of progress that skips what comes too soon after the last.
func everySecond(cmd *cobra.Command) func(format string, args ...any) {
	last := time.Now()
	return func(format string, args ...any) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			cmd.PrintErrf(format+"\n", args...)
		}
	}
}

func controlFlag(cmd *cobra.Command, control *history.Control) {
	controls := []history.Control{history.Unordered, history.LoneFallback, history.PerChange, history.AlwaysDefault, history.EarlyClose}
	cmd.Flags().Func("control", fmt.Sprintf("`NAME` of a deliberately wrong behaviour, one of %v", controls), func(name string) error {
		if *control = history.Control(name); !slices.Contains(controls, *control) {
			return fmt.Errorf("it is not one of %v", controls)
		}
		return nil
	})
}

func compareFlag(cmd *cobra.Command, compare *bool) {
	cmd.Flags().BoolVar(compare, "compare", true, "if the scenario has faults, find the best fixed settings for the report's gain, which takes several times as long as its plan")
}
