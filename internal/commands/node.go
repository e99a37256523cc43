package commands

import (
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func init() {
	subcommands = append(subcommands, cli.Serve, cli.Agent, cli.Relay, cli.Site, cli.Reload, newAPI)
}

func newAPI() *cobra.Command {
	return cli.Node("api", "Serve the API and the console", node.RoleOperator, daemon.APIWork)
}
