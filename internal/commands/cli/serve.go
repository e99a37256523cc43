package cli

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Serve returns the command that runs a machine's nodes.
func Serve() *cobra.Command {
	var p process
	cmd := &cobra.Command{
		Use:   "serve FOLDER",
		Short: "Run all of a machine's agents, relays and sites in one process",
		Long: "Run every agent, relay and site in the folder that deploy wrote for this machine. The API has its own process.\n" +
			"A node that fails starts again by itself, and the others run on. It logs JSON lines to standard error.\n" +
			"SIGHUP reloads: it starts new nodes, stops those that have gone, and restarts only those that need it.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			service.RunTogether()
			nodes, _ := service.NodesIn(args[0]) // opening the folder gives any error
			return p.run(cmd, service.TakeCores(slices.Collect(maps.Keys(nodes))), func(runner *service.Runner) (program, error) { return p.serve(runner, args[0]) })
		},
	}
	p.addLevel(cmd)
	cmd.Flags().StringVar(&p.data, "data", "", "keep each node's state under this `folder`, not under "+nodeconfig.StateFolder)
	cmd.Flags().StringVar(&p.socket, "socket", "", "take the commands reload, stop, start, restart and status at this `path`")
	return cmd
}

func (p *process) serve(runner *service.Runner, dir string) (program, error) {
	patience, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return program{}, err
	}
	writer, err := service.WriterFolder(dir, p.data)
	if err != nil {
		return program{}, err
	}
	var marks string
	if p.socket != "" {
		marks = p.socket + ".stopped"
	}
	folder, err := service.OpenFolder(runner, dir, marks, func(id node.ID) service.Member {
		var data string
		if p.data != "" {
			data = filepath.Join(p.data, id.String())
		}
		member := service.FromFile(id, filepath.Join(dir, nodeconfig.FileName(id)), data)
		member.Runtime = service.RuntimeFile(p.socket, id)
		return member
	})
	if err != nil {
		return program{}, err
	}
	start := func(ctx context.Context) error {
		_ = folder.Reload() // each node that cannot start has logged why
		notify(daemon.SdNotifyReady)
		context.AfterFunc(ctx, func() { notify(daemon.SdNotifyStopping) })
		if patience > 0 {
			go runner.Pulse(ctx, patience/3, func() { notify(daemon.SdNotifyWatchdog) })
		}
		return nil
	}
	return program{start: start, writer: writer, obey: func(o order) (string, error) { return obey(folder, o) }}, nil
}

// notify tells systemd, if that has started the process.
func notify(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		slog.Error("systemd cannot be told", "state", state, "error", err)
	}
}

func obey(folder *service.Folder, o order) (string, error) {
	switch o.Verb {
	case reloadVerb:
		return "", notReloaded(folder.Reload())
	case startVerb:
		return "", folder.Start(o.Nodes)
	case stopVerb:
		return "", folder.Stop(o.Nodes)
	case restartVerb:
		return "", folder.Restart(o.Nodes)
	case statusVerb:
		return describe(folder.Statuses())
	}
	return "", fmt.Errorf("%q is no order", o.Verb)
}

// describe gives a line for each node, and an error unless all are running.
func describe(statuses map[node.ID]service.Status) (string, error) {
	var text strings.Builder
	down := 0
	for _, id := range slices.Sorted(maps.Keys(statuses)) {
		status := statuses[id]
		fmt.Fprintf(&text, "%s\t%s", id, status.State)
		if status.Cause != nil {
			cause, _, _ := strings.Cut(status.Cause.Error(), "\n") // the log has a panic's stack
			fmt.Fprintf(&text, "\t%s, the last: %s", words.Count(status.Failures, "failure"), cause)
		}
		text.WriteByte('\n')
		if status.State != service.Running {
			down++
		}
	}
	if down > 0 {
		return text.String(), fmt.Errorf("not running: %d of %s", down, words.Count(len(statuses), "node"))
	}
	return text.String(), nil
}
