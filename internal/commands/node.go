package commands

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func init() { subcommands = append(subcommands, cli.Agent, cli.Relay, cli.Site, cli.Reload, newAPI) }

func newAPI() *cobra.Command {
	return cli.Node("api", "Serve the API and the console", node.RoleOperator, func(c *service.Config, log *slog.Logger) (*service.Runner, error) {
		d, err := daemon.Open(c, log)
		return d.Runner, err
	})
}
