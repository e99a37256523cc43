package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Agent returns the command that runs an agent.
func Agent() *cobra.Command {
	return Node("agent", "Run one of a zone's agents", node.RoleAgent, service.NewRunner)
}

// Relay returns the command that runs a relay's node.
func Relay() *cobra.Command {
	return Node("relay", "Run the gateway to a relay", node.RoleRelay, service.NewRunner)
}

// Site returns the command that runs a site's node.
func Site() *cobra.Command {
	return Node("site", "Run a site or a transfer", node.RoleSite, service.NewRunner)
}

// Node returns a command that runs a node of one role.
func Node(name, short string, role node.Role, open func(*service.Config, *slog.Logger) (*service.Runner, error)) *cobra.Command {
	var (
		data, socket string
		level        slog.Level
	)
	cmd := &cobra.Command{
		Use:   name + " CONFIG.json",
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
			c.KeepIn(data)
			signal.Ignore(syscall.SIGPIPE) // or a log's reader would take the node with it
			log := service.NewLogQueue(cmd.ErrOrStderr())
			defer log.Flush()
			slog.SetDefault(slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: level})))
			d, err := open(c, slog.Default())
			if err != nil {
				return err
			}
			if socket != "" {
				listener, err := serveReloads(socket, func() error { return d.TryReload(args[0]) })
				if err != nil {
					return err
				}
				defer func() { _ = listener.Close() }()
			}
			ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			go func() {
				for range hangups {
					d.Reload(args[0])
				}
			}()
			return Failed(d.Run(ctx))
		},
	}
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "least `level` logged: debug, info, warn or error")
	cmd.Flags().StringVar(&data, "data", "", "keep the node's state in this `folder`, not under "+service.StateFolder)
	cmd.Flags().StringVar(&socket, "reload-socket", "", "also reload when the command reload is given this `path`")
	return cmd
}
