package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Agent returns the command that runs an agent.
func Agent() *cobra.Command {
	return Node("agent", "Run one of a zone's agents", node.RoleAgent, (*service.Node).NewWork)
}

// Relay returns the command that runs a relay's node.
func Relay() *cobra.Command {
	return Node("relay", "Run the gateway to a relay", node.RoleRelay, (*service.Node).NewWork)
}

// Site returns the command that runs a site's node.
func Site() *cobra.Command {
	return Node("site", "Run a site or a transfer", node.RoleSite, (*service.Node).NewWork)
}

// Node returns a command that runs a node of one role, in a process of its own.
func Node(name, short string, role node.Role, build func(*service.Node, *slog.Logger) (service.Work, error)) *cobra.Command {
	var p process
	cmd := &cobra.Command{
		Use:   name + " CONFIG.json",
		Short: short,
		Long: short + ", from the file that deploy wrote for it.\n" +
			"It logs JSON lines to standard error. SIGHUP reloads its keys and its peers' addresses.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return p.run(cmd, host.Division{Loops: 1}, func(runner *service.Runner) (program, error) {
				c, err := nodeconfig.Load(args[0])
				if err != nil {
					return program{}, err
				}
				if c.Node.Role() != role {
					return program{}, fmt.Errorf("%s is the configuration of %s, which is no %s", args[0], c.Node, name)
				}
				service.RunAlone(role)
				member := service.FromFile(c.Node, args[0], p.data)
				member.Build, member.Runtime = build, service.RuntimeFile(p.socket, c.Node)
				return alone(runner, member), nil
			})
		},
	}
	p.addLevel(cmd)
	cmd.Flags().StringVar(&p.data, "data", "", "keep the node's state in this `folder`, not under "+nodeconfig.StateFolder)
	cmd.Flags().StringVar(&p.socket, "reload-socket", "", "also reload when the command reload is given this `path`")
	return cmd
}

// alone is the program of a process with one node, which ends if that node cannot start at first.
func alone(runner *service.Runner, member service.Member) program {
	return program{
		start: func(context.Context) error {
			err := <-runner.Start(member)
			if _, ofData := errors.AsType[*service.DataError](err); ofData {
				return Failed(err)
			}
			if errors.Is(err, syscall.EADDRINUSE) && member.ID.Role() != node.RoleOperator {
				return fmt.Errorf(`%w. If this machine's nodes share that port, run them with serve, or else deploy with processes = "node" in the inventory`, err)
			}
			return err
		},
		obey: func(o order) (string, error) {
			if o.Verb != reloadVerb {
				return "", fmt.Errorf("%s has a process of its own, which takes no order but %s", member.ID, reloadVerb)
			}
			return "", notReloaded(runner.Reload(member.ID))
		},
	}
}
