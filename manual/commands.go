package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	declare("commands", "Commands",
		page.Text("`epochrelay` has every command. `epochrelay-node` has only those that a substation needs. Both take `--version`, and every command takes `--help`."),
		page.Section("Exit status", page.Constants("Status", "commands/cli.ExitBroken")),
		commandSection(commands.Root()), commandSection(cli.NodeRoot()))
}

func commandSection(cmd *cobra.Command) page.Block {
	children := slices.DeleteFunc(slices.Clone(cmd.Commands()), func(child *cobra.Command) bool { return !child.IsAvailableCommand() })
	// Help is laid out for a terminal, so it is shown as it is.
	help := slices.DeleteFunc([]string{cmd.UseLine(), cmd.Long, cmd.Example}, func(text string) bool { return text == "" })
	blocks := []page.Block{
		page.Text(cmd.Short + "."),
		page.Text("```text\n" + strings.TrimSpace(strings.Join(help, "\n\n")) + "\n```"),
		flagTable("Flag", cmd.LocalNonPersistentFlags()),
		flagTable("Flag, also of its subcommands", cmd.PersistentFlags()),
		page.Rows([]string{"Command", "Purpose"}, children, func(child *cobra.Command) []string {
			return []string{sectionLink(child.CommandPath()), child.Short}
		}),
	}
	for _, child := range children {
		blocks = append(blocks, commandSection(child))
	}
	return page.Section(cmd.CommandPath(), blocks...)
}

func flagTable(column string, flags *pflag.FlagSet) page.Block {
	var rows [][]string
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden {
			return
		}
		value, usage := pflag.UnquoteUsage(flag)
		names := []string{strings.TrimSpace("--" + flag.Name + " " + value)}
		if flag.Shorthand != "" {
			names = append(names, "-"+flag.Shorthand)
		}
		rows = append(rows, []string{page.Code(names...), flagDefault(flag), usage})
	})
	return page.Table([]string{column, "Default", "Meaning"}, rows)
}

func flagDefault(flag *pflag.Flag) string {
	fromEnvironment := strings.Contains(flag.Usage, "$")
	switch {
	case flag.Annotations[cobra.BashCompOneRequiredFlag] != nil:
		return "required"
	case fromEnvironment || slices.Contains([]string{"false", "0", "0s", "[]"}, flag.DefValue):
		return ""
	}
	return page.Code(flag.DefValue)
}
