// Package deployed starts the nodes that `epochrelay deploy` has written, as processes on this machine. The audit, the
// benchmarks and the programs' tests share it. It lies outside internal/, from which the audit imports nothing.
package deployed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Command prepares a program that is killed when the context or this process ends.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// Output runs a command, and returns what it prints even if it fails. The error then has the end of all that it said.
func Output(cmd *exec.Cmd) ([]byte, error) {
	const longest = 2000
	output, err := cmd.Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		said := slices.Concat(output, exit.Stderr)
		err = fmt.Errorf("%.200s: %w: %s", cmd, err, said[max(0, len(said)-longest):])
	}
	return output, err
}

// Start starts a command, which adds its log to a file. It returns where in the file that begins.
func Start(cmd *exec.Cmd, logFile string) (from int64, err error) {
	log, err := os.OpenFile(logFile, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return 0, err
	}
	defer func() { _ = log.Close() }() // the process has its own
	info, err := log.Stat()
	if err != nil {
		return 0, err
	}
	cmd.Stderr = log
	return info.Size(), cmd.Start()
}

// LimitFiles makes every write of a process past a size fail, as on a full disk.
func LimitFiles(p *os.Process, size uint64) error {
	var limit unix.Rlimit
	if err := unix.Prlimit(p.Pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	limit.Cur = min(size, limit.Max)
	return unix.Prlimit(p.Pid, unix.RLIMIT_FSIZE, &limit, nil)
}
