package commands

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/scenarios"
)

func init() { subcommands = append(subcommands, newScenarios) }

func newScenarios() *cobra.Command {
	return &cobra.Command{
		Use:   "scenarios [NAME]",
		Short: "List the shipped scenarios, or print one",
		Args:  cobra.MaximumNArgs(1), ValidArgsFunction: completeScenario,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				text, err := scenarios.Files.ReadFile(args[0] + ".toml")
				if err != nil {
					return fmt.Errorf("no scenario called %q is shipped", args[0])
				}
				_, err = cmd.OutOrStdout().Write(text)
				return failed(err)
			}
			// The files are built in, so reading them cannot fail, and Flush returns a write's error.
			files, _ := scenarios.Files.ReadDir(".")
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, file := range files {
				text, _ := scenarios.Files.ReadFile(file.Name())
				comment, _, _ := strings.Cut(string(text), "\nname =")
				_, _ = fmt.Fprintf(table, "%s\t%s\n", strings.TrimSuffix(file.Name(), ".toml"), strings.ReplaceAll(comment[2:], "\n# ", "\n\t"))
			}
			return failed(table.Flush())
		},
	}
}

// completeScenario offers the shipped scenarios by name. The shell falls back on files if none matches.
func completeScenario(_ *cobra.Command, args []string, typed string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
	files, _ := scenarios.Files.ReadDir(".")
	for _, file := range files {
		if name := strings.TrimSuffix(file.Name(), ".toml"); len(args) == 0 && strings.HasPrefix(name, typed) {
			names = append(names, name)
		}
	}
	return names, cobra.ShellCompDirectiveDefault
}
