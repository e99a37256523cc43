package commands

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func init() { subcommands = append(subcommands, newAgent, newRelay, newSite, newAPI) }

func newAgent() *cobra.Command { return newDaemon(node.RoleAgent, "Run one of a zone's agents") }

func newRelay() *cobra.Command { return newDaemon(node.RoleRelay, "Run the gateway to a relay") }

func newSite() *cobra.Command { return newDaemon(node.RoleSite, "Run a site or a transfer") }

func newAPI() *cobra.Command { return newDaemon(node.RoleOperator, "Serve the API and the console") }

func newDaemon(role node.Role, short string) *cobra.Command {
	var (
		data  string
		level slog.Level
	)
	cmd := &cobra.Command{
		Use:   deploy.Command(role) + " CONFIG.json",
		Short: short,
		Long: short + ", from the file that deploy wrote for it.\n" +
			"It logs JSON lines to standard error. SIGHUP reloads its keys and its peers' addresses.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			hangups := make(chan os.Signal, 1)
			signal.Notify(hangups, syscall.SIGHUP)
			defer signal.Stop(hangups)
			c, err := service.Load(args[0])
			if err != nil {
				return err
			}
			if c.Node.Role() != role {
				return fmt.Errorf("%s is the configuration of %s, which is no %s", args[0], c.Node, cmd.Name())
			}
			if data != "" {
				c.Data = data
			}
			slog.SetDefault(slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level})))
			d, err := daemon.Open(c, slog.Default())
			if err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			go func() {
				for range hangups {
					d.Reload(args[0])
				}
			}()
			return failed(d.Run(ctx))
		},
	}
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "least `level` logged: debug, info, warn or error")
	if role == node.RoleAgent {
		cmd.Flags().StringVar(&data, "data", "", "keep the agent's state in this `folder`, not the configured one")
	}
	return cmd
}
