// Package daemon runs any deployed node, the API included. The program for substations leaves it out.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/folder"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Daemon is one life of a node, on a loop of its own, within a program that does other things too.
type Daemon struct {
	*service.Runner
	Node *service.Node
	// API is set for an operator. It answers no request before Run.
	API *api.Server

	serving chan struct{}
	stop    context.CancelFunc
	ended   chan error
	failure error
}

// Open starts a node. Run must follow.
func Open(world host.World, m service.Member) (*Daemon, error) {
	process, err := service.NewProcessIn(world)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	d := &Daemon{Runner: service.NewRunner(process), serving: make(chan struct{}), stop: stop, ended: make(chan error, 1)}
	go func() { d.ended <- d.Serve(ctx) }()
	build := m.Build
	m.Build = func(n *service.Node, log *slog.Logger) (service.Work, error) {
		d.Node = n
		if build != nil {
			return build(n, log)
		}
		return d.work(n, log)
	}
	m.Failed = func(cause error) {
		d.failure = cause
		stop()
	}
	if err := <-d.Start(m); err != nil {
		return nil, errors.Join(err, <-d.ended)
	}
	return d, nil
}

// Run returns once the context has ended, or the node has failed.
func (d *Daemon) Run(ctx context.Context) error {
	close(d.serving)
	defer context.AfterFunc(ctx, d.stop)()
	unclosed := <-d.ended
	return errors.Join(d.failure, unclosed)
}

func (d *Daemon) work(n *service.Node, log *slog.Logger) (_ service.Work, err error) {
	if n.Config.Node.Role() != node.RoleOperator {
		return n.NewWork(log)
	}
	if d.API, err = api.Open(n, log); err != nil {
		return service.Work{}, err
	}
	work := workOf(n, d.API)
	serve := work.Talk
	work.Talk = func(ctx context.Context) {
		select {
		case <-d.serving:
		case <-ctx.Done():
		}
		serve(ctx)
	}
	return work, nil
}

// APIWork is the work of an operator's node.
func APIWork(n *service.Node, log *slog.Logger) (service.Work, error) {
	server, err := api.Open(n, log)
	if err != nil {
		return service.Work{}, err
	}
	return workOf(n, server), nil
}

func workOf(n *service.Node, server *api.Server) service.Work {
	for _, path := range folder.Folder(n.Config.Data).Unread() {
		n.NoteUnread(fmt.Errorf("%s: %w", path, files.ErrUnread), func() error {
			_, err := files.ReadFromDisk(path)
			return cmp.Or(files.KeepUnreadable(path, err), err)
		})
	}
	return service.Work{Machine: server.Client, Prepare: server.Prepare, Revoke: server.Revoke, Files: filesOfAPI, Talk: func(ctx context.Context) {
		if err := server.Serve(ctx); err != nil {
			n.Fail(err)
		}
	}}
}

func filesOfAPI(c *nodeconfig.Config) (paths []string) {
	for _, name := range append(api.Files(), c.API.Certificate, c.API.Key) {
		paths = append(paths, c.Path(name))
	}
	if c.API.SignOn != nil {
		paths = append(paths, c.Path(c.API.SignOn.SecretFile))
	}
	return paths
}
