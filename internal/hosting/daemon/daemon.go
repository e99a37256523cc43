// Package daemon runs any deployed node, the API included. The program for substations leaves it out.
package daemon

import (
	"context"
	"log/slog"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Daemon is one node on a loop of its own.
type Daemon struct {
	*service.Runner
	// API is set for an operator.
	API *api.Server
}

// Open checks a configuration, reads its key and opens its socket. Run must follow.
func Open(c *service.Config, log *slog.Logger) (d *Daemon, err error) {
	d = new(Daemon)
	build := (*service.Node).NewWork
	if c.Node.Role() == node.RoleOperator {
		build = d.apiWork
	}
	d.Runner, err = service.NewRunnerFor(c, log, build)
	return d, err
}

func (d *Daemon) apiWork(n *service.Node, log *slog.Logger) (_ service.Work, err error) {
	if d.API, err = api.Open(n, log); err != nil {
		return service.Work{}, err
	}
	return service.Work{Machine: d.API.Client, Prepare: d.API.Prepare, Revoke: d.API.Revoke, Talk: func(ctx context.Context) {
		err := d.API.Serve(ctx)
		n.Loop().Post(func() { n.Loop().Stop(err) })
	}}, nil
}
