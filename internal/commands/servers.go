package commands

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// serversFlag adds --servers to a command that has --serve. It returns what gives a scenario that many.
func serversFlag(cmd *cobra.Command, serve *bool) func(*scenario.Scenario) error {
	count := cmd.Flags().Int("servers", 0, "with --serve, put the agents on `N` servers, and not on as few as will do")
	return func(s *scenario.Scenario) error {
		switch {
		case !cmd.Flags().Changed("servers"):
			return nil
		case !*serve:
			return errors.New("--servers needs --serve")
		case *count < 1 || *count > scenario.MostServers:
			return fmt.Errorf("--servers is %d, but it must be from 1 to %d", *count, scenario.MostServers)
		}
		s.Servers = *count
		return nil
	}
}
