package commands

import (
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/rig"
)

func init() { subcommands = append(subcommands, newRig) }

const rigCommand = "rig"

// newRig is a run's child process. Its arguments are only there for ps to show.
func newRig() *cobra.Command {
	return &cobra.Command{
		Use: rigCommand, Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return failed(rig.Main()) },
	}
}
