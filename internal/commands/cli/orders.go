package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
)

// The orders that a running process takes.
const (
	reloadVerb  = "reload"
	startVerb   = "start"
	stopVerb    = "stop"
	restartVerb = "restart"
	statusVerb  = "status"
)

// Reload returns the command that has a process reload.
func Reload() *cobra.Command {
	return &cobra.Command{
		Use:   reloadVerb + " SOCKET",
		Short: "Have the process that was given this socket reload, and fail if it does not",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return give(args[0], order{Verb: reloadVerb}, cmd.OutOrStdout())
		},
	}
}

func notReloaded(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("not reloaded: %w", err)
}

// Orders returns the commands that act on single nodes under serve.
func Orders() []*cobra.Command {
	return []*cobra.Command{
		newOrder(stopVerb+" NODE...", "Stop some of the nodes that serve runs, until they are started or the machine reboots", cobra.MinimumNArgs(1)),
		newOrder(startVerb+" NODE...", "Start some of the nodes in the folder that serve runs", cobra.MinimumNArgs(1)),
		newOrder(restartVerb+" NODE...", "Restart some of the nodes that serve runs, and leave the others running", cobra.MinimumNArgs(1)),
		newOrder(statusVerb, "List the nodes that serve runs, and fail unless all are running", cobra.NoArgs),
	}
}

func newOrder(use, short string, args cobra.PositionalArgs) *cobra.Command {
	var socket string
	cmd := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, nodes []string) error {
		return give(socket, order{Verb: cmd.Name(), Nodes: nodes}, cmd.OutOrStdout())
	}}
	cmd.Flags().StringVar(&socket, "socket", nodeconfig.Socket, "the `path` that serve was given with --socket")
	return cmd
}
