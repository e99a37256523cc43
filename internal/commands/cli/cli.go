// Package cli is what the two programs share: their exit statuses, and the commands that run a node.
package cli

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

// Exit statuses.
const (
	ExitBroken   = 1 // A promise was broken, or a proof failed.
	ExitBadInput = 2 // The command line or an input file is wrong.
	ExitFailed   = 3 // The work itself failed, as when a disk is full.
)

// statusError gives an error its exit status. Any other error is bad input, unless it is the disk's.
type statusError struct {
	status int
	error
}

func (e statusError) Unwrap() error { return e.error }

// Broken marks err as a broken promise or a failed proof.
func Broken(err error) error { return statusError{ExitBroken, err} }

// Failed marks err, if there is one, as a failure of the run itself.
func Failed(err error) error {
	if err == nil {
		return nil
	}
	return statusError{ExitFailed, err}
}

// IsFailed reports whether Failed has marked err.
func IsFailed(err error) bool {
	known, ok := errors.AsType[statusError](err)
	return ok && known.status == ExitFailed
}

// NodeRoot is the command line of epochrelay-node.
func NodeRoot() *cobra.Command {
	root := &cobra.Command{Use: "epochrelay-node", Short: "Run a machine's agents, and its gateways to relays and sites"}
	root.AddCommand(Serve(), Agent(), Relay(), Site(), Reload())
	root.AddCommand(Orders()...)
	return root
}

// Main runs a program's command line and returns the exit status.
//
// A command that succeeds exits with 0. One that cannot print its output exits with 3.
//
//reference:commands Exit status
func Main(root *cobra.Command, args []string, stdout, stderr io.Writer) int {
	root.Version, root.SilenceUsage, root.SilenceErrors = service.Build(), true, true
	root.SetArgs(args)
	out := &watchedWriter{to: stdout}
	root.SetOut(out)
	root.SetErr(stderr)
	err := root.Execute()
	if lost := out.err.Load(); lost != nil && (err == nil || errors.Is(err, *lost)) {
		err = Failed(*lost)
	} else if lost != nil {
		err = errors.Join(err, *lost)
	}
	if err == nil {
		return 0
	}
	_, _ = fmt.Fprintln(stderr, root.Name()+":", err)
	if known, ok := errors.AsType[statusError](err); ok && !errors.Is(err, files.ErrInput) {
		return known.status
	}
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EIO, files.ErrBusy} {
		if errors.Is(err, cause) {
			return ExitFailed
		}
	}
	return ExitBadInput
}

// watchedWriter keeps the first failure to print, so that no command need check for one.
type watchedWriter struct {
	to  io.Writer
	err atomic.Pointer[error]
}

func (w *watchedWriter) Write(text []byte) (int, error) {
	n, err := w.to.Write(text)
	if err != nil {
		w.err.CompareAndSwap(nil, &err)
	}
	return n, err
}
