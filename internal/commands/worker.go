package commands

import (
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

func init() { subcommands = append(subcommands, newWorker) }

const workerCommand = "worker"

// newWorker is a run's child process. Its arguments are only there for ps to show.
func newWorker() *cobra.Command {
	return &cobra.Command{
		Use: workerCommand, Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return failed(worker.Main()) },
	}
}
