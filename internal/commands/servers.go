package commands

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// serversFlag adds --servers to a command that has --serve. It returns what lays a timeline out, which gives none without the flag.
func serversFlag(cmd *cobra.Command, serve *bool) func(*timeline.Timeline) (launch.Servers, error) {
	count := cmd.Flags().Int("servers", 0, "with --serve, put all agents on `N` servers, chosen as deploy would, in processes of about 60 zones at most")
	return func(t *timeline.Timeline) (launch.Servers, error) {
		if !cmd.Flags().Changed("servers") {
			return launch.Servers{}, nil
		}
		if !*serve {
			return launch.Servers{}, errors.New("--servers needs --serve")
		}
		servers, err := launch.OnServers(t, *count)
		if err != nil {
			return launch.Servers{}, fmt.Errorf("--servers is %d, but %w", *count, err)
		}
		cmd.PrintErrf("%s: %v\n", t.Scenario.Name, servers)
		return servers, nil
	}
}
