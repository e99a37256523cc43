// Package commands is the command line: a file for each subcommand.
package commands

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	exitBroken   = 1 // a promise was broken, or a proof failed
	exitBadInput = 2
	exitFailed   = 3 // the run itself failed
)

// subcommands is filled by each command's file. Commands are built on demand, so that
// thousands of node processes do not each hold them.
var subcommands []func() *cobra.Command

// statusError gives an error its exit status. Any other error is bad input.
type statusError struct {
	status int
	error
}

func (e statusError) Unwrap() error { return e.error }

// broken marks err as a broken promise or a failed proof.
func broken(err error) error { return statusError{exitBroken, err} }

// failed marks err, if there is one, as a failure of the run itself.
func failed(err error) error {
	if err == nil {
		return nil
	}
	return statusError{exitFailed, err}
}

// Main runs the command line and returns the exit status.
func Main(args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "epochrelay",
		Short:         "Keep protection relays on safe, mutually consistent setting groups",
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, build := range subcommands {
		root.AddCommand(build())
	}
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.Execute()
	if err == nil {
		return 0
	}
	_, _ = fmt.Fprintln(stderr, "epochrelay:", err)
	if known, ok := errors.AsType[statusError](err); ok {
		return known.status
	}
	return exitBadInput
}

func version() string {
	info, _ := debug.ReadBuildInfo()
	return info.Main.Version
}
