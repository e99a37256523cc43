package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/planning/makers"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newSettings) }

func newSettings() *cobra.Command {
	cmd := &cobra.Command{Use: "settings", Short: "Put a plan into a relay maker's words, and compare it with what the relays hold", Args: cobra.NoArgs, RunE: showHelp}
	cmd.AddCommand(newSettingsExport(), newSettingsCompare(), &cobra.Command{
		Use: "template NAME", Short: "Print a built-in template, to start your own from: " + makers.Shipped,
		Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			text, err := makers.ShippedText(args[0])
			if err != nil {
				return err
			}
			_, err = io.WriteString(cmd.OutOrStdout(), text)
			return failed(err)
		},
	})
	return cmd
}

// settingsJob is a plan's relays with their templates, and those of them that the user chose.
type settingsJob struct {
	gridFile          string
	choices, patterns []string

	all, chosen []makers.Relay
	templates   makers.Templates
}

func templateFlag(cmd *cobra.Command, choices *[]string) {
	cmd.Flags().StringArrayVar(choices, "template", nil, "the maker's names and units: a `file`, or one of "+makers.Shipped+", which are not checked against their manuals; TYPE=FILE is for one type of relay")
}

func newSettingsJob(cmd *cobra.Command) *settingsJob {
	j := new(settingsJob)
	templateFlag(cmd, &j.choices)
	cmd.Flags().StringVar(&j.gridFile, "grid", "", "the grid `file` that the plan was proven for (default the one beside the plan)")
	cmd.Flags().StringSliceVar(&j.patterns, "only", nil, "`names` or patterns of relays or feeders (default all)")
	return j
}

func (j *settingsJob) read(planFile string) error {
	if info, err := os.Stat(planFile); err == nil && info.IsDir() {
		planFile = filepath.Join(planFile, plan.FileName)
	}
	p, err := plan.Load(planFile)
	if err != nil {
		return err
	}
	gridFile := cmp.Or(j.gridFile, filepath.Join(filepath.Dir(planFile), plan.GridFileName))
	g, err := scenario.ReadGrid(gridFile)
	if err != nil {
		return fmt.Errorf("the plan's grid, which --grid can name: %w", err)
	}
	if err := p.MadeFor(g); err != nil {
		return fmt.Errorf("%s is not for %s: %w", planFile, gridFile, err)
	}
	j.all = makers.Relays(p, g)
	if j.templates, err = makers.ReadTemplates(j.choices, j.all); err != nil {
		return fmt.Errorf("--template: %w", err)
	}
	return j.choose()
}

func (j *settingsJob) choose() error {
	idle := slices.Clone(j.patterns)
	for _, r := range j.all {
		names := func(pattern string) bool {
			isRelay, _ := path.Match(pattern, r.Name) // a malformed one may still be a name
			isFeeder, _ := path.Match(pattern, r.Feeder)
			return isRelay || isFeeder || pattern == r.Name || pattern == r.Feeder
		}
		if len(j.patterns) == 0 || slices.ContainsFunc(j.patterns, names) {
			j.chosen, idle = append(j.chosen, r), slices.DeleteFunc(idle, names)
		}
	}
	if len(idle) > 0 {
		return fmt.Errorf("--only: the plan has no relay or feeder named %q", idle)
	}
	return nil
}

func newSettingsExport() *cobra.Command {
	cmd := &cobra.Command{Use: "export PLAN --out FILE.csv", Short: "Write every value to be entered in each relay, with its stamp", Args: cobra.ExactArgs(1)}
	j, out := newSettingsJob(cmd), ""
	requiredText(cmd, &out, "out", "the CSV `file` to write")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := j.read(args[0]); err != nil {
			return err
		}
		var values int
		var unmapped []string
		err := files.Stream(out, 0o644, func(w io.Writer) (err error) {
			values, unmapped, err = j.templates.Export(w, j.chosen)
			return err
		})
		if misfits, are := errors.AsType[makers.Misfits](err); are {
			return misfits
		} else if err != nil {
			return failed(err)
		}
		if len(unmapped) > 0 {
			printNotes(cmd, []string{"a template has no setting for these, so they are listed under the plan's own names, and must be entered too: " + words.List(unmapped, len(unmapped))})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %s for %s\n", out, words.Count(values, "value"), words.Count(len(j.chosen), "relay"))
		return failed(err)
	}
	return cmd
}

func newSettingsCompare() *cobra.Command {
	cmd := &cobra.Command{
		Use: "compare PLAN FOUND...", Short: "List every difference between a plan and what was found in the relays", Args: cobra.MinimumNArgs(2),
		Long: "List every difference between a plan and what was found in the relays. Each FOUND is a CSV table with the columns\n" +
			"relay, group, setting and value, or a relay's own listing as RELAY.txt, or a folder of those.",
	}
	j := newSettingsJob(cmd)
	out := cmd.Flags().String("out", "", "a CSV `file` for the differences")
	noStamp := cmd.Flags().Bool("no-stamp", false, "the relays have no place for a stamp; one that is found must still be right")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		found, err := makers.ReadFound(args[1:])
		if err := errors.Join(j.read(args[0]), err); err != nil {
			return err
		}
		c, err := j.templates.Compare(j.chosen, found, !*noStamp)
		if err != nil {
			return err
		}
		c.Differences = append(c.Differences, found.Strangers(j.all)...)
		if *out != "" {
			if err := files.Stream(*out, 0o644, c.Write); err != nil {
				return failed(err)
			}
		}
		noteUncompared(cmd, c)
		differing := map[string]bool{}
		for _, d := range c.Differences {
			fmt.Fprintln(cmd.OutOrStdout(), d)
			differing[d.Relay] = true
		}
		if len(differing) > 0 {
			return broken(fmt.Errorf("%s from the plan, in %s", words.Count(len(c.Differences), "difference"), words.Count(len(differing), "relay")))
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "No difference in %s of %d of the plan's %s.\n", words.Count(c.Values, "value"), len(j.chosen), words.Count(len(j.all), "relay"))
		return failed(err)
	}
	return cmd
}

func noteUncompared(cmd *cobra.Command, c *makers.Comparison) {
	if len(c.Uncompared) > 0 {
		printNotes(cmd, []string{"no template names these settings, so they were not compared: " + words.List(slices.Sorted(maps.Keys(c.Uncompared)), 20)})
	}
}
