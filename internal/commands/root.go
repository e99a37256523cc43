// Package commands is the command line: a file for each subcommand.
package commands

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/files"
)

const (
	exitBroken   = cli.ExitBroken
	exitBadInput = cli.ExitBadInput
	exitFailed   = cli.ExitFailed
)

var broken, failed = cli.Broken, cli.Failed

// subcommands is filled by each command's file. Commands are built on demand, so that
// thousands of node processes do not each hold them.
var subcommands []func() *cobra.Command

// Main runs the command line and returns the exit status.
func Main(args []string, stdout, stderr io.Writer) int {
	defer files.ProtectInputs()()
	return Converse(args, os.Stdin, stdout, stderr)
}

// Converse is Main with another standard input. It guards no inputs, since that is for a whole process, and so may run beside other work.
func Converse(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := Root()
	root.SetIn(stdin)
	return cli.Main(root, args, stdout, stderr)
}

// Root is the command line of epochrelay.
func Root() *cobra.Command {
	root := &cobra.Command{Use: "epochrelay", Short: "Keep protection relays on safe, mutually consistent setting groups"}
	for _, build := range subcommands {
		root.AddCommand(build())
	}
	return root
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func requiredText(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	requireFlags(cmd, name)
}

// showHelp runs a command that only groups others. Without it, cobra would accept a misspelt one.
func showHelp(cmd *cobra.Command, _ []string) error { return cmd.Help() }
